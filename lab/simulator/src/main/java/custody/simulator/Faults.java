package custody.simulator;

import custody.api.Head;
import custody.api.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The things that go wrong in a seeded run. Each undoes itself, or is undone by the heal. */
final class Faults {
  private final World world;
  private final Dice dice;
  private final List<Runnable> atHeal = new ArrayList<>();
  private boolean healed;

  /** Null while at most one of a shard's clocks is ever wrong, so that no step is excused. */
  private @Nullable ClockFaults clocks;

  Faults(World world) {
    this.world = world;
    this.dice = world.dice;
  }

  List<Runnable> kinds() {
    return List.of(
        this::changeWeather,
        this::cutLink,
        this::cutFromSink,
        this::isolate,
        this::loseVerdicts,
        this::killLeader,
        this::deposeLeader,
        this::pauseLeader,
        this::slowCommits,
        this::jumpClocks,
        this::setWrongClock,
        this::stopSinkFollower,
        this::disturbOffsiteLog,
        () -> dice.pick(world.sinks).replaceOffsiteLog(dice.spread(1, 5000)),
        this::reconnect,
        this::killWorker,
        this::restartWorker,
        this::cutWorkerFromSink,
        this::pauseWorker,
        this::cutOffWorker,
        this::slowWorker,
        this::changeCode,
        () -> withWorker(worker -> worker.jumpClock(dice.spread(100, 100_000))),
        () -> withWorker(SimulatedWorker::redial));
  }

  /** From now on the sink's clocks are set only by the faults that this returns. */
  List<Runnable> ofManyClocks() {
    clocks = new ClockFaults(world);
    atHeal.add(clocks::stop);
    return clocks.kinds();
  }

  Optional<ClockFaults> clocks() {
    return Optional.ofNullable(clocks);
  }

  void stop() {
    healed = true;
    atHeal.forEach(Runnable::run);
  }

  private void changeWeather() {
    world.network.setWeather(
        new Network.Weather(
            dice.spread(1, 40), dice.spread(1, 40), dice.spread(1, 40), dice.spread(20, 20_000)));
  }

  private void cutLink() {
    cut(anyZone().name, anyZone().name, duration());
  }

  private void cutFromSink() {
    cut(anyZone().name, dice.pick(world.sinks).name, duration());
  }

  private void isolate() {
    String site = anySite().name;
    int durationMs = duration();
    world.sites().forEach(other -> cut(site, other.name, durationMs));
  }

  private void cut(String one, String other, int durationMs) {
    switch (dice.between(0, 3)) {
      case 0 -> world.network.cutOneWay(one, other);
      case 1 -> world.network.cutOneWay(other, one);
      default -> world.network.cut(one, other);
    }
    later(durationMs, () -> world.network.heal(one, other));
  }

  /** Heartbeats still pass, so the zones go on sealing. */
  private void loseVerdicts() {
    String zone = anyZone().name;
    Predicate<Packet> kind =
        dice.pick(List.of(Packet::isVerdict, packet -> packet.isEnvelope() && !packet.isReclaim()));
    Network.Tap held =
        world.network.hold(packet -> packet.from().equals(zone) && kind.test(packet));
    later(duration(), dice.percent(50) ? held::deliver : held::remove);
  }

  private void killLeader() {
    SimulatedSite<?> site = anySite();
    // A leader is most often struck while it has work in hand.
    site.onNextProposal(() -> depose(site, old -> kill(site, old)));
    deposeAtUnstoredSeal(site, old -> kill(site, old));
  }

  /** R18: the leader then has the only copy of a state, for too short a time to hit by chance. */
  private void deposeAtUnstoredSeal(SimulatedSite<?> site, Consumer<Term> fate) {
    if (site instanceof SimulatedZone zone) {
      zone.onNextUnstoredSeal(() -> later(dice.between(0, 20), () -> depose(site, fate)));
    }
  }

  /** Every other time, its followers die with it. */
  private static void kill(SimulatedSite<?> site, Term leader) {
    leader.loop().kill();
    if (site instanceof SimulatedSink sink && leader.number % 2 == 0) {
      sink.restartProcesses();
    } else if (site instanceof SimulatedZone zone && leader.number % 2 == 0) {
      zone.restartProcesses();
    }
  }

  private void deposeLeader() {
    SimulatedSite<?> site = anySite();
    site.onNextProposal(() -> depose(site, this::linger));
    deposeAtUnstoredSeal(site, this::linger);
  }

  private void linger(Term deposed) {
    int frozenMs = dice.percent(50) ? duration() : 0;
    deposed.loop().pause();
    later(frozenMs, deposed.loop()::resume);
    later(frozenMs + dice.spread(10, 5000), deposed.loop()::kill);
  }

  private void depose(SimulatedSite<?> site, Consumer<Term> fate) {
    if (!healed && site.leader() != null) {
      fate.accept(site.depose());
      later(dice.spread(1, 3000), site::elect);
    }
  }

