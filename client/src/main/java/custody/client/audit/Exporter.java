package custody.client.audit;

import static java.util.Objects.requireNonNull;

import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.HeadsConfirmation;
import custody.api.HeadsReply;
import custody.lineage.CertifiedRecord;
import custody.lineage.Confirmation;
import custody.lineage.HeadTree;
import custody.lineage.StandbyNote;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Adds one shard's evidence to the lineages whose heads it gave in one reply. */
final class Exporter {
  private final String shard;
  private final HeadsReply reply;
  private final HeadTree heads;

  Exporter(String shard, HeadsReply reply) {
    this.shard = shard;
    this.reply = reply;
    this.heads = new HeadTree(reply.getJobsList());
  }

  Export export(Lineage lineage) {
    if (!lineage.isVerified()) {
      return new Export(lineage, List.of(), null, lineage.problem());
    }
    Head head = requireNonNull(lineage.head());
    List<String> notes =
        lineage.records().stream()
            .map(CertifiedRecord::record)
            .filter(StandbyNote::isNeededBy)
            .flatMap(takeover -> noteFor(takeover).stream())
            .distinct()
            .toList();
    Confirmation confirmation = heads.confirmationOf(head.getHash(), reply.getConfirmation());
    return new Export(lineage, notes, confirmation, confirmation == null ? whyUnconfirmed() : "");
  }

  /**
   * A Takeover usually cites the absence of the zone that it follows. Between two absent zones it
   * cites the receiver's. The sender is then lost, so its last absence is the one that counted.
   */
  private Optional<String> noteFor(CustodyRecord takeover) {
    Map<Long, String> byAbsence = reply.getConfirmation().getStandbyNotesMap();
    return Stream.concat(
            Stream.ofNullable(byAbsence.get(takeover.getAbsence())),
            new TreeMap<>(byAbsence).descendingMap().values().stream())
        .filter(note -> StandbyNote.unchecked(note).permits(takeover))
        .findFirst();
  }

  private String whyUnconfirmed() {
    HeadsConfirmation confirmation = reply.getConfirmation();
    if (!reply.hasConfirmation()) {
      return shard + " confirms nothing until it is finalized";
    }
    return confirmation.getSignature().isEmpty()
        ? shard + " confirms nothing while " + confirmation.getProblem()
        : "an Abort is final only once its job has returned";
  }
}
