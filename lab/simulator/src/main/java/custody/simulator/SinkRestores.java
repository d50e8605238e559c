package custody.simulator;

import static java.util.Objects.requireNonNull;

import custody.api.Caller;
import custody.api.ExcuseZonesRequest;
import custody.api.Request;
import custody.api.WriteOffRequest;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.log.HistoryRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * R14 in a seeded run: backs up a shard, restores it while zones are silent and workers die, and
 * later puts its true data back. The restored shard must pay no step again, and the true data must
 * not halt.
 *
 * <p>The gate promises that only if someone whom it awaits without a time limit has a mark that the
 * backup lacks. Where nobody has, the shard starts cold on its true data instead.
 */
final class SinkRestores {
  private final World world;
  private final Dice dice;
  private final SimulatedSink sink;
  private final int shard;

  /** Whether no zone is restored or lost in this run, so that a zone's mark cannot be lost. */
  private final boolean zonesKeepTheirData;

  private final List<Network.Tap> silences = new ArrayList<>();
  private SimulatedSite.@Nullable Backup trueData;
  private boolean stopped;

  SinkRestores(World world, boolean zonesKeepTheirData) {
    this.world = world;
    this.dice = world.dice;
    this.shard = dice.between(0, world.sinks.size() - 1);
    this.sink = world.sinks.get(shard);
    this.zonesKeepTheirData = zonesKeepTheirData;
  }

  /** A zone that is silent from before the backup knows of nothing that the restore loses. */
  void begin() {
    Set<String> unaware =
        world.zones().stream()
            .skip(1)
            .filter(_ -> dice.percent(70))
            .map(zone -> zone.name)
            .collect(Collectors.toSet());
    silence(unaware);
    later(dice.spread(100, 2000), () -> backUp(unaware));
  }

  private void backUp(Set<String> unaware) {
    SimulatedSite.Backup backup = sink.backUp();
    if (dice.percent(30)) {
      // As 0.3.0 left it, with no note of its processes.
      backup.rows().remove(Key.of('w'));
    }
    String job = newJobOfShard();
    world.zones().getFirst().operator.create(job, "eu", 500, PayingJob.FOR_EVER);
    later(dice.spread(500, 8000), () -> restore(backup, unaware, job));
  }

  private String newJobOfShard() {
    int number = 0;
    while (world.shards.indexOf("after-backup-" + number) != shard) {
      number++;
    }
    return "after-backup-" + number;
  }

  private void restore(SimulatedSite.Backup backup, Set<String> unaware, String job) {
    if (sink.leader() != null) {
      sink.depose().loop().kill();
    }
    long position = positionOf(backup);
    List<String> aware =
        world.zones().stream()
            .filter(zone -> zonesKeepTheirData && zone.view().newestMark(shard) > position)
            .map(zone -> zone.name)
            .toList();
    SimulatedDatabase database = sink.database();
    SimulatedOffsite log = sink.offsite;
    boolean isExposed =
        (database != null && database.mark().getPosition() > position)
            || (log == null ? !aware.isEmpty() : log.lastFile().getMark().getPosition() > position);
    SimulatedSite.Backup present = sink.backUp();
    trueData = isExposed ? present : null;
    sink.restore(isExposed ? backup : present, /* isTrueData= */ !isExposed);
    world.trace.reachIf(isExposed && log == null, Rarity.SINK_RESTORED);
    world.trace.reachIf(isExposed && log != null, Rarity.SINK_RESTORED_BEHIND_ITS_LOG);

    endSilences();
    silence(
        world.zones().stream()
            .map(zone -> zone.name)
            .filter(zone -> dice.percent(unaware.contains(zone) ? 10 : 80))
            .collect(Collectors.toSet()));
    addMishaps();
    for (SimulatedZone zone : world.zones()) {
      later(dice.spread(100, 5000), () -> actOn(zone, aware.contains(zone.name), job));
    }
    int silentMs = dice.spread(2000, 30_000);
    later(silentMs, this::endSilences);
    later(dice.between(silentMs / 2, silentMs + 10_000), this::putTrueDataBack);
  }

  private static long positionOf(SimulatedSite.Backup backup) {
    var rows = new MemoryStore();
    rows.rows().putAll(backup.rows());
    return requireNonNull(rows.get(Key.of('e'), HistoryRow.parser())).getPosition();
  }

  private void addMishaps() {
    if (dice.percent(50)) {
      requireNonNull(sink.leader()).stopFollower();
    }
    for (SimulatedZone zone : world.zones()) {
      if (dice.percent(40)) {
        zone.workers().forEach(SimulatedWorker::kill);
        later(dice.spread(100, 5000), zone::addWorker);
      }
    }
    SimulatedOffsite log = sink.offsite;
    if (log != null && dice.percent(50)) {
      log.fail(100);
      later(dice.spread(1000, 20_000), log::heal);
    }
    SimulatedDatabase database = sink.database();
    if (database != null && dice.percent(50)) {
      database.setDown(true);
      later(dice.spread(1000, 20_000), () -> database.setDown(false));
    }
  }

  /** What an operator may try meanwhile. Only excusing a zone that knows better is unsafe. */
  private void actOn(SimulatedZone zone, boolean isAware, String job) {
    zone.operator.create(job, "eu", 500, PayingJob.FOR_EVER);
    if (dice.percent(90)) {
      var dryRun = WriteOffRequest.newBuilder().setZone(zone.name).setDryRun(true);
      askOnce(Request.newBuilder().setWriteOff(dryRun));
    }
    if (!isAware && dice.percent(50)) {
      askOnce(
          Request.newBuilder().setExcuseZones(ExcuseZonesRequest.newBuilder().addZones(zone.name)));
    }
  }

  private void askOnce(Request.Builder request) {
    sink.call(
        Call.CLIENT,
        new Caller(sink.name, Caller.Role.OPERATOR, "admin"),
        request.build(),
        reply ->
            world.trace.reachIf(reply.getExcuseZones().getExcusedCount() > 0, Rarity.ZONE_EXCUSED));
  }

  private void putTrueDataBack() {
    if (trueData != null) {
      world.trace.reachIf(sink.hasHalted(), Rarity.RESTORED_SINK_HALTED);
      sink.restore(trueData, /* isTrueData= */ true);
      trueData = null;
    }
  }

  /** The zones reach only each other, and their workers reach no shard. */
  private void silence(Set<String> zones) {
    silences.add(
        world.network.hold(packet ->
            !packet.from().equals(Call.CLIENT)
                && !packet.to().equals(Call.CLIENT)
                && zones.contains(packet.from()) != zones.contains(packet.to())));
  }

  private void endSilences() {
    silences.forEach(Network.Tap::remove);
    silences.clear();
  }

  void stop() {
    stopped = true;
    putTrueDataBack();
  }

  private void later(int delayMs, Runnable action) {
    world.time.after(
        delayMs,
        () -> {
          if (!stopped) {
            action.run();
          }
        });
  }
}
