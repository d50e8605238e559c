package custody.core.sink.archive;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.ArchiveFile;
import custody.core.log.Command;
import custody.core.sink.Ledger;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves one file of the oldest bundles to the archive for each call. A bundle goes once the payment
 * after it has gone, so records need no limit of their own, and are always shipped first. No
 * payment is archived while a bundle is due, so after a crash the next call writes the very same
 * file.
 */
final class BundleArchiver {
  private static final int FILE_BYTES = 16 << 20;

  /** A whole block is read for one record. */
  private static final int BLOCK_BYTES = 256 << 10;

  private record Call(
      ArchiveFile.Builder file, List<ByteString> blocks, Runnable done, Consumer<Refused> failed) {}

  private final Ledger ledger;
  private final ArchiveFiles files;
  private final ArchiveIdentity identity;
  private final Proposals<Reply.Builder> proposals;
  private final Host host;
  private @Nullable Call gathering;

  BundleArchiver(
      Ledger ledger,
      ArchiveFiles files,
      ArchiveIdentity identity,
      Proposals<Reply.Builder> proposals,
      Host host) {
    this.ledger = ledger;
    this.files = files;
    this.identity = identity;
    this.proposals = proposals;
    this.host = host;
  }

  boolean hasWork() {
    return isDue(ledger.bundles().archived() + 1);
  }

  /** Only if it {@linkplain #hasWork has work}. */
  void start(Runnable done, Consumer<Refused> failed) {
    long archived = ledger.bundles().archived();
    var file = ArchiveFile.newBuilder().setOfRecords(true).setFirst(archived + 1).setLast(archived);
    gathering = new Call(file, new ArrayList<>(), done, failed);
    host.askForTurn();
  }

  /** Gathers one block a turn, so that other calls wait for little. */
  void flush() {
    Call call = gathering;
    if (call == null) {
      return;
    }
    var block = RecordsReply.newBuilder();
    long last = call.file().getLast();
    var rosters = new LinkedHashSet<String>();
    for (int bytes = 0; bytes < BLOCK_BYTES && isDue(last + 1); last++) {
      Bundle bundle = ledger.bundles().get(last + 1).getBundle();
      block.addBundles(bundle);
      rosters.add(ledger.bundles().rosterOf(bundle.getCertificate()));
      bytes += bundle.getSerializedSize();
    }
    ByteString encoded = block.addAllRosters(rosters).build().toByteString();
    call.blocks().add(encoded);
    call.file().setLast(last).addBlocksBuilder().setLast(last).setHash(Hashes.sha256(encoded));
    if (!isDue(last + 1) || call.blocks().size() == FILE_BYTES / BLOCK_BYTES) {
      gathering = null;
      write(call);
    }
    host.askForTurn();
  }

  /** The archive is identified before and after, since its storage may go away in between. */
  private void write(Call call) {
    ArchiveFile file = call.file().build();
    Runnable free =
        () ->
            proposals.submit(Command.newBuilder().setAddArchiveFile(file), _ -> call.done().run());
    Runnable onWritten = () -> identity.require(free, call.failed());
    identity.require(
        () -> files.write(file, call.blocks(), onWritten, call.failed()), call.failed());
  }

  private boolean isDue(long number) {
    return number <= ledger.bundles().last()
        && ledger.bundles().get(number).getNextPayment() <= ledger.payments().freed();
  }
}