  private void pauseLeader() {
    Term leader = anySite().leader();
    if (leader != null) {
      leader.loop().pause();
      later(dice.spread(10, 8000), leader.loop()::resume);
    }
  }

  private void slowCommits() {
    SimulatedSite<?> site = anySite();
    site.setQuorumDelay(dice.spread(10, 2000));
    later(duration(), () -> site.setQuorumDelay(dice.between(1, 5)));
  }

  private void jumpClocks() {
    Term leader = anySite().leader();
    if (leader != null && (clocks == null || !(leader instanceof SinkTerm))) {
      world.trace.note("a leader's clocks jump");
      leader.jumpClocks(dice.spread(100, 600_000), dice.between(-86_400_000, 86_400_000));
    }
  }

  /** Often by so little that the other clocks still agree with it. */
  private void setWrongClock() {
    SinkTerm term = dice.pick(world.sinks).leader();
    if (term != null && clocks == null) {
      term.setWrongClock(dice.pick(List.of(-1L, 1L)) * dice.spread(100, 1_000_000));
      later(duration(), () -> term.setWrongClock(0));
    }
  }

  private void stopSinkFollower() {
    SimulatedSink sink = dice.pick(world.sinks);
    SinkTerm term = sink.leader();
    // A machine that is down while the others reboot counts as rebooted too.
    if (term != null && !sink.isRebooting) {
      term.stopFollower();
      later(duration(), term::startFollower);
    }
  }

  private void disturbOffsiteLog() {
    SimulatedOffsite offsite = dice.pick(world.sinks).offsite;
    if (offsite != null) {
      offsite.disturb();
      later(duration(), offsite::heal);
    }
  }

  private void reconnect() {
    ZoneTerm leader = anyZone().leader();
    if (leader != null) {
      leader.reconnect();
    }
  }

  private void killWorker() {
    endWorker(SimulatedWorker::kill);
  }

  private void restartWorker() {
    endWorker(SimulatedWorker::leave);
  }

  private void cutWorkerFromSink() {
    withWorker(worker -> {
      worker.cutFromSink();
      later(duration(), worker::resume);
    });
  }

  private void endWorker(Consumer<SimulatedWorker> end) {
    SimulatedZone zone = anyZone();
    if (!zone.workers().isEmpty()) {
      end.accept(dice.pick(zone.workers()));
      later(duration(), zone::addWorker);
    }
  }

  private void pauseWorker() {
    withWorker(worker -> {
      worker.pause();
      later(duration(), worker::resume);
    });
  }

  private void cutOffWorker() {
    withWorker(worker -> {
      worker.cutOff();
      later(duration(), worker::resume);
    });
  }

  private void slowWorker() {
    withWorker(worker -> {
      worker.setDelay(dice.spread(20, 5000));
      later(duration(), worker::resume);
    });
  }

  /** A worker is replaced by one whose code computes the steps paid so far in another way. */
  private void changeCode() {
    SimulatedZone zone = anyZone();
    if (!zone.workers().isEmpty()) {
      dice.pick(zone.workers()).kill();
      zone.addWorker();
      SimulatedWorker changed = zone.workers().getLast();
      changed.setJob(new ChangedJob(world.books));
      Runnable putBack =
          () -> {
            if (!changed.isKilled()) {
              changed.kill();
              zone.addWorker();
            }
          };
      later(duration(), putBack);
      atHeal.add(putBack);
    }
  }

  private void withWorker(Consumer<SimulatedWorker> fault) {
    List<SimulatedWorker> workers = anyZone().workers();
    if (!workers.isEmpty()) {
      fault.accept(dice.pick(workers));
    }
  }

  List<Runnable> restoresOfZones() {
    return List.of(this::restoreFromBackup, this::restoreAfterAborts, this::restoreByMistake);
  }

  /** Backs a zone up now, and puts it back later. Every other time, a second zone goes with it. */
  void restoreFromBackup() {
    int ageMs = dice.spread(100, 10_000);
    for (int zones = dice.between(1, 2); zones > 0; zones--) {
      SimulatedZone zone = anyZone();
      SimulatedSite.Backup backup = zone.backUp();
      // So that it has a job to forget, and is asked for it again.
      Call create = zone.operator.create("forgotten-" + zone.operator.nextRequestId(), "eu");
      later(
          ageMs + dice.spread(1, 1000),
          () -> {
            restore(zone, backup);
            world.calls.add(create.again());
          });
    }
  }

  /**
   * Starts a zone by mistake on a backup that lacks a policy, and perhaps the Admits of moves that
   * are still open. Its peers may be cut off.
   */
  void restoreByMistake() {
    SimulatedZone zone = anyZone();
    SimulatedSite.Backup backup = zone.backUp();
    zone.operator.setPolicy(anyPolicy());
    int ageMs = dice.spread(1000, 10_000);
    if (dice.percent(60)) {
      later(ageMs - dice.spread(1, 1000), () -> moveJobsToAndFrom(zone));
    }
    later(
        ageMs,
        () -> {
          if (dice.percent(40)) {
            int cutMs = duration();
            world.zones().forEach(peer -> cut(zone.name, peer.name, cutMs));
          }
          later(dice.spread(1000, 20_000), zone.restoreByMistake(backup));
          disturbRestored(zone);
        });
  }

