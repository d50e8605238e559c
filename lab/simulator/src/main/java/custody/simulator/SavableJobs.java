package custody.simulator;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import custody.api.Absence;
import custody.api.Head;
import custody.api.Policy;
import custody.api.SinkJob;
import custody.core.zone.Rules;
import custody.lineage.Chain;
import custody.lineage.Succession;
import custody.promises.Promise;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** T10: checks that a write-off strands no job which the remaining zones could have saved. */
final class SavableJobs {
  /** A zone's last report can be this late. */
  private static final int NEWS_MS = 10_000;

  private final World world;
  private final Rules rules = new Rules();

  /** A rule that is relaxed just as a write-off ends comes too late, so each must allow the job. */
  private final SetMultimap<String, Policy> recentPolicies = HashMultimap.create();

  /** The closed zones whose jobs the operator has given up. */
  private final Set<String> givenUp = new HashSet<>();

  SavableJobs(World world) {
    this.world = world;
  }

  /** The zone is about to replace its policy. */
  void beforeNewPolicy(SimulatedZone zone) {
    Policy old = zone.view().policy();
    if (recentPolicies.put(zone.name, old)) {
      world.time.after(NEWS_MS, () -> recentPolicies.remove(zone.name, old));
    }
  }

  void onGivenUp(List<String> closedZones) {
    givenUp.addAll(closedZones);
  }

  /** The shard is about to make the zone's write-off final. */
  void check(SimulatedSink shard, String lost) {
    if (!world.lineages.isHonest() || !world.startingFormats.isEmpty()) {
      return;
    }
    for (Chain chain : world.lineages.chains()) {
      SinkJob job = shard.ledger().job(chain.job());
      if (job != null && !job.getFinished() && Succession.involves(job.getHead(), Set.of(lost))) {
        check(shard, job.getHead());
      }
    }
  }

  private void check(SimulatedSink shard, Head head) {
    String holder = Succession.holder(head);
    if (!world.writeOffs.isLost(holder)) {
      Promise.SAVABLE_IS_SAVED.require(
          shard.ledger().absences().of(Succession.nextWriter(head)) == null
              || world.zone(holder).view().unsettledSeals().stream()
                  .noneMatch(seal -> seal.getHash().equals(head.getHash())),
          "%s is stranded, though its sender %s could take it back",
          head.getJob(),
          holder);
      return;
    }
    Absence absence = shard.ledger().absences().of(holder);
    for (SimulatedZone standby : world.remainingZones()) {
      if (absence == null
          || !absence.getStandbysList().contains(standby.name)
          || givenUp.contains(standby.name)
          || !mayRun(standby, head)) {
        continue;
      }
      for (SimulatedZone keeper : world.remainingZones()) {
        Promise.SAVABLE_IS_SAVED.require(
            !keeper.view().hasStateOf(head.getJob()) || !mayLeave(keeper, head, standby),
            "%s is stranded, though %s has its state and %s may run it",
            head.getJob(),
            keeper.name,
            standby.name);
      }
    }
  }

  private boolean mayRun(SimulatedZone standby, Head head) {
    String holder = Succession.holder(head);
    return mayLeave(standby, head, standby)
        && recentPolicies.get(standby.name).stream()
            .allMatch(it -> rules.objectionToEntry(it, head, holder, standby.name) == null)
        && rules.objectionToEntry(standby.view().policy(), head, holder, standby.name) == null;
  }

  /** By the holder's rule, as one zone last heard it. */
  private boolean mayLeave(SimulatedZone hearer, Head head, SimulatedZone standby) {
    String holder = Succession.holder(head);
    return rules.allows(
        hearer.view().advertOf(holder).getPolicy().getLeave(), head, holder, standby.name);
  }
}
