package custody.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ascii;
import custody.api.Absence;
import custody.api.Caller;
import custody.api.CarrierInfo;
import custody.api.DeliveryInfo;
import custody.api.DrainInfo;
import custody.api.LinkInfo;
import custody.api.OffsiteInfo;
import custody.api.Protection;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.StandbyInfo;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import custody.server.health.Health;
import custody.server.health.Problem;
import custody.server.health.SiteReport;
import custody.transport.Credentials;
import custody.transport.Denials;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** One Prometheus scrape. It is made from what the API reports, so the moves' path pays nothing. */
final class Metrics {
  private static final int LEADER_SECONDS = 2;

  private final Exposition out;

  private Metrics(String site) {
    this.out = new Exposition(site);
  }

  static Response scrape(Caller caller, Backend backend, Credentials credentials, KindCensus census)
      throws IOException, InterruptedException {
    if (caller.role() != Caller.Role.OPERATOR && caller.role() != Caller.Role.AUDITOR) {
      Denials.log(caller + " may not read metrics");
      return Response.error(
          Status.Code.PERMISSION_DENIED,
          caller + " may not read metrics: use an auditor's certificate");
    }
    ReplicaInfo replica = backend.replicaInFull();
    Site site = backend.site();
    Reply state = askLeader(caller, backend, site);
    boolean leading = state.hasGetZone() || state.hasGetSink();
    var metrics = new Metrics(site.getName());
    metrics.addProcess(credentials);
    metrics.addReplica(replica, leading);
    if (leading) {
      metrics.addHealth(SiteReport.of(site, backend.survey(replica), state));
      replica.getSiteVersionsMap().forEach(metrics::addDescription);
    }
    if (state.hasGetZone()) {
      metrics.addZone(state.getGetZone());
    } else if (state.hasGetSink()) {
      metrics.addSink(state.getGetSink());
      Optional.ofNullable(census.latest(caller)).ifPresent(metrics::addKinds);
    }
    return metrics.out.response();
  }

