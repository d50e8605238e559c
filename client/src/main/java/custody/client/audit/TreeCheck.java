package custody.client.audit;

import custody.api.Alarm;
import custody.api.Certificate;
import custody.api.ConsistencyReply;
import custody.api.GetConsistencyRequest;
import custody.api.LinkInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ZoneInfo;
import custody.client.audit.Finding.Check;
import custody.lineage.LineageException;
import custody.lineage.Proofs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks that each zone's tree extends every checkpoint of it that its peers kept. */
final class TreeCheck {
  record Result(long checkpoints, List<Finding> findings) {}

  private record Kept(String keeper, String zone, Certificate checkpoint) {}

  private final Inquiry inquiry;

  TreeCheck(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  Result run(List<String> zones) {
    var findings = new ArrayList<Finding>();
    var kept = new ArrayList<Kept>();
    // Afresh, since an audit checks again at its end.
    List<ZoneInfo> infos = Inquiry.concurrently(inquiry.zones(), inquiry::describeZone);
    for (int i = 0; i < infos.size(); i++) {
      String keeper = inquiry.zones().get(i);
      String restored = infos.get(i).getRestored();
      if (!restored.isEmpty() && zones.contains(keeper)) {
        findings.add(new Finding(Check.TREE, keeper, "it was restored from a backup: " + restored));
      }
      for (Alarm alarm : infos.get(i).getAlarmsList()) {
        if (zones.contains(alarm.getZone()) && !inquiry.isWrittenOff(alarm.getZone())) {
          findings.add(
              new Finding(
                  Check.TREE,
                  alarm.getZone(),
                  keeper + " raised an alarm: " + alarm.getDescription()));
        }
      }
      for (LinkInfo link : infos.get(i).getLinksList()) {
        if (link.getWitnessed().getSize() > 0 && zones.contains(link.getZone())) {
          kept.add(new Kept(keeper, link.getZone(), link.getWitnessed()));
        }
      }
    }
    Inquiry.concurrently(kept, this::check).forEach(finding -> finding.ifPresent(findings::add));
    return new Result(
        kept.stream().filter(one -> inquiry.whyUnreachable(one.zone()) == null).count(), findings);
  }

  private Optional<Finding> check(Kept kept) {
    Certificate old = kept.checkpoint();
    ConsistencyReply reply = proveFrom(kept);
    if (isShortOf(reply, old)) {
      // A new leader's first certificate may still be on its way.
      var _ = inquiry.persist(() -> !isShortOf(proveFrom(kept), old));
      reply = proveFrom(kept);
    }
    if (reply == null) {
      return Optional.empty();
    }
    try {
      Certificate now = reply.getCertificate();
      Proofs.checkConsistency(
          old.getSize(), old.getRoot(), now.getSize(), now.getRoot(), reply.getProofList());
      if (!now.getZone().equals(kept.zone())) {
        throw new LineageException("it answered with a checkpoint of " + now.getZone());
      }
      inquiry.rosters().open(reply.getRoster()).check(now);
      return Optional.empty();
    } catch (LineageException e) {
      String problem =
          "its tree contradicts the checkpoint that " + kept.keeper() + " kept: " + e.getMessage();
      return Optional.of(new Finding(Check.TREE, kept.zone(), problem));
    }
  }

  private static boolean isShortOf(@Nullable ConsistencyReply reply, Certificate old) {
    return reply != null && reply.getCertificate().getSize() < old.getSize();
  }

  private @Nullable ConsistencyReply proveFrom(Kept kept) {
    var request = GetConsistencyRequest.newBuilder().setOldSize(kept.checkpoint().getSize());
    Reply reply = inquiry.ask(kept.zone(), Request.newBuilder().setGetConsistency(request));
    return reply == null ? null : reply.getGetConsistency();
  }
}
