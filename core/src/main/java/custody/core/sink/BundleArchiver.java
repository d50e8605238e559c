package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.ArchivePaymentsReply;
import custody.api.Bundle;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.core.Answer;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.log.ArchiveFile;
import custody.core.log.Command;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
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

  private record Call(Answer answer, ArchiveFile.Builder file, List<ByteString> blocks) {}

  private final Ledger ledger;
  private final ArchiveFiles files;
  private final Proposals<Reply.Builder> proposals;
  private final Host host;
  private @Nullable Call gathering;
  private boolean isBusy;

  BundleArchiver(Ledger ledger, ArchiveFiles files, Proposals<Reply.Builder> proposals, Host host) {
    this.ledger = ledger;
    this.files = files;
    this.proposals = proposals;
    this.host = host;
  }

  boolean isBusy() {
    return isBusy;
  }

  boolean hasWork() {
    return isDue(ledger.bundles().archived() + 1);
  }

  /** Only if it {@linkplain #hasWork has work}. */
  void start(Answer answer) {
    long archived = ledger.bundles().archived();
    var file = ArchiveFile.newBuilder().setOfRecords(true).setFirst(archived + 1).setLast(archived);
    gathering = new Call(answer, file, new ArrayList<>());
    isBusy = true;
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

  private void write(Call call) {
    ArchiveFile file = call.file().build();
    var more =
        ArchivePaymentsReply.newBuilder()
            .setArchived(ledger.payments().freed())
            .setNext(ArchivePaymentsReply.Next.MORE);
    files.write(
        file,
        call.blocks(),
        () ->
            proposals.submit(
                Command.newBuilder().setAddArchiveFile(file),
                _ -> end(call, Reply.newBuilder().setArchivePayments(more))),
        refused -> end(call, refused.reply()));
  }

  private boolean isDue(long number) {
    return number <= ledger.bundles().last()
        && ledger.bundles().get(number).getNextPayment() <= ledger.payments().freed();
  }

  private void end(Call call, Reply.Builder reply) {
    isBusy = false;
    call.answer().send(reply);
  }
}
