package custody.core.zone;

import custody.api.Limits;
import custody.api.Mark;
import custody.api.Marks;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.KeepMark;
import java.util.Objects;

/** The newest mark that the zone has logged of each shard of the sink (R14). */
public final class SinkMarks {
  private final Store store;

  SinkMarks(Store store) {
    this.store = store;
  }

  public Mark of(int shard) {
    return Objects.requireNonNullElse(
        store.get(Key.of(Keys.SINK_MARKS, shard), Mark.parser()), Mark.getDefaultInstance());
  }

  /** The newest recovery to which the zone, on these disks, has brought all its records (S7). */
  public int answeredRecovery(int shard) {
    return Marks.recovery(of(slotOfAnswer(shard)));
  }

  /** Where it keeps a mark of that recovery: after its own marks, and those of hearsay. */
  public static int slotOfAnswer(int shard) {
    return 64 * Limits.HEARSAY_MARKS + shard;
  }

  /** A leader starts from the stored mark, and logs only newer ones. */
  void keep(KeepMark command) {
    store.put(Key.of(Keys.SINK_MARKS, command.getShard()), command.getMark());
  }
}