  /** Empty unless this replica leads, and a majority still agrees. */
  private static Reply askLeader(Caller caller, Backend backend, Site site)
      throws InterruptedException {
    try {
      return backend.call(caller, SiteReport.question(site)).get(LEADER_SECONDS, SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return Reply.getDefaultInstance();
    }
  }

  private void addHealth(SiteReport site) {
    List<Problem> problems = new Health(List.of(site)).of(site);
    for (Problem.Kind kind : Problem.Kind.values()) {
      out.gauge(
          "problem",
          "How many problems of this kind `custody status` lists.",
          problems.stream().filter(it -> it.kind() == kind).count(),
          "problem",
          Ascii.toLowerCase(kind.name()),
          "level",
          Ascii.toLowerCase(kind.severity().name()));
    }
  }

  /** No site can tell that another knows more, so the alert compares these. */
  private void addDescription(String site, long version) {
    out.gauge(
        "description_version", "Of a site's description, as known here.", version, "of", site);
  }

  private void addProcess(Credentials credentials) {
    var heap = Runtime.getRuntime();
    out.gauge(
        "heap_used_bytes",
        "Java heap in use, garbage included.",
        heap.totalMemory() - heap.freeMemory());
    out.gauge("heap_max_bytes", "The most that the Java heap may take.", heap.maxMemory());
    out.gauge(
        "certificate_expiry_timestamp_seconds",
        "When this replica's TLS certificate expires.",
        credentials.expiry().getEpochSecond());
  }

  private void addReplica(ReplicaInfo replica, boolean serving) {
    out.flag("replica_leading", "1 if this replica leads and answers calls.", serving);
    out.flag("replica_warm", "1 once it has compiled the code of moves.", !replica.getWarming());
    out.flag(
        "replica_waiting",
        "1 until this replica may vote after a start.",
        replica.getRole() == ReplicaInfo.Role.WAITING);
    out.gauge("replica_term", "The Raft term.", replica.getTerm());
    out.gauge("replica_applied_index", "The last log entry applied.", replica.getAppliedIndex());
    out.gauge("data_bytes", "What its data directory holds.", replica.getDataBytes());
    out.gauge("disk_free_bytes", "What is free on that disk.", replica.getDiskFreeBytes());
    out.gauge("replicas_suspended", "Members that its log suspends.", replica.getSuspendedCount());
    out.counter("signatures", "Checkpoints signed by this process.", replica.getSignatures());
    out.gauge("udp_buffer_bytes", "What the kernel granted of 4 MiB.", replica.getUdpBufferBytes());
    replica.getCarriersList().forEach(this::addCarrier);
  }

  private void addCarrier(CarrierInfo carrier) {
    String[] peer = {"peer", carrier.getSite()};
    boolean isQuic = carrier.getWhyGrpc().isEmpty();
    out.flag("link_over_quic", "1 if QUIC carries the link, and 0 if gRPC does.", isQuic, peer);
    if (isQuic) {
      out.gauge("link_loss_ratio", "The share of packets lost.", carrier.getLoss(), peer);
      out.gauge(
          "link_pace_bits_per_second",
          "How fast it may send.",
          carrier.getMbitPerSecond() * 1e6,
          peer);
    }
  }

  private void addZone(ZoneInfo zone) {
    out.gauge("jobs_held", "Jobs that the zone holds.", zone.getHeld());
    out.gauge(
        "jobs_running", "Jobs that a worker has started, paused ones included.", zone.getRunning());
    out.gauge(
        "jobs_without_worker",
        "Jobs that no live worker has the kind or room for.",
        zone.getWithoutWorker());
    out.gauge("jobs_failed", "Jobs that threw, hung or were not deterministic.", zone.getFailed());
    out.gauge("jobs_disputed", "Jobs of which the sink holds another branch.", zone.getDisputed());
    out.gauge(
        "jobs_out_of_place",
        "Jobs that the stay rule forbids, and that have yet to leave.",
        zone.getOutOfPlace());
    out.gauge(
        "jobs_stranded",
        "Jobs that a write-off has stopped, whose state the zone keeps.",
        zone.getStranded());
    out.gauge(
        "jobs_unconfirmed",
        "Jobs with records that the sink has yet to confirm.",
        zone.getUnconfirmed());
    out.gauge("transfers_unsettled", "Jobs sealed, with no verdict yet.", zone.getUnsettled());
    out.gauge(
        "oldest_unsettled_seconds",
        "The age of the oldest such seal.",
        zone.getOldestUnsettledMs() / 1e3);
    if (zone.getHandoffP99Ms() > 0) {
      out.gauge(
          "handoff_p50_seconds", "Median handoff of recent moves.", zone.getHandoffP50Ms() / 1e3);
      out.gauge(
          "handoff_p99_seconds", "p99 handoff of recent moves.", zone.getHandoffP99Ms() / 1e3);
    }
    out.flag("zone_closed", "1 if the zone takes no arrivals.", zone.getClosed());
    out.flag("sink_reachable", "1 if the zone reaches the sink directly.", zone.getSinkReachable());
    out.gauge("workers", "Workers attached.", zone.getWorkersCount());
    out.gauge(
        "alarms",
        "Peers' checkpoints that contradict earlier ones.",
        Health.openAlarms(zone).size());
    out.gauge(
        "policy_version", "The version of the policy in force.", zone.getPolicy().getVersion());
    out.counter("records", "Leaves of the zone's Merkle tree.", zone.getTreeSize());
    var running =
        zone.getDrainsList().stream()
            .filter(it -> it.getState() == DrainInfo.State.RUNNING)
            .toList();
    out.gauge("drains_running", "Drains under way.", running.size());
    out.gauge(
        "drain_remaining_jobs",
        "Jobs that those drains have yet to move.",
        running.stream().mapToLong(it -> it.getTotal() - it.getMoved()).sum());
    addWorkersByKind(zone);
    zone.getLinksList().forEach(this::addLink);
    if (zone.hasProtection()) {
      addProtection(zone.getProtection());
    }
    zone.getStoredCopiesMap()
        .forEach((holder, copies) ->
            out.gauge(
                "copies_stored",
                "Copies stored here, by the zone that sent or kept them.",
                copies,
                "of",
                holder));
  }

  /** A kind that the zone accepts is listed even with no worker, so that an alert can see the 0. */
  private void addWorkersByKind(ZoneInfo zone) {
    List<WorkerInfo> workers = zone.getWorkersList();
    var kinds = new TreeSet<String>();
    zone.getCodeList().forEach(code -> kinds.add(code.getKind()));
    workers.forEach(it -> {
      kinds.addAll(it.getKindsList());
      kinds.addAll(it.getRefusedKindsList());
    });
    for (String kind : kinds) {
      List<WorkerInfo> able =
          workers.stream().filter(it -> it.getKindsList().contains(kind)).toList();
      String[] label = {"kind", kind};
      out.gauge("kind_workers", "Workers that have the kind's accepted code.", able.size(), label);
      out.gauge(
          "kind_free_bytes",
          "The room that those workers have left.",
          able.stream().mapToLong(it -> Math.max(0, it.getRoomBytes() - it.getUsedBytes())).sum(),
          label);
      out.gauge(
          "kind_jobs_failed",
          "Jobs of the kind that have failed on a worker.",
          workers.stream().mapToLong(it -> it.getFailedJobsOrDefault(kind, 0)).sum(),
          label);
    }
  }

  private void addKinds(KindCensus.Result counted) {
    out.gauge(
        "sink_kinds_age_seconds",
        "How long ago the count by kind began.",
        counted.sinceBegun().elapsed().toMillis() / 1e3);
    counted
        .kinds()
        .forEach((kind, count) -> {
          String[] label = {"kind", kind};
          out.gauge("sink_kind_jobs", "Jobs that have not ended.", count.getJobs(), label);
          out.gauge("sink_kind_jobs_paused", "Jobs that are paused.", count.getPaused(), label);
          out.gauge(
              "sink_kind_inbox_instructions",
              "Instructions that no step has consumed.",
              count.getInstructions(),
              label);
          out.gauge(
              "sink_kind_fullest_inbox_instructions",
              "The most that one job has waiting.",
              count.getMostInstructions(),
              label);
          out.gauge(
              "sink_kind_oldest_instruction_seconds",
              "How long the oldest of them had waited.",
              count.getOldestInstructionMs() / 1e3,
              label);
        });
  }

  private void addProtection(Protection protection) {
    String unprotected = "Jobs that have no standby copy.";
    out.gauge(
        "jobs_protected",
        "Jobs whose copy a standby has acknowledged.",
        protection.getProtectedJobs());
    out.gauge("jobs_unprotected", unprotected, protection.getWaitingJobs(), "reason", "waiting");
    out.gauge(
        "jobs_unprotected", unprotected, protection.getForbiddenJobs(), "reason", "forbidden");
    for (StandbyInfo standby : protection.getStandbysList()) {
      String[] peer = {"peer", standby.getZone()};
      out.gauge("standby_copies", "Jobs whose copy is in the standby.", standby.getCopies(), peer);
      out.flag(
          "standby_ready",
          "1 if the standby can take copies.",
          standby.getProblem().isEmpty(),
          peer);
    }
  }

  private void addLink(LinkInfo link) {
    String[] peer = {"peer", link.getZone()};
    out.flag(
        "link_silent",
        "1 if the peer does not answer, and is not written off.",
        link.getSilent() && !link.getWrittenOff(),
        peer);
    out.flag(
        "link_emptied",
        "1 if the peer last said that it is closed and has no job.",
        link.getEmptied(),
        peer);
    out.gauge(
        "link_round_trip_seconds",
        "The round trip to the peer.",
        link.getRoundTripMs() / 1e3,
        peer);
    out.gauge("link_unsettled", "Unsettled transfers to the peer.", link.getUnsettled(), peer);
    out.gauge("link_waiting", "Moves to the peer that wait unsealed.", link.getWaiting(), peer);
    out.histogram(
        "handoff_seconds", "Handoffs to the peer, drains' included.", link.getHandoff(), peer);
    out.counter("moves_admitted", "Transfers that the peer admitted.", link.getAdmitted(), peer);
    out.counter("moves_returned", "Transfers that the peer aborted.", link.getReturned(), peer);
  }

  private void addSink(SinkInfo sink) {
    out.gauge("sink_jobs", "Job ids that the sink knows.", sink.getJobs());
    out.counter("sink_payments", "Steps paid.", sink.getPayments());
    out.histogram(
        "payment_lateness_seconds",
        "How long after their due times steps were paid.",
        sink.getLateness());
    out.counter(
        "sink_stale_rejected", "Writes rejected for a stale epoch.", sink.getStaleRejected());
    out.counter(
        "sink_forks_refused", "Records refused as a second branch.", sink.getForksRefused());
    out.flag(
        "sink_halted",
        "1 if the sink has lost decisions, and so halted.",
        !sink.getHalted().isEmpty());
    out.gauge(
        "sink_strangers",
        "Callers refused for a mark that this sink never gave.",
        sink.getStrangersCount());
    out.flag(
        "sink_clocks_disagree",
        "1 if no majority of the replicas' clocks agrees within a second.",
        sink.getClocksDisagree());
    for (Absence absence : sink.getAbsencesList()) {
      out.gauge(
          "sink_zone_absent",
          "1 for each zone whose standbys may take over its jobs.",
          1,
          "peer",
          absence.getZone());
    }
    out.counter("sink_archived_payments", "Steps moved to the archive.", sink.getArchived());
    out.gauge(
        "sink_steps_in_doubt",
        "Steps in doubt that are neither settled nor delivered.",
        sink.getOpenInDoubt() + sink.getReleasedInDoubt());
    out.gauge(
        "sink_kept_answers",
        "The bank's answers that wait for an operator.",
        sink.getKeptAnswers());
    if (sink.hasDelivery()) {
      DeliveryInfo delivery = sink.getDelivery();
      out.gauge(
          "sink_delivery_lag_seconds",
          "The age of the oldest payment that the bank has not answered, even a delayed job's.",
          delivery.getLagMs() / 1000.0);
      out.gauge(
          "sink_delivery_lag_payments",
          "Steps from the first that the bank has not answered, leaving out delayed jobs' earlier ones.",
          Math.max(0, sink.getPayments() - delivery.getThrough()));
      out.gauge(
          "sink_delivery_delayed_jobs",
          "Jobs whose payments the bank is holding up.",
          delivery.getDelayedJobs());
    }
    if (sink.hasOffsite()) {
      OffsiteInfo log = sink.getOffsite();
      out.gauge(
          "sink_offsite_lag_seconds",
          "How long the oldest decision that is not in the off-site log has waited.",
          log.getLagMs() / 1000.0);
      out.gauge(
          "sink_offsite_lag_payments",
          "Steps paid that are not in the off-site log, and so are held back from readers.",
          Math.max(0, sink.getPayments() - log.getSequence()));
      out.flag(
          "sink_offsite_failing",
          "1 if the off-site log cannot be used.",
          !log.getProblem().isEmpty());
      if (log.getBackup() > 0) {
        out.gauge(
            "sink_backup_age_seconds",
            "The age of the newest backup in the off-site log.",
            log.getBackupAgeMs() / 1000.0);
      }
    }
    if (sink.hasDatabase()) {
      out.gauge(
          "sink_database_lag_payments",
          "Steps paid that the database is not known to have.",
          Math.max(0, sink.getPayments() - sink.getDatabase().getSequence()));
      out.flag(
          "sink_database_failing",
          "1 if the database cannot be fed.",
          !sink.getDatabase().getProblem().isEmpty());
    }
  }
}
