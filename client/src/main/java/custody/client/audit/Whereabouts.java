package custody.client.audit;

import custody.api.CustodyRecord;
import org.jspecify.annotations.Nullable;

/**
 * Where a job was at some time.
 *
 * @param zone the holder, the zone that sent it, or the zone that retired it
 * @param destination where it was sealed to, while in transit; otherwise empty
 * @param since the record that shows it, with the epoch, the time and the reason
 */
public record Whereabouts(
    State state, String zone, String destination, @Nullable CustodyRecord since) {
  static final Whereabouts NOT_CREATED = new Whereabouts(State.NOT_CREATED, "", "", null);

  /** Only a held job may run. */
  public enum State {
    NOT_CREATED,
    HELD,
    IN_TRANSIT,
    /** Aborted by its destination, and not yet returned to its sender. */
    RETURNING,
    RETIRED
  }

  /** Where this record leaves its job. */
  public static Whereabouts after(CustodyRecord record) {
    return switch (record.getType()) {
      case CREATE, ADMIT, RETURN, REASSIGN, TAKEOVER ->
          new Whereabouts(State.HELD, record.getZone(), "", record);
      case SEAL -> new Whereabouts(State.IN_TRANSIT, record.getZone(), record.getPeer(), record);
      case ABORT -> new Whereabouts(State.RETURNING, record.getPeer(), record.getZone(), record);
      case RETIRE -> new Whereabouts(State.RETIRED, record.getZone(), "", record);
      case RECORD_TYPE_UNSPECIFIED, UNRECOGNIZED ->
          throw new AssertionError("parsing refuses these");
    };
  }
}