  private Policy.Builder anyPolicy() {
    return Policy.newBuilder().setEnter("from != 'z%d'".formatted(dice.between(1, 9)));
  }

  /** Restores a zone that has aborted moves, and whose senders may not have heard so. */
  void restoreAfterAborts() {
    SimulatedZone zone = anyZone();
    SimulatedSite.Backup backup = zone.backUp();
    Network.Tap held =
        world.network.hold(
            packet -> packet.isEnvelope() && !packet.isReclaim() && packet.to().equals(zone.name));
    Network.Tap verdicts =
        world.network.hold(packet -> packet.isVerdict() && packet.from().equals(zone.name));
    moveJobsToAndFrom(zone);
    int ageMs = dice.spread(1000, 10_000);
    later(
        ageMs / 2,
        () -> {
          for (SimulatedZone sender : world.zones()) {
            sender.view().unsettledSeals().forEach(seal -> sender.operator.abort(seal.getJob()));
          }
        });
    later(
        ageMs,
        () -> {
          restore(zone, backup);
          held.deliver();
          later(dice.spread(1, 2000), dice.percent(30) ? verdicts::deliver : verdicts::remove);
        });
  }

  private void restore(SimulatedZone zone, SimulatedSite.Backup backup) {
    switch (dice.between(0, 4)) {
      case 0 -> zone.restoreRunning(backup);
      case 1 -> zone.restoreUnnoticed(backup);
      case 2 -> later(dice.spread(200, 20_000), zone.restoreByMistake(backup));
      default -> zone.restore(backup);
    }
    disturbRestored(zone);
  }

  /** Its workers may run on, its operator may change it at once, and its callers may ask again. */
  private void disturbRestored(SimulatedZone zone) {
    if (dice.percent(50)) {
      zone.workers().forEach(SimulatedWorker::kill);
      zone.addWorker();
    }
    if (dice.percent(30)) {
      later(
          dice.spread(1, 5000),
          dice.percent(30) ? zone.operator::forceNewKeys : zone.operator::rotateKeys);
    }
    if (dice.percent(30)) {
      Policy.Builder policy = anyPolicy();
      later(dice.spread(1, 5000), () -> zone.operator.setPolicy(policy));
    }
    if (dice.percent(50)) {
      // Amid the other faults. The zone refuses it if it has not noticed, or has no new keys.
      int rotateMs = dice.spread(500, 10_000);
      later(rotateMs, zone.operator::rotateKeys);
      later(rotateMs + dice.spread(100, 2000), zone.operator::beginRecovery);
    }
    if (dice.percent(80)) {
      raceTheComparison(zone);
    }
    world.calls.reversed().stream()
        .limit(dice.spread(1, 20))
        .toList()
        .forEach(call -> world.calls.add(call.again()));
  }

  /**
   * Jobs are created in the zone and moved to and from it, while the sink's answers to it are late.
   */
  private void raceTheComparison(SimulatedZone restored) {
    Network.Tap late =
        world.network.hold(packet -> packet.showsLastSeen() && packet.to().equals(restored.name));
    later(dice.spread(200, 3000), late::deliver);
    moveJobsToAndFrom(restored);
    restored.operator.create("raced-" + restored.operator.nextRequestId(), "eu");
  }

  private void moveJobsToAndFrom(SimulatedZone zone) {
    for (SimulatedZone holder : world.zones()) {
      for (Head job : holder.view().heads()) {
        if (holder.view().holds(job.getJob()) && dice.percent(70)) {
          holder.operator.move(job.getJob(), (holder.equals(zone) ? anyZone() : zone).name);
        }
      }
    }
  }

  /** Restores a zone to before the sink fell silent, so that no branch is judged yet. */
  void restoreWhileTheSinkIsSilent(SimulatedZone zone) {
    SimulatedSite.Backup backup = zone.backUp();
    int restoreMs = dice.spread(200, 3000);
    later(restoreMs, () -> zone.restoreUnnoticed(backup));
    for (SimulatedZone each : world.zones()) {
      Network.Tap held =
          world.network.hold(packet -> packet.isAdvance() && packet.from().equals(each.name));
      later(dice.spread(100, 10_000), dice.percent(50) ? held::deliver : held::remove);
    }
  }

  private void later(int delayMs, Runnable action) {
    world.time.after(
        delayMs,
        () -> {
          if (!healed) {
            action.run();
          }
        });
  }

  private int duration() {
    return dice.spread(200, 60_000);
  }

  private SimulatedZone anyZone() {
    return dice.pick(world.zones());
  }

  private SimulatedSite<?> anySite() {
    return dice.pick(world.sites());
  }
}
