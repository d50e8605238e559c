package custody.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import custody.api.Caller;
import custody.api.CarrierInfo;
import custody.api.DrainInfo;
import custody.api.GetSinkRequest;
import custody.api.GetZoneRequest;
import custody.api.LinkInfo;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.ZoneInfo;
import custody.transport.Credentials;
import io.grpc.Status;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** One Prometheus scrape. It is made from what the API reports, so the moves' path pays nothing. */
final class Metrics {
  private static final int LEADER_SECONDS = 2;

  private final Labels site;
  private final Map<String, GaugeSnapshot.Builder> gauges = new LinkedHashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new LinkedHashMap<>();

  private Metrics(String site) {
    this.site = Labels.of("site", site);
  }

  static Response scrape(Caller caller, Backend backend, Credentials credentials)
      throws IOException, InterruptedException {
    if (caller.role() != Caller.Role.OPERATOR && caller.role() != Caller.Role.AUDITOR) {
      return Response.error(
          Status.Code.PERMISSION_DENIED,
          caller + " may not read metrics: use an auditor's certificate");
    }
    var replica = backend.replica();
    var metrics = new Metrics(replica.getSite());
    Reply state = askLeader(caller, backend, replica);
    metrics.addProcess(credentials);
    metrics.addReplica(replica, state.hasGetZone() || state.hasGetSink());
    if (state.hasGetZone()) {
      metrics.addZone(state.getGetZone());
    } else if (state.hasGetSink()) {
      metrics.addSink(state.getGetSink());
    }
    return Response.of(PrometheusTextFormatWriter.CONTENT_TYPE, metrics.text());
  }

