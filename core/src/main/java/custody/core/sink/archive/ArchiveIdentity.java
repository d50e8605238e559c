package custody.core.sink.archive;

import com.google.protobuf.ByteString;
import custody.api.ListPaymentsReply;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.log.ArchiveFile;
import custody.core.sink.ShardMetadata;
import custody.core.sink.SinkState;
import custody.core.sink.ledger.Payments;
import custody.lineage.Hashes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells the archive from any other directory, such as its empty mount point. It is known by the
 * last thing that was put there, which is a file or a label. The shard writes a label once a
 * command has made the archive, and when an operator accepts lost files.
 *
 * <p>A label holds a random number, and counts only once every replica has read it. That proves
 * that they share the directory. A file does not, since each leader in turn may write the same one.
 */
final class ArchiveIdentity {
  private final SinkState state;
  private final Payments payments;
  private final ShardMetadata metadata;
  private final ArchiveFiles files;

  /** What the next label holds. A repeat keeps it, and so leaves no other file behind. */
  private long random;

  private boolean isLabelling;

  /** Two writes at once would remove each other's drafts. Only the archiver ever waits here. */
  private @Nullable Runnable afterLabelling;

  ArchiveIdentity(SinkState state, ShardMetadata metadata, ArchiveFiles files, long random) {
    this.state = state;
    this.payments = state.ledger().payments();
    this.metadata = metadata;
    this.files = files;
    this.random = random;
  }

  /** Goes on unless the directory lacks what the archive is known by, or cannot be labelled. */
  void require(Runnable next, Consumer<Refused> failed) {
    if (isLabelling) {
      afterLabelling = () -> require(next, failed);
    } else if (isKnownByLabel()) {
      require("label", metadata.note.getArchiveLabel(), next, failed);
    } else if (payments.archived() > 0) {
      require("last file", payments.fileOf(payments.archived()), next, failed);
    } else if (lacksLabel()) {
      label(next, failed);
    } else {
      next.run();
    }
  }

  private void require(String what, ArchiveFile file, Runnable next, Consumer<Refused> failed) {
    files.read(file, 0, _ -> next.run(), refused -> failed.accept(lacking(what, refused)));
  }

  Refused lacking(String what, Refused why) {
    return Refused.notNow(
        ("nothing is archived until the archive's %s can be read, so mount its storage or restore that"
                + " file. If the storage is mounted and the file is lost for good, run `custody ledger"
                + " archive` once with --accept-lost-files=%s: %s")
            .formatted(what, state.shard().site(), why.reason()));
  }

  private boolean isKnownByLabel() {
    return metadata.note.hasArchiveLabel()
        && metadata.note.getArchivedAtLabel() == payments.archived()
        && (payments.archived() > 0 || files.needsLabel());
  }

  private boolean lacksLabel() {
    return files.needsLabel() && payments.archived() == 0 && !metadata.note.hasArchiveLabel();
  }

  /** Before format 6 a label lasts for one term, so none is written until a file needs it. */
  boolean wantsEarlyLabel() {
    return lacksLabel() && state.format().has(Feature.ARCHIVE_LABELS);
  }

  boolean isLabelling() {
    return isLabelling;
  }

  /** The label that the archive is known by, if it is known by one. */
  @Nullable ArchiveFile currentLabel() {
    return isKnownByLabel() ? metadata.note.getArchiveLabel() : null;
  }

  /** The operator says that the directory is the archive, whatever it lacks. */
  void relabel(Runnable next, Consumer<Refused> failed) {
    files.create(() -> labelAnew(next, failed), failed);
  }

  private void labelAnew(Runnable next, Consumer<Refused> failed) {
    if (isLabelling) {
      afterLabelling = () -> labelAnew(next, failed);
    } else {
      random++;
      label(next, failed);
    }
  }

  private void label(Runnable next, Consumer<Refused> failed) {
    ByteString block = ListPaymentsReply.newBuilder().setNext(random).build().toByteString();
    ArchiveFile label =
        ArchiveFile.newBuilder()
            .addBlocks(ArchiveFile.Block.newBuilder().setHash(Hashes.sha256(block)))
            .build();
    isLabelling = true;
    files.write(
        label,
        List.of(block),
        () -> {
          metadata.edit().setArchiveLabel(label).setArchivedAtLabel(payments.archived());
          onLabelled(next);
        },
        refused -> onLabelled(() -> failed.accept(refused)));
  }

  private void onLabelled(Runnable next) {
    Runnable waiting = afterLabelling;
    isLabelling = false;
    afterLabelling = null;
    next.run();
    if (waiting != null) {
      waiting.run();
    }
  }
}
