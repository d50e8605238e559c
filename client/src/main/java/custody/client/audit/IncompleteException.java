package custody.client.audit;

/** A site that the answer depends on could not be read. The message names it. */
public final class IncompleteException extends RuntimeException {
  private static final long serialVersionUID = 1;

  IncompleteException(String reason) {
    super("incomplete: " + reason);
  }
}
