package custody.drill.check;

import com.google.common.base.Ascii;
import custody.api.DrainInfo;
import custody.api.SinkInfo;
import custody.drill.record.Audit;
import custody.drill.record.Begun;
import custody.drill.record.Call;
import custody.drill.record.Ended;
import custody.drill.record.Event;
import custody.drill.record.Outage;
import custody.drill.record.Relayed;
import custody.drill.record.Usage;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The events that are not about one job. It is filled by one thread, and then only read. */
final class Timeline {
  /** The newest that the drill heard of a drain, or the first in which it had ended. */
  record DrainNews(DrainInfo drain, long dueUs, long heardUs) {
    boolean ended() {
      return drain.getState() == DrainInfo.State.FINISHED
          || drain.getState() == DrainInfo.State.CANCELLED;
    }

    /** Adds up two of an undo's drains, which has ended once they all have. */
    DrainNews plus(DrainNews other) {
      DrainInfo sum =
          (ended() ? other.drain : drain)
              .toBuilder()
                  .setMoved(drain.getMoved() + other.drain.getMoved())
                  .setLeft(drain.getLeft() + other.drain.getLeft())
                  .build();
      return new DrainNews(sum, dueUs, Math.max(heardUs, other.heardUs));
    }
  }

  final Scenario scenario;
  final Links links;
  final List<Outage> outages = new ArrayList<>();
  final List<Audit> audits = new ArrayList<>();
  final List<String> problems = new ArrayList<>();
  final Map<Integer, DrainNews> drainsByLine = new HashMap<>();
  final Map<Integer, Long> wireBytesByLine = new HashMap<>();
  final Map<Integer, Map<String, Long>> limitsByLine = new HashMap<>();
  Begun begun = Begun.getDefaultInstance();
  @Nullable Ended ended;
  @Nullable Usage usage;
  @Nullable Relayed relayed;
  long peakUnsettled;

  private final List<String> shardNames;

  /** An undo is a drain of each zone that has jobs to send back. */
  private final Map<Integer, Map<String, DrainNews>> partsByLine = new HashMap<>();

  /** What each shard said of itself, by the time when it was asked. */
  private final Map<String, NavigableMap<Long, SinkInfo>> counts = new HashMap<>();

  Timeline(Scenario scenario) {
    this.scenario = scenario;
    this.links = new Links(scenario);
    this.shardNames = scenario.shards().sites();
  }

  void add(Event event) {
    switch (event.getEventCase()) {
      case BEGUN -> begun = event.getBegun();
      case CALL -> add(event.getCall());
      case OUTAGE -> {
        outages.add(event.getOutage());
        outages.sort(Comparator.comparingLong(Outage::getBeginUs));
      }
      case CENSUS -> {
        long sum = event.getCensus().getUnsettledMap().values().stream().reduce(0L, Long::sum);
        peakUnsettled = Math.max(peakUnsettled, sum);
      }
      case AUDIT -> audits.add(event.getAudit());
      case USAGE -> usage = event.getUsage();
      case SENT -> wireBytesByLine.put(event.getSent().getLine(), event.getSent().getWireBytes());
      case RELAYED -> relayed = event.getRelayed();
      case PROBLEM -> problems.add(event.getProblem());
      case ENDED -> ended = event.getEnded();
      case FORMAT, EVENT_NOT_SET -> {}
    }
  }

  private void add(Call call) {
    if (call.getReply().hasGetSink()) {
      counts
          .computeIfAbsent(call.getSite(), _ -> new TreeMap<>())
          .put(call.getSentUs(), call.getReply().getGetSink());
    } else if (call.getReply().hasWatchDrain()) {
      var news =
          new DrainNews(
              call.getReply().getWatchDrain().getDrain(), call.getDueUs(), call.getHeardUs());
      Map<String, DrainNews> parts =
          partsByLine.computeIfAbsent(call.getLine(), _ -> new TreeMap<>());
      String part = call.getSite() + " " + call.getRequest().getWatchDrain().getId();
      parts.merge(part, news, (older, newer) -> older.ended() ? older : newer);
      drainsByLine.put(
          call.getLine(), parts.values().stream().reduce(DrainNews::plus).orElseThrow());
    } else if (call.getReply().getGetDrain().getDrain().hasProgress()) {
      String limit = call.getReply().getGetDrain().getDrain().getProgress().getLimit().name();
      limitsByLine
          .computeIfAbsent(call.getLine(), _ -> new TreeMap<>())
          .merge(Ascii.toLowerCase(limit), 1L, Long::sum);
    }
  }

  /** Where the warm-up ends. */
  long measuredFromUs() {
    return begun.getTimeUs() + scenario.cluster().warmupMs() * 1000;
  }

  boolean sharedClock() {
    return ended != null && ended.getSharedClock();
  }

  String shardOf(String job) {
    return shardNames.get(scenario.shards().indexOf(job));
  }

  /** The most payments that the shard can have accepted by then. It takes no clock but ours. */
  long mostPaymentsBy(String shard, long timeUs) {
    Map.Entry<Long, SinkInfo> later = countsOf(shard).ceilingEntry(timeUs);
    return later == null ? Long.MAX_VALUE : later.getValue().getPayments();
  }

  /** When the drill last asked the shard for its count, which was before it copied the ledger. */
  long lastCountUs(String shard) {
    return countsOf(shard).isEmpty() ? 0 : countsOf(shard).lastKey();
  }

  long mostPaymentsCounted(String shard) {
    return countsOf(shard).values().stream().mapToLong(SinkInfo::getPayments).max().orElse(0);
  }

  private NavigableMap<Long, SinkInfo> countsOf(String shard) {
    return counts.getOrDefault(shard, Collections.emptyNavigableMap());
  }

  /** The writes that the sink called stale between the drill's first and last look. */
  long staleRejected() {
    return counts.values().stream()
        .mapToLong(it ->
            it.lastEntry().getValue().getStaleRejected()
                - it.firstEntry().getValue().getStaleRejected())
        .sum();
  }

  /** The sites that an outage of this line struck. */
  static List<String> sitesOf(Outage outage, Op.Harm harm) {
    return outage.getSite().isEmpty() ? harm.sites() : List.of(outage.getSite());
  }
}
