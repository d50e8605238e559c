package custody.replication;

/** The group has removed this replica, so starting it again is of no use. */
public final class RemovedException extends Exception {
  private static final long serialVersionUID = 1;

  RemovedException(int number, long index) {
    super(
        "replica %d was removed from its site by log entry %d; do not start it again, and delete its directory"
            .formatted(number, index));
  }
}
