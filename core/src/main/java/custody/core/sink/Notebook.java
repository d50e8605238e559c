package custody.core.sink;

import custody.api.Reply;
import custody.core.Proposals;
import custody.core.log.Command;
import custody.core.log.ShardNote;
import org.jspecify.annotations.Nullable;

/**
 * The leader's copy of the shard's note, which is logged whenever it changes. The leader acts on a
 * change at once, since whatever it decides by it follows it in the log.
 */
final class Notebook {
  final ShardNote.Builder note;

  private final Proposals<Reply.Builder> proposals;
  private boolean changed;

  Notebook(@Nullable ShardNote logged, Proposals<Reply.Builder> proposals) {
    this.note = logged == null ? ShardNote.newBuilder() : logged.toBuilder();
    this.proposals = proposals;
  }

  ShardNote.Process.@Nullable Builder process(long id) {
    for (ShardNote.Process.Builder process : note.getProcessesBuilderList()) {
      if (process.getId() == id) {
        return process;
      }
    }
    return null;
  }

  ShardNote.Builder edit() {
    changed = true;
    return note;
  }

  /** Call it before any write or record is decided. */
  void flush() {
    if (changed) {
      changed = false;
      proposals.submit(Command.newBuilder().setNoteShard(note));
    }
  }
}
