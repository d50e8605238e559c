package custody.drill.scenario;

import static java.lang.Integer.MAX_VALUE;

import com.google.common.base.Joiner;
import custody.api.Caller;
import custody.api.Limits;
import custody.api.Shards;
import custody.drill.ClusterPlan;
import custody.drill.scenario.Op.Harm;
import custody.lineage.Labels;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads the ops after the first, and checks each against the cluster and the earlier lines. */
final class OpReader {
  private static final int MAX_JOBS_PER_LINE = 100_000_000;
  private static final int MAX_COPIES = 100;
  private static final int MAX_WORKERS = 100;
  private static final int MAX_BURST = 10_000;
  private static final int MAX_DELAY_MS = 60_000;

  private final Op.Cluster cluster;
  private final JobNames jobs;
  private final Set<String> drained = new HashSet<>();

  /** Each name maps to itself, so that a million lines share one string. */
  private final Map<String, String> sites;

  OpReader(Op.Cluster cluster, JobNames jobs) {
    this.cluster = cluster;
    this.jobs = jobs;
    this.sites =
        cluster.plan().siteNames().stream()
            .collect(Collectors.toMap(Function.identity(), Function.identity()));
  }

  static Op.Cluster cluster(Fields fields) {
    if (!fields.text("op").equals("cluster")) {
      throw new BadLine(
          "the first line must describe the cluster. Begin with {\"op\":\"cluster\",\"zones\":3}.");
    }
    int zones = fields.whole("zones", 1, ClusterPlan.MAX_ZONES);
    int replicas = replicas(fields, "replicas", 3);
    return new Op.Cluster(
        zones,
        replicas,
        replicas(fields, "sink_replicas", replicas),
        fields.whole("workers", 1, MAX_WORKERS, 1),
        new Shards(fields.whole("shards", 1, Shards.MOST, 1)),
        fields.whole("warmup_ms", 0, MAX_VALUE, 0),
        fields.settings("settings"));
  }

  private static int replicas(Fields fields, String name, int otherwise) {
    int replicas = fields.whole(name, 3, 5, otherwise);
    if (replicas == 4) {
      throw new BadLine("\"" + name + "\" is 4. Make it 3 or 5.");
    }
    return replicas;
  }

  Op read(Fields fields, double atMs) {
    boolean timed = atMs >= 0;
    String op = fields.text("op");
    return switch (op) {
      case "move" ->
          new Op.Move(
              job(fields), zone(fields.text("to")), fields.whole("copies", 1, MAX_COPIES, 1));
      case "send" -> new Op.Send(job(fields), fields.whole("copies", 1, MAX_COPIES, 1));
      case "link" -> link(fields);
      case "site" -> site(fields);
      case "create" -> create(fields, atMs);
      case "policy" -> new Op.Policy(zone(fields.text("zone")), labels(fields, "deny_labels"));
      case "standby" -> standby(fields);
      case "drain" -> drain(fields);
      case "cancel" -> cancel(fields, timed);
      case "fence" -> new Op.Fence(lostZone(fields, timed));
      case "undo" -> undo(fields);
      case "restore" -> new Op.Disaster(lostZone(fields, timed), /* restores= */ true);
      case "audit" -> new Op.Audit(job(fields));
      case "cut" ->
          new Op.Cut(
              sites(fields, "a"),
              sites(fields, "b"),
              forMs(fields),
              until(fields, false),
              fields.flag("one_way"));
      case "kill" -> harm(Harm.Kind.KILL, fields, timed);
      case "pause" -> harm(Harm.Kind.PAUSE, fields, timed);
      case "slow" -> harm(Harm.Kind.SLOW, fields, timed);
      case "maroon" -> harm(Harm.Kind.MAROON, fields, timed);
      case "isolate" -> harm(Harm.Kind.ISOLATE, fields, timed);
      case "wipe" -> harm(Harm.Kind.WIPE, fields, timed);
      case "rollback" -> harm(Harm.Kind.ROLLBACK, fields, timed);
      case "destroy" -> destroy(fields, timed);
      case "cluster" -> throw new BadLine("only the first line describes the cluster. Remove it.");
      default ->
          throw new BadLine(
              "there is no op "
                  + Fields.quote(op)
                  + ". Use link, site, create, policy, standby, move, send, drain, undo, cancel, audit, cut, kill,"
                  + " pause, slow, isolate, maroon, wipe, rollback, destroy, fence or restore.");
    };
  }

