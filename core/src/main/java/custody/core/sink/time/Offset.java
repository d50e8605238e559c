package custody.core.sink.time;

/**
 * R12: how far the shard's date has been set forward in all, less how far it has been set back.
 * Jobs store their due times without it, so setting the date rewrites no row and moves no step.
 *
 * <p>Format 4 stored each due time with the offset at which the job's schedule began, and never
 * moved it to before that. It could not, since 0.3.1 logged some jumps back without the jumps
 * forward that they undid. So a date that was set back in format 4 moves no such due time, ever.
 *
 * @param format4Ms the last offset that the shard had in format 4, if it was below an earlier one
 * @param isFormat4 whether it still stores due times in that way
 */
public record Offset(long ms, long format4Ms, boolean isFormat4) {
  /** For a shard whose date was never set back in format 4. */
  public static Offset exact(long ms) {
    return new Offset(ms, Long.MAX_VALUE, false);
  }

  /** The date at which a stored due time falls, or 0 if there is none. */
  public long dateOf(long storedMs, long storedOffsetMs) {
    return storedMs == 0 ? 0 : storedMs + shiftMs(storedOffsetMs);
  }

  /** The same for a time that counts from a payment of 0.2.0, which is older than any offset. */
  public long dateAfterUnhashed(long dueMs) {
    return Math.max(dueMs, dateOf(dueMs, 0));
  }

  /** What to add to a due time that was stored with that offset. */
  public long shiftMs(long storedOffsetMs) {
    return ms - Math.min(storedOffsetMs, format4Ms);
  }
}
