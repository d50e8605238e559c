package custody.core.sink;

import custody.api.Reply;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Proposals;
import custody.core.log.Command;
import custody.core.log.ShardNote;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's copy of the shard's note, which is logged whenever it changes. The leader acts on a
 * change at once, since whatever it decides by it follows it in the log.
 */
public final class ShardMetadata {
  public final ShardNote.Builder note;

  private final Proposals<Reply.Builder> proposals;
  private final Supplier<Format> format;
  private boolean changed;

  /** Whether the last note was logged without the fields of format 6. */
  private boolean abridged;

  public ShardMetadata(
      @Nullable ShardNote logged, Proposals<Reply.Builder> proposals, Supplier<Format> format) {
    this.format = format;
    this.note = logged == null ? ShardNote.newBuilder() : logged.toBuilder();
    this.proposals = proposals;
  }

  public ShardNote.Process.@Nullable Builder process(long id) {
    for (ShardNote.Process.Builder process : note.getProcessesBuilderList()) {
      if (process.getId() == id) {
        return process;
      }
    }
    return null;
  }

  public ShardNote.Builder edit() {
    changed = true;
    return note;
  }

  /** Call it before any write or record is decided. */
  public void flush() {
    if (changed || (abridged && format.get().has(Feature.CLOCK_NOTES))) {
      changed = false;
      abridged = !format.get().has(Feature.CLOCK_NOTES);
      proposals.submit(Command.newBuilder().setNoteShard(loggable()));
    }
  }

  /**
   * Until format 6, only this leader knows its label and its measures of zones, which a leader of
   * 0.4.0 would let go stale. Stale adjustments of a kernel make no step early, so those are kept.
   */
  ShardNote loggable() {
    ShardNote.Builder copy = note.clone();
    if (!format.get().has(Feature.CLOCK_NOTES)) {
      copy.clearArchiveLabel().clearZoneClocks();
    }
    return copy.build();
  }
}