  /** Empty unless this replica leads, and a majority still agrees. */
  private static Reply askLeader(Caller caller, Backend backend, ReplicaInfo replica)
      throws InterruptedException {
    var request =
        Shards.isSink(replica.getSite())
            ? Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance())
            : Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance());
    try {
      return backend.call(caller, request.build()).get(LEADER_SECONDS, SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return Reply.getDefaultInstance();
    }
  }

  private void addProcess(Credentials credentials) {
    var heap = Runtime.getRuntime();
    gauge(
        "heap_used_bytes",
        "Java heap in use, garbage included.",
        heap.totalMemory() - heap.freeMemory());
    gauge("heap_max_bytes", "The most that the Java heap may take.", heap.maxMemory());
    gauge(
        "certificate_expiry_timestamp_seconds",
        "When this replica's TLS certificate expires.",
        credentials.expiry().getEpochSecond());
  }

  private void addReplica(ReplicaInfo replica, boolean serving) {
    gauge("replica_leading", "1 if this replica leads and answers calls.", bit(serving));
    gauge(
        "replica_waiting",
        "1 until this replica may vote after a start.",
        bit(replica.getRole() == ReplicaInfo.Role.WAITING));
    gauge("replica_term", "The Raft term.", replica.getTerm());
    gauge("replica_applied_index", "The last log entry applied.", replica.getAppliedIndex());
    counter("signatures", "Checkpoints signed by this process.", replica.getSignatures());
    gauge("udp_buffer_bytes", "What the kernel granted of 4 MiB.", replica.getUdpBufferBytes());
    replica.getCarriersList().forEach(this::addCarrier);
  }

  private void addCarrier(CarrierInfo carrier) {
    String[] peer = {"peer", carrier.getSite()};
    boolean isQuic = carrier.getWhyGrpc().isEmpty();
    gauge("link_over_quic", "1 if QUIC carries the link, and 0 if gRPC does.", bit(isQuic), peer);
    if (isQuic) {
      gauge("link_loss_ratio", "The share of packets lost.", carrier.getLoss(), peer);
      gauge(
          "link_pace_bits_per_second",
          "How fast it may send.",
          carrier.getMbitPerSecond() * 1e6,
          peer);
    }
  }

  private void addZone(ZoneInfo zone) {
    gauge("jobs_held", "Jobs that the zone holds.", zone.getHeld());
    gauge("jobs_running", "Jobs that a worker runs.", zone.getRunning());
    gauge(
        "jobs_without_worker", "Jobs of a kind that no live worker has.", zone.getWithoutWorker());
    gauge("jobs_failed", "Jobs that threw, hung or were not deterministic.", zone.getFailed());
    gauge("jobs_disputed", "Jobs of which the sink holds another branch.", zone.getDisputed());
    gauge(
        "jobs_out_of_place",
        "Jobs that the stay rule forbids, and that have yet to leave.",
        zone.getOutOfPlace());
    gauge(
        "jobs_stranded",
        "Jobs that a write-off has stopped, whose state the zone keeps.",
        zone.getStranded());
    gauge(
        "jobs_unconfirmed",
        "Jobs with records that the sink has yet to confirm.",
        zone.getUnconfirmed());
    gauge("transfers_unsettled", "Jobs sealed, with no verdict yet.", zone.getUnsettled());
    gauge(
        "oldest_unsettled_seconds",
        "The age of the oldest such seal.",
        zone.getOldestUnsettledMs() / 1e3);
    gauge(
        "handoff_p50_seconds",
        "Median handoff of the last thousand moves.",
        zone.getHandoffP50Ms() / 1e3);
    gauge(
        "handoff_p99_seconds",
        "p99 handoff of the last thousand moves.",
        zone.getHandoffP99Ms() / 1e3);
    gauge("zone_closed", "1 if the zone takes no arrivals.", bit(zone.getClosed()));
    gauge(
        "sink_reachable", "1 if the zone reaches the sink directly.", bit(zone.getSinkReachable()));
    gauge("workers", "Workers attached.", zone.getWorkersCount());
    gauge("alarms", "Peers' checkpoints that contradict earlier ones.", zone.getAlarmsCount());
    gauge("policy_version", "The version of the policy in force.", zone.getPolicy().getVersion());
    counter("records", "Leaves of the zone's Merkle tree.", zone.getTreeSize());
    var running =
        zone.getDrainsList().stream()
            .filter(it -> it.getState() == DrainInfo.State.RUNNING)
            .toList();
    gauge("drains_running", "Drains under way.", running.size());
    gauge(
        "drain_remaining_jobs",
        "Jobs that those drains have yet to move.",
        running.stream().mapToLong(it -> it.getTotal() - it.getMoved()).sum());
    zone.getLinksList().forEach(this::addLink);
  }

  private void addLink(LinkInfo link) {
    String[] peer = {"peer", link.getZone()};
    gauge(
        "link_silent",
        "1 if the peer does not answer, and is not written off.",
        bit(link.getSilent() && !link.getWrittenOff()),
        peer);
    gauge(
        "link_round_trip_seconds",
        "The round trip to the peer.",
        link.getRoundTripMs() / 1e3,
        peer);
    gauge("link_unsettled", "Unsettled transfers to the peer.", link.getUnsettled(), peer);
    counter("moves_admitted", "Transfers that the peer admitted.", link.getAdmitted(), peer);
    counter("moves_returned", "Transfers that the peer aborted.", link.getReturned(), peer);
  }

  private void addSink(SinkInfo sink) {
    gauge("sink_jobs", "Job ids that the sink knows.", sink.getJobs());
    counter("sink_payments", "Steps paid.", sink.getPayments());
    counter("sink_stale_rejected", "Writes rejected for a stale epoch.", sink.getStaleRejected());
    counter("sink_forks_refused", "Records refused as a second branch.", sink.getForksRefused());
    gauge(
        "sink_halted",
        "1 if the sink has lost decisions, and so halted.",
        bit(!sink.getHalted().isEmpty()));
    gauge(
        "sink_strangers",
        "Callers refused for a mark that this sink never gave.",
        sink.getStrangersCount());
    if (sink.hasDatabase()) {
      gauge(
          "sink_database_lag_payments",
          "Steps paid that the database is not known to have.",
          Math.max(0, sink.getPayments() - sink.getDatabase().getSequence()));
      gauge(
          "sink_database_failing",
          "1 if the database cannot be fed.",
          bit(!sink.getDatabase().getProblem().isEmpty()));
    }
  }

  private void gauge(String name, String help, Number value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name("custody_" + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(site.merge(Labels.of(labels)))
                .build());
  }

  private void counter(String name, String help, Number value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name("custody_" + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(site.merge(Labels.of(labels)))
                .build());
  }

  private String text() throws IOException {
    List<MetricSnapshot> all = new ArrayList<>();
    gauges.values().forEach(gauge -> all.add(gauge.build()));
    counters.values().forEach(counter -> all.add(counter.build()));
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    return text.toString(UTF_8);
  }

  private static int bit(boolean set) {
    return set ? 1 : 0;
  }
}
