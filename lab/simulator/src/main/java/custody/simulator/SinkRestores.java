package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.ExcuseZonesRequest;
import custody.api.Marks;
import custody.api.Request;
import custody.api.WriteOffRequest;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.log.HistoryRow;
import custody.core.log.OffsiteRow;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import java.util.ArrayList;
import java.util.HashMap;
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
 * backup lacks, or if it must wait for its operator. Otherwise the shard starts cold on its true
 * data instead. Some backups are of empty disks. Some are put on only two replicas, for which the
 * operator vouches, and the third then rejoins them with no restart.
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
    SimulatedSite.Backup backup =
        dice.percent(15) ? new SimulatedSite.Backup(new HashMap<>(), List.of(), 0) : sink.backUp();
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
    if (!world.dataLosses.beginRestore()) {
      endSilences();
      later(1000, () -> restore(backup, unaware, job));
      return;
    }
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
    // With no setting it must serve nothing, so it is safe even if every zone is excused.
    boolean lacksSetting =
        log == null && formatOf(backup).has(Feature.REQUIRED_LOG) && dice.percent(25);
    ByteString ownLog = logOf(backup);
    boolean hasOtherLog = log != null && !ownLog.isEmpty() && !ownLog.equals(log.logId());
    boolean isExposed =
        lacksSetting
            || hasOtherLog
            || (database != null && database.mark().getPosition() > position)
            || ((log == null || !log.lastFile().hasEnd())
                ? !aware.isEmpty()
                : log.lastFile().getMark().getPosition() > position);
    SimulatedSite.Backup present = sink.backUp();
    trueData = isExposed ? present : null;
    sink.waivesOffsiteLog = !lacksSetting;
    if (dice.percent(30)) {
      sink.survivor = dice.pick(sink.machines);
      world.trace.reachIf(isExposed, Rarity.SINK_VOUCHED_FOR);
    }
    sink.restore(isExposed ? backup : present, /* isTrueData= */ !isExposed);
    world.trace.reachIf(isExposed && log == null, Rarity.SINK_RESTORED);
    world.trace.reachIf(isExposed && log != null, Rarity.SINK_RESTORED_BEHIND_ITS_LOG);
    world.trace.reachIf(hasOtherLog, Rarity.SINK_RESTORED_BESIDE_ANOTHER_LOG);
    world.trace.reachIf(lacksSetting, Rarity.SINK_RESTORED_WITH_NO_SETTING);
    world.trace.reachIf(isExposed && backup.rows().isEmpty(), Rarity.SINK_WIPED);

    endSilences();
    silence(
        world.zones().stream()
            .map(zone -> zone.name)
            .filter(zone -> dice.percent(unaware.contains(zone) ? 10 : 80))
            .collect(Collectors.toSet()));
    addMishaps();
    for (SimulatedZone zone : world.zones()) {
      boolean isNeeded = aware.contains(zone.name) && !lacksSetting && !hasOtherLog;
      later(dice.spread(100, 5000), () -> actOn(zone, isNeeded, job));
    }
    int silentMs = dice.spread(2000, 30_000);
    later(silentMs, this::endSilences);
    later(
        dice.between(silentMs / 2, silentMs + 10_000),
        () -> {
          putTrueDataBack();
          world.dataLosses.endRestore();
        });
  }

  private static MemoryStore rowsOf(SimulatedSite.Backup backup) {
    var rows = new MemoryStore();
    rows.rows().putAll(backup.rows());
    return rows;
  }

  private static long positionOf(SimulatedSite.Backup backup) {
    HistoryRow end = rowsOf(backup).get(Key.of('e'), HistoryRow.parser());
    return end == null ? 0 : Marks.position(end.getRecoveries(), end.getPosition());
  }

  private static ByteString logOf(SimulatedSite.Backup backup) {
    OffsiteRow row = rowsOf(backup).get(Key.of('t'), OffsiteRow.parser());
    return row == null ? ByteString.EMPTY : row.getLogId();
  }

  private static Format formatOf(SimulatedSite.Backup backup) {
    return new SinkState(Shard.WHOLE, new Ledger(rowsOf(backup))).format();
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
  private void actOn(SimulatedZone zone, boolean isNeeded, String job) {
    zone.operator.create(job, "eu", 500, PayingJob.FOR_EVER);
    if (dice.percent(90)) {
      var dryRun = WriteOffRequest.newBuilder().setZone(zone.name).setDryRun(true);
      askOnce(Request.newBuilder().setWriteOff(dryRun));
    }
    if (!isNeeded && dice.percent(80)) {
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
      sink.waivesOffsiteLog = true;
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
