package custody.core.sink;

import custody.api.SinkInfoOrBuilder;
import custody.core.Format;

/**
 * R12: how far the shard's date has been set forward in all, less how far it has been set back.
 * Jobs store their due times without it, so setting the date rewrites no row and moves no step.
 *
 * <p>Format 4 stored each due time with the offset at which the job's schedule began, and never
 * moved it to before that. So a date that is set back delays steps until the shard is finalized.
 *
 * @param isFormat4 whether due times are read and stored in that way
 */
record Offset(long ms, boolean isFormat4) {
  static Offset in(SinkInfoOrBuilder shard, long ms) {
    return new Offset(ms, !Format.orV4(shard.getFormat()).has(5));
  }

  /** Gives the date at which a job's delay is really over, whatever the shard's format. */
  static Offset exact(long ms) {
    return new Offset(ms, false);
  }

  /** The date at which a stored due time falls, or 0 if there is none. */
  long dateOf(long storedMs, long storedOffsetMs) {
    return storedMs == 0 ? 0 : storedMs + shiftMs(storedOffsetMs);
  }

  /** What to add to a due time that was stored with that offset. */
  long shiftMs(long storedOffsetMs) {
    return isFormat4 ? Math.max(0, ms - storedOffsetMs) : ms - storedOffsetMs;
  }
}
