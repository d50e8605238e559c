package custody.lineage;

/** Evidence that is malformed, or that does not prove what it claims. */
public class LineageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LineageException(String message) {
    super(message);
  }

  public LineageException(String message, Throwable cause) {
    super(message, cause);
  }
}
