package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import custody.api.Federation;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Format;
import custody.core.Setting;
import custody.core.sink.Shard;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A federation, its network and the checks on it. Scripts and seeded runs both act on one. */
final class World {
  static final long START_OF_TIME_MS = 1_800_000_000_000L;

  final Timeline time = new Timeline();
  final SharedCore core = new SharedCore(time);
  final List<Call> calls = new ArrayList<>();
  final Dice dice;
  final Trace trace;
  final Network network;
  final Lineages lineages;
  final Timetable timetable = new Timetable(time);
  final Books books;
  final Runners runners;
  final Answers answers;
  final RestoredZones restoredZones = new RestoredZones(this);
  final StatesSentAhead ahead = new StatesSentAhead(this);
  final StandbyCopies copies = new StandbyCopies(this);
  final DataLosses dataLosses = new DataLosses();
  final WriteOffs writeOffs;
  final Shards shards;
  final List<SimulatedSink> sinks;
  final int tickMs;
  final Map<Setting, Integer> settings = new EnumMap<>(Setting.class);

  /** By zone, the sites that its federation file lacks. */
  final SetMultimap<String, String> strangers = HashMultimap.create();

  /** By site, the format that it starts with, if an earlier release founded it. */
  final Map<String, Format> startingFormats = new TreeMap<>();

  /**
   * Set by a script, so that zones can build on heads which an older copy of the log would lack.
   */
  boolean zonesReadUnshippedHeads;

  /** Set by a script, so that a recovery can leave a gap before a Seal, as one of 0.5.0's can. */
  boolean sealsTravelAlone;

  /** How long a client waits for each copy of a change that it sends. */
  long timeoutOfCopiesMs = Long.MAX_VALUE;

  private final Map<String, SimulatedZone> zones = new TreeMap<>();

  /** See {@link LateWork}. */
  boolean runsSpareWorkLate;

  /** The zones are z1, z2 and so on. */
  World(long seed, int zoneCount, Shards shards, int tickMs, @Nullable Consumer<String> printer) {
    this.tickMs = tickMs;
    dice = new Dice(seed);
    trace = new Trace(time, printer);
    network = new Network(time, dice, trace);
    lineages = new Lineages(time, trace);
    books = new Books(lineages, timetable);
    runners = new Runners(lineages, books, trace);
    answers = new Answers(lineages, books);
    writeOffs = new WriteOffs(this, dice);
    this.shards = shards;
    sinks =
        shards.sites().stream().map(site -> new SimulatedSink(this, Shard.named(site))).toList();
    for (int i = 1; i <= zoneCount; i++) {
      zones.put("z" + i, new SimulatedZone(this, "z" + i));
    }
  }

  /** Elects each site's first leader, starts the workers, and lets them all meet. */
  void start(int workersPerZone) {
    for (SimulatedSite<?> site : sites()) {
      Consumer<Committed> follower = site.restart(Map.of());
      Format format = startingFormats.get(site.name);
      if (format != null) {
        site.commit(format.entry(START_OF_TIME_MS), follower);
      }
      site.elect();
    }
    for (SimulatedZone zone : zones()) {
      for (int i = 0; i < workersPerZone; i++) {
        zone.addWorker();
      }
    }
    time.runFor(1500);
  }

  Federation federation() {
    var sites = new ArrayList<Site>();
    zones().forEach(zone -> sites.add(zone.keys.site()));
    sinks.forEach(sink -> sites.add(Site.newBuilder().setName(sink.name).setVersion(1).build()));
    return Shards.federationOf(sites);
  }

  Federation federationKnownTo(String zone) {
    return Shards.federationOf(
        Shards.sitesIn(federation()).stream()
            .filter(site -> !strangers.containsEntry(zone, site.getName()))
            .toList());
  }

  boolean hasZone(String name) {
    return zones.containsKey(name);
  }

  SimulatedZone zone(String name) {
    return requireNonNull(zones.get(name));
  }

  List<SimulatedZone> zones() {
    return List.copyOf(zones.values());
  }

  /** Without those that a shard has declared lost. */
  List<SimulatedZone> remainingZones() {
    return zones.values().stream().filter(zone -> !writeOffs.isLost(zone.name)).toList();
  }

  List<SimulatedSite<?>> sites() {
    var sites = new ArrayList<SimulatedSite<?>>(zones.values());
    sites.addAll(sinks);
    return sites;
  }

  /** A site may now do anything, as one that lies does. */
  void expectForks() {
    lineages.expectForks();
    expectRestoredZone();
  }

  void expectRestoredZone() {
    lineages.expectRestoredZone();
    if (!zones().stream().allMatch(zone -> zone.view().usesFormat4())) {
      answers.excuseFalseBranches();
    }
  }

  /** Ends every fault. */
  void heal() {
    network.heal();
    sites().forEach(SimulatedSite::heal);
  }

  /** Heals, and checks all that must be so soon afterwards. */
  void settle() {
    heal();
    LiveCalls.keepResuming(this);
    writeOffs.finish();
    new Settling(this).check();
    restoredZones.settle();
    writeOffs.checkLists();
  }
}
