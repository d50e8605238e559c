package custody.lineage;

/**
 * Evidence from a zone that the federation file lacks. It may be honest, and newer than the file.
 */
public final class UnknownZoneException extends LineageException {
  private static final long serialVersionUID = 1;

  UnknownZoneException(String zone) {
    super("the roster is of " + zone + ", which is not in the federation");
  }
}
