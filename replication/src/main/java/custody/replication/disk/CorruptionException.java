package custody.replication.disk;

/** Stored bytes are not what was written. The replica's data must be rebuilt from its peers. */
public final class CorruptionException extends RuntimeException {
  public CorruptionException(String message) {
    super(message);
  }

  public CorruptionException(String message, Throwable cause) {
    super(message, cause);
  }
}
