package custody.core.sink;

import custody.api.Reply;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.log.ShardNote;
import java.util.function.LongSupplier;

/** Everything that a leader does with the archive: it writes, reads and watches it. */
final class Archive {
  private final ArchiveReader reader;
  private final Archiver archiver;
  private final ArchiveWatch watch;

  /** {@code delivered} gives the last payment that may be archived. */
  Archive(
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

  ArchiveReader reader() {
    return reader;
  }

  Archiver archiver() {
    return archiver;
  }

  void tick(boolean isServing) {
    watch.tick(isServing);
  }

  /** What cannot be read, or empty. */
  String problem() {
    return watch.problem().isEmpty() ? reader.problem() : watch.problem();
  }
}
