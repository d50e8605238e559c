package custody.core.sink.archive;

import custody.api.Reply;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.log.ShardNote;
import custody.core.sink.ShardMetadata;
import custody.core.sink.SinkState;
import java.util.function.LongSupplier;

/** Everything that a leader does with the archive: it writes, reads and watches it. */
public final class Archive {
  private final ArchiveReader reader;
  private final Archiver archiver;
  private final ArchiveWatch watch;

  /** {@code delivered} gives the last payment that may be archived. */
  public Archive(
      SinkState state,
      ShardMetadata metadata,
      ArchiveFiles files,
      Proposals<Reply.Builder> proposals,
      Host host,
      long random,
      LongSupplier delivered) {
    ShardNote.Builder note = metadata.note;
    var lostPayments =
        new LostFiles(
            state.ledger().payments(),
            files,
            note.getLostPaymentsList(),
            ranges -> {
              metadata.edit().clearLostPayments().addAllLostPayments(ranges);
              metadata.flush();
            });
    var lostBundles =
        new LostFiles(
            state.ledger().bundles(),
            files,
            note.getLostBundlesList(),
            ranges -> {
              metadata.edit().clearLostBundles().addAllLostBundles(ranges);
              metadata.flush();
            });
    var identity = new ArchiveIdentity(state, metadata, files, random);
    reader = new ArchiveReader(state.ledger(), files, lostPayments, host);
    watch = new ArchiveWatch(files, identity, lostPayments, lostBundles, host, random);
    archiver =
        new Archiver(state, files, identity, lostPayments, lostBundles, proposals, host, delivered);
  }

  public ArchiveReader reader() {
    return reader;
  }

  public Archiver archiver() {
    return archiver;
  }

  public void tick(boolean isServing) {
    watch.tick(isServing);
  }

  /** What cannot be read, or empty. */
  public String problem() {
    return watch.problem().isEmpty() ? reader.problem() : watch.problem();
  }
}
