package custody.core.restore;

import custody.api.Certificate;
import custody.api.GetHeadsRequest;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Feature;
import custody.core.log.AbortSeals;
import custody.core.log.Command;
import custody.core.log.ZoneRecoveryStep;
import custody.core.rows.Place;
import custody.core.zone.ZoneState;
import java.util.ArrayList;
import java.util.List;

/**
 * Z4: answers a recovering sender that reclaims a Seal which it cannot show. The sink's head stands
 * in for that Seal, and the sink gets the verdict. The sender asks again until it has.
 */
final class SealReclaims {
  private static final int CALLS_AT_ONCE = 16;

  private final AtShard shard;
  private final ZoneState zone;
  private int underWay;

  SealReclaims(AtShard shard) {
    this.shard = shard;
    this.zone = shard.term().state();
  }

  void onCall(String sender, List<String> reclaimed) {
    List<String> jobs =
        reclaimed.stream()
            .limit(Limits.PAGE_ITEMS)
            .filter(job -> Limits.isName(job) && shard.owns(job))
            .toList();
    if (jobs.isEmpty() || underWay >= CALLS_AT_ONCE || !maySign()) {
      return;
    }
    underWay++;
    shard.ask(
        Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addAllJobs(jobs)),
        reply ->
            judge(
                reply.getGetHeads().getJobsList().stream()
                    .map(SinkJob::getHead)
                    .filter(head -> isSealToThisZone(head) && head.getZone().equals(sender))
                    .toList()));
  }

  private boolean maySign() {
    return zone.format().has(Feature.ZONE_RECOVERY) && shard.link().maySign();
  }

  private boolean isSealToThisZone(Head head) {
    return head.getType() == RecordType.SEAL && head.getPeer().equals(zone.name());
  }

  private void judge(List<Head> seals) {
    Certificate certificate = shard.term().certifier().newest();
    var aborts =
        AbortSeals.newBuilder()
            .setReason("reclaimed after its sender was restored")
            .setPolicyVersion(zone.policy().getVersion());
    var verdicts = new ArrayList<Place>();
    for (Head seal : seals) {
      long leaf =
          zone.history()
              .verdictOn(
                  zone.jobs().find(seal.getJob()), seal.getEpoch(), seal.getHash(), zone.archive());
      if (leaf < 0) {
        aborts.addSeals(seal);
      } else if (certificate != null && leaf < certificate.getSize()) {
        verdicts.add(Place.newBuilder().setIndex(leaf).build());
      }
    }
    if (certificate != null && !verdicts.isEmpty()) {
      var advance =
          shard.link().emptyAdvance().addAllBundles(zone.archive().prove(certificate, verdicts));
      shard.ask(Request.newBuilder().setAdvance(advance), _ -> {});
    }
    if (aborts.getSealsCount() == 0 || !maySign()) {
      underWay--;
      return;
    }
    var step = ZoneRecoveryStep.newBuilder().setAbortSeals(aborts);
    shard
        .term()
        .proposals()
        .submitBulk(Command.newBuilder().setZoneRecovery(step), _ -> underWay--);
  }
}
