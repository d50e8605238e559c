package custody.core.sink;

import custody.api.Reply;
import custody.core.Proposals;
import custody.core.log.Command;
import custody.core.log.ShardNote;
import custody.core.sink.Calendar.Reading;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The leader's copy of the shard's note, which is logged whenever it changes. The leader acts on a
 * change at once, since whatever it decides by it follows it in the log.
 *
 * <p>It is also the sink's format gate: nothing that 0.3.0 would apply differently is logged until
 * it {@link #isOpen}, and from then on 0.3.0 refuses every entry.
 */
final class Notebook {
  /** Far more than a shard has replicas. */
  private static final int MAX_PROCESSES = 32;

  final ShardNote.Builder note;

  private final Proposals<Reply.Builder> proposals;
  private boolean open;
  private boolean changed;

  Notebook(@Nullable ShardNote logged, Proposals<Reply.Builder> proposals) {
    this.note = logged == null ? ShardNote.newBuilder() : logged.toBuilder();
    this.proposals = proposals;
    if (logged != null) {
      open();
    }
  }

  private void open() {
    open = true;
  }

  /** Whether every replica has been heard to run a build that keeps notes. */
  boolean isOpen() {
    return open;
  }

  ShardNote.Process.@Nullable Builder process(long id) {
    for (ShardNote.Process.Builder process : note.getProcessesBuilderList()) {
      if (process.getId() == id) {
        return process;
      }
    }
    return null;
  }

  /** Call it only once the witnesses have been named, since it makes new processes known ones. */
  void enter(Collection<Reading> readings, int replicas) {
    if (readings.size() == replicas && readings.stream().noneMatch(Reading::isOfOldBuild)) {
      open();
    }
    for (Reading reading : readings) {
      if (open && !reading.isOfOldBuild() && process(reading.process()) == null) {
        // A monotonic clock outlasts its processes, and so shows a leap while all were stopped.
        ShardNote.Process ofSameBoot =
            note.getProcessesList().reversed().stream()
                .filter(it -> reading.boot() != 0 && it.getBoot() == reading.boot())
                .findFirst()
                .orElse(ShardNote.Process.getDefaultInstance());
        edit()
            .addProcesses(ofSameBoot.toBuilder().setId(reading.process()).setBoot(reading.boot()));
      }
    }
    if (note.getProcessesCount() > MAX_PROCESSES) {
      note.removeProcesses(0);
    }
  }

  ShardNote.Builder edit() {
    changed = true;
    return note;
  }

  /** Call it before any write or record is decided. */
  void flush() {
    if (open && changed) {
      changed = false;
      proposals.submit(Command.newBuilder().setNoteShard(note));
    }
  }
}