  private Op.Link link(Fields fields) {
    var link =
        new Op.Link(
            sites(fields, "a"),
            sites(fields, "b"),
            fields.number("rtt_ms", MAX_DELAY_MS, 0),
            fields.number("jitter_ms", MAX_DELAY_MS, 0),
            fields.number("loss", 1, 0),
            burst(fields),
            fields.number("duplicate", 1, 0),
            cap(fields, "mbit_s"),
            fields.flag("shared"),
            !fields.has("udp") || fields.flag("udp"));
    if (link.shared() && link.mbitPerSecond() == 0) {
      throw new BadLine("\"shared\" makes these links share a cap. Give it as \"mbit_s\".");
    }
    return link;
  }

  private Op.Site site(Fields fields) {
    return new Op.Site(
        sites(fields.text("zone")),
        cap(fields, "uplink_mbit_s"),
        fields.number("loss", 1, 0),
        burst(fields),
        fields.number("spread_ms", MAX_DELAY_MS, 0));
  }

  private static double burst(Fields fields) {
    double burst = fields.number("burst", MAX_BURST, 1);
    if (burst < 1) {
      throw new BadLine("\"burst\" is how many packets are lost in a row. Make it 1 or more.");
    }
    return burst;
  }

  private static double cap(Fields fields, String name) {
    double mbitPerSecond = fields.number(name, MAX_VALUE, 0);
    if (fields.has(name) && mbitPerSecond == 0) {
      throw new BadLine("\"" + name + "\" is 0. Leave it out for no cap, or use a cut.");
    }
    return mbitPerSecond;
  }

  private Op.Create create(Fields fields, double atMs) {
    var create =
        new Op.Create(
            zone(fields.text("zone")),
            fields.text("prefix"),
            fields.whole("count", 1, MAX_JOBS_PER_LINE),
            fields.whole("state_bytes", 0, Limits.STATE_BYTES, 256),
            fields.whole("step_ms", 1, MAX_VALUE, 60_000),
            labels(fields, "labels"),
            fields.whole("hops", 0, MAX_VALUE, 0),
            fields.has("due_at_ms")
                ? OptionalInt.of(fields.whole("due_at_ms", 0, MAX_VALUE))
                : OptionalInt.empty(),
            fields.number("churn", 1, 0));
    if (create.dueAtMs().isPresent() && create.dueAtMs().getAsInt() <= atMs) {
      throw new BadLine(
          "the jobs would fall due before they exist. Put \"due_at_ms\" after \"at_ms\".");
    }
    if (create.job(create.count() - 1).length() > Limits.NAME_CHARS) {
      throw new BadLine(
          "a job id has at most " + Limits.NAME_CHARS + " characters. Shorten \"prefix\".");
    }
    if (create.hops() % 2 != 0) {
      throw new BadLine("an odd number of \"hops\" cannot end in \"zone\". Make it even.");
    }
    if (create.hops() > 0 && atMs >= 0) {
      throw new BadLine("\"hops\" are made only in set-up. Remove \"at_ms\" or \"hops\".");
    }
    if (create.hops() > 0 && cluster.zones() < 2) {
      throw new BadLine("\"hops\" need a second zone. Add one to the cluster.");
    }
    jobs.add(create);
    return create;
  }

  private Op.Standby standby(Fields fields) {
    String zone = zone(fields.text("zone"));
    List<String> in = fields.texts("in").stream().map(this::zone).distinct().toList();
    if (in.contains(zone)) {
      throw new BadLine("a zone cannot be its own standby. Take " + zone + " out of \"in\".");
    }
    return new Op.Standby(zone, in, fields.whole("after_ms", 1, MAX_VALUE, 0));
  }

  private Op.Drain drain(Fields fields) {
    String zone = zone(fields.text("zone"));
    List<String> to =
        fields.has("to") ? fields.texts("to").stream().map(this::zone).toList() : List.of();
    if (to.contains(zone)) {
      throw new BadLine("a zone cannot drain into itself. Take " + zone + " out of \"to\".");
    }
    drained.add(zone);
    return new Op.Drain(
        zone,
        to,
        labels(fields, "labels"),
        fields.whole("per_minute", 1, MAX_VALUE, 0),
        fields.flag("to_standbys"),
        /* undoes= */ false);
  }

  private Op.Drain undo(Fields fields) {
    String zone = zone(fields.text("zone"));
    List<String> from = fields.has("from") ? List.of(zone(fields.text("from"))) : List.of();
    if (!drained.contains(zone)) {
      throw new BadLine("no earlier line drains %s.".formatted(zone));
    } else if (from.contains(zone)) {
      throw new BadLine("no job comes back from its own zone. Leave out \"from\".");
    }
    return new Op.Drain(
        zone,
        from,
        Map.of(),
        fields.whole("per_minute", 1, MAX_VALUE, 0),
        /* toStandbys= */ false,
        /* undoes= */ true);
  }

  private String lostZone(Fields fields, boolean timed) {
    if (!timed) {
      throw new BadLine("set-up needs every zone. Give the line an \"at_ms\".");
    }
    return zone(fields.text("zone"));
  }

