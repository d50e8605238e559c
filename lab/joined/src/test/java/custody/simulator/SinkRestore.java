package custody.simulator;

import static custody.replication.raft.TimedGroup.NUMBERS;

import custody.promises.Promise;
import custody.replication.raft.TimedGroup;
import java.util.List;

/**
 * R11 meets R14. Most of a shard's disks are restored from a backup, and later the true disks are
 * put back. In between the shard must serve nothing, and afterwards it must not halt.
 */
final class SinkRestore {
  /** What becomes of the third replica while the other two are restored. */
  private enum Third {
    RESTORED,
    WIPED,
    /** It stays down, and the operator vouches for the other two. */
    DOWN,
    /** Its process runs on, but has been cut off since before the backup. */
    CUT_OFF,
    /** The same, but its process has not run since then. */
    FROZEN
  }

  private final ReplicatedSink site;
  private final Outages outages;
  private final TimedGroup raft;
  private final World world;
  private final Dice dice;
  private final Third fate;
  private final int third;
  private final List<Integer> majority;

  SinkRestore(ReplicatedSink site, Outages outages) {
    this.site = site;
    this.outages = outages;
    this.raft = site.raft;
    this.world = site.world;
    this.dice = world.dice;
    this.fate = dice.pick(List.of(Third.values()));
    this.third = dice.percent(50) ? outages.leader() : dice.pick(NUMBERS);
    this.majority = Outages.allBut(third);
  }

  void play() {
    outages.reach("restore, third replica " + fate);
    if (survives()) {
      outages.isolate(third, fate == Third.FROZEN);
    }
    TimedGroup.Disks backup = raft.copyDisks();
    awaitMarkAfterBackup();

    (survives() ? majority : NUMBERS).forEach(outages::kill);
    awaitQuiet();
    TimedGroup.Disks trueDisks = raft.copyDisks();
    site.switchHistory(backup, /* isBackup= */ true);
    site.forbidServing();
    Network.Tap silence = world.network.hold(this::couldShowAMark);
    startOn(backup);
    outages.stirDuringCheck();
    vouchIfThirdIsDown();
    silence.remove();
    if (dice.percent(80)) {
      // A replica that missed the halt shuns the other two, and so never learns of it.
      outages.await(
          Promise.LEDGER_ONLY_GROWS,
          "does not halt",
          () -> running().stream().filter(raft::isCondemned).count() >= majority.size());
      outages.reach("halt");
    }
    putBack(trueDisks);
    outages.awaitService(Promise.SETTLES);
  }

  private boolean survives() {
    return fate == Third.CUT_OFF || fate == Third.FROZEN;
  }

  private List<Integer> running() {
    return fate == Third.DOWN ? majority : NUMBERS;
  }

  /** A restore can be noticed only if someone has a mark that the backup lacks. */
  private void awaitMarkAfterBackup() {
    // The backup may have entries that were not yet committed.
    world.time.runFor(1000);
    outages.await(Promise.SETTLES, "does not serve", site::serves);
    long position = site.sink.ledger().history().position();
    SimulatedZone zone = world.zones().getFirst();
    zone.operator.create("after-backup-" + position, "eu", 1000, 20);
    outages.await(Promise.SETTLES, "gives no mark", () -> zone.view().newestMark(0) > position);
  }

  /** Lets the last messages of killed replicas arrive. */
  private void awaitQuiet() {
    world.time.runFor(100);
  }

  private boolean couldShowAMark(Packet packet) {
    return packet.to().equals(site.name) && !packet.from().equals(Call.CLIENT);
  }

  private void startOn(TimedGroup.Disks backup) {
    majority.forEach(number -> raft.putBack(number, backup));
    switch (fate) {
      case RESTORED -> raft.putBack(third, backup);
      case WIPED -> raft.wipe(third);
      case DOWN, CUT_OFF, FROZEN -> {}
    }
    outages.startInAnyOrder(survives() ? majority : running());
    if (survives()) {
      if (site.replica(third).term() != null) {
        outages.reach("restore behind a leader");
      }
      outages.reconnect(third, fate == Third.FROZEN);
    }
    vouchIfThirdIsDown();
  }

  private void vouchIfThirdIsDown() {
    if (fate == Third.DOWN) {
      world.time.runFor(dice.spread(100, 2000));
      majority.forEach(raft::vouch);
    }
  }

  /** A halted replica may be left running, and must not replace the true data by its later term. */
  private void putBack(TimedGroup.Disks trueDisks) {
    boolean leavesThird = fate != Third.DOWN && raft.isCondemned(third) && dice.percent(60);
    List<Integer> replaced = leavesThird ? majority : NUMBERS;
    running().stream().filter(replaced::contains).forEach(outages::kill);
    awaitQuiet();
    site.switchHistory(trueDisks, /* isBackup= */ false);
    site.allowServing();
    replaced.forEach(number -> raft.putBack(number, trueDisks));
    outages.startInAnyOrder(replaced);
    if (leavesThird) {
      outages.reach("true data beside a halted replica");
      world.time.runFor(dice.spread(1000, 6000));
      outages.kill(third);
      raft.wipe(third);
      outages.start(third);
    }
  }
}
