package custody.simulator;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.LastSeen;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Ping;
import custody.api.RecordType;
import custody.lineage.HashedRecord;
import java.util.List;

/** A zone whose quorum, beside its honest work, signs records that its log never had. */
final class Liar {
  /** The reason in each such record. */
  static final String REASON = "a lie";

  private static final ByteString LOOT = PayingJob.loot();

  private final World world;
  private final Dice dice;
  private final SimulatedZone zone;
  private final Forger forger;

  Liar(World world) {
    this.world = world;
    this.dice = world.dice;
    this.zone = dice.pick(world.zones());
    this.forger = new Forger(zone.name, zone.keys);
  }

  void lie() {
    world.expectForks();
    SimulatedZone victim =
        dice.pick(world.zones().stream().filter(other -> !other.equals(zone)).toList());
    accuse(victim);
    List<Head> undecided = victim.view().unsettledSeals();
    List<Head> heads = world.zones().stream().flatMap(any -> any.view().heads().stream()).toList();
    if (!undecided.isEmpty() && dice.percent(60)) {
      Head seal = dice.pick(undecided);
      RecordType type = dice.pick(List.of(RecordType.ADMIT, RecordType.ABORT));
      Bundle verdict = forger.certify(told(forger.after(seal, type).setPeer(seal.getZone())));
      victim.hearAnswer(zone.name, PeerAnswer.newBuilder().setVerdicts(verdict).build());
    } else if (!heads.isEmpty()) {
      CustodyRecord.Builder seal = forger.seal(dice.pick(heads), victim.name, LOOT);
      if (dice.percent(60)) {
        seal.setEpoch(Math.max(1, seal.getEpoch() + dice.between(-2, 3)));
        seal.setPosition(Math.max(0, seal.getPosition() + dice.between(-3, 3)));
      }
      victim.hearCall(zone.name, forger.envelope(told(seal), LOOT));
    }
  }

  /** Tells the victim of a checkpoint and an advert that it never made. */
  private void accuse(SimulatedZone victim) {
    LastSeen.Builder seen = zone.view().lastSeenOf(victim.name).toBuilder();
    seen.setAdvertVersion(seen.getAdvertVersion() + 1000).getCheckpointBuilder().setSize(1_000_000);
    victim.hearCall(
        zone.name, PeerCall.newBuilder().setPing(Ping.newBuilder().setLastSeen(seen)).build());
  }

  private CustodyRecord.Builder told(CustodyRecord.Builder record) {
    world.lineages.onCommitted(HashedRecord.of(record.setReason(REASON).build()));
    return record;
  }
}