  private Op.Cancel cancel(Fields fields, boolean timed) {
    String zone = zone(fields.text("zone"));
    if (!drained.contains(zone)) {
      throw new BadLine("no earlier line drains " + zone + ". Add a drain, or name another zone.");
    }
    if (!timed) {
      throw new BadLine("a drain in set-up ends before the next line. Give both an \"at_ms\".");
    }
    return new Op.Cancel(zone);
  }

  private Harm harm(Harm.Kind kind, Fields fields, boolean timed) {
    boolean slow = kind == Harm.Kind.SLOW;
    var harm =
        new Harm(
            kind,
            sites(fields.text("zone")),
            fields.textOrNumber("who"),
            forMs(fields),
            until(fields, fields.textOrNumber("who").equals(Harm.LEADER)),
            slow ? fields.whole("stop_ms", 1, MAX_VALUE) : 0,
            slow ? fields.whole("run_ms", 1, MAX_VALUE) : 0);
    int replicas = cluster.plan().replicasOf(harm.sites().getFirst());
    if (harm.who().equals(Harm.DATABASE)) {
      if (kind != Harm.Kind.KILL
          || !harm.sites().equals(sites(Caller.SINK))
          || !cluster.hasOwnDatabase()) {
        throw new BadLine(
            "a database can only be killed, at the whole sink, with the setting \"ledger\":\"postgresql\".");
      }
    } else if (!harm.who().matches("leader|follower|worker|[1-" + replicas + "]")) {
      throw new BadLine(
          "\"who\" is %s. Make it leader, follower, worker or a number from 1 to %d."
              .formatted(Fields.quote(harm.who()), replicas));
    }
    if (harm.who().equals(Harm.WORKER) && Shards.isSink(harm.sites().getFirst())) {
      throw new BadLine("the sink has no workers. Choose a replica, or a zone.");
    }
    if (harm.who().equals(Harm.WORKER) && kind.losesData()) {
      throw new BadLine("a worker has no disk. Choose a replica, or use kill.");
    }
    if (kind == Harm.Kind.ROLLBACK && !timed) {
      throw new BadLine("a rollback goes back to the end of set-up. Give it an \"at_ms\".");
    }
    return harm;
  }

  private Op destroy(Fields fields, boolean timed) {
    List<String> sites = sites(fields.text("zone"));
    if (!Shards.isSink(sites.getFirst())) {
      return new Op.Disaster(lostZone(fields, timed), /* restores= */ false);
    }
    List<Integer> numbers = fields.wholes("who", 1, cluster.sinkReplicas());
    return new Harm(Harm.Kind.DESTROY, sites, Joiner.on(',').join(numbers), 0, "", 0, 0);
  }

  private static int forMs(Fields fields) {
    return fields.whole("for_ms", 0, MAX_VALUE);
  }

  private String until(Fields fields, boolean harmsALeader) {
    if (!fields.has("until")) {
      return "";
    }
    String until = fields.text("until");
    if (!until.equals(Op.Fault.HANDOVER)) {
      return created(until);
    }
    if (!harmsALeader) {
      throw new BadLine("only a leader hands over. Make \"who\" leader, or \"until\" a job.");
    }
    return until;
  }

  private String job(Fields fields) {
    return created(fields.text("job"));
  }

  private String created(String job) {
    if (jobs.creator(job) == null) {
      throw new BadLine(
          "no earlier line creates " + Fields.quote(job) + ". Check its prefix and the count.");
    }
    return job;
  }

  private static Map<String, String> labels(Fields fields, String name) {
    Map<String, String> labels = fields.labels(name);
    try {
      var _ = Labels.encode(labels);
      return labels;
    } catch (IllegalArgumentException e) {
      throw new BadLine("in \"" + name + "\": " + e.getMessage());
    }
  }

  private List<String> sites(Fields fields, String name) {
    return fields.texts(name).stream().flatMap(it -> sites(it).stream()).distinct().toList();
  }

  private List<String> sites(String name) {
    return name.equals(Caller.SINK) ? cluster.shards().sites() : List.of(site(name));
  }

  private String zone(String name) {
    if (Shards.isSink(name)) {
      throw new BadLine("the sink holds no jobs. Name a zone.");
    }
    return site(name);
  }

  private String site(String name) {
    String site = sites.get(name);
    if (site == null && Shards.isSink(name)) {
      throw new BadLine(
          "there is no shard %s, since the cluster has %s. Use \"sink\", or correct \"shards\"."
              .formatted(Fields.quote(name), cluster.shards()));
    }
    if (site == null) {
      throw new BadLine(
          "there is no zone %s. Use z01 to %s, or add zones on the first line."
              .formatted(Fields.quote(name), ClusterPlan.zoneName(cluster.zones())));
    }
    return site;
  }
}
