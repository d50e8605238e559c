package custody.drill.scenario;

import custody.api.Shards;
import custody.drill.ClusterPlan;
import custody.drill.job.Settlement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;

/** What one line of a scenario asks for. docs/drills.md gives the meaning of each field. */
public sealed interface Op {
  /** The first line. */
  record Cluster(
      int zones,
      int replicas,
      int sinkReplicas,
      int workers,
      Shards shards,
      long warmupMs,
      Map<String, String> settings)
      implements Op {
    public static final String LEDGER = "ledger";

    public ClusterPlan plan() {
      return ClusterPlan.ofZones(zones)
          .withReplicas(replicas)
          .withSinkReplicas(sinkReplicas)
          .withWorkers(workers, List.of())
          .withShards(shards.count());
    }

    Cluster withShards(Shards others) {
      return new Cluster(zones, replicas, sinkReplicas, workers, others, warmupMs, settings);
    }

    /** Whether the drill starts a database server for the sink. */
    public boolean hasOwnDatabase() {
      return "postgresql".equals(settings.get(LEDGER));
    }
  }

  /** An op on the links between two groups of sites. */
  sealed interface Between extends Op {
    List<String> a();

    List<String> b();

    /** Each site in {@code a} with each different site in {@code b}. */
    default List<Way> ways() {
      return a().stream()
          .flatMap(from -> b().stream().filter(to -> !to.equals(from)).map(to -> new Way(from, to)))
          .toList();
    }
  }

  /** An op that breaks something, and later mends it. */
  sealed interface Fault extends Op {
    String HANDOVER = "handover";

    long forMs();

    /**
     * What must also have happened before it is mended: {@link #HANDOVER}, or the answer to the
     * next move of the job with this id. Empty if only the time counts.
     */
    String until();
  }

  /** One direction of a link. */
  record Way(String from, String to) {
    public Way reversed() {
      return new Way(to, from);
    }
  }

  /**
   * Sets links, both ways.
   *
   * @param mbitPerSecond 0 for no cap
   * @param shared whether the cap is for all these links together
   */
  record Link(
      List<String> a,
      List<String> b,
      double rttMs,
      double jitterMs,
      double loss,
      double burst,
      double duplicate,
      double mbitPerSecond,
      boolean shared,
      boolean udp)
      implements Between {}

  /**
   * Sets what all of a site's links have in common.
   *
   * @param sites one, or every shard of the sink
   * @param uplinkMbitPerSecond 0 for no cap
   * @param spreadMs the round trip between the site's own replicas
   */
  record Site(
      List<String> sites, double uplinkMbitPerSecond, double loss, double burst, double spreadMs)
      implements Op {}

  /** Drops traffic for a while. */
  record Cut(List<String> a, List<String> b, long forMs, String until, boolean oneWay)
      implements Between, Fault {}

  /**
   * Creates paying jobs.
   *
   * @param dueAtMs the time of the run at which their second steps fall due, if they do so together
   */
  record Create(
      String zone,
      String prefix,
      int count,
      int stateBytes,
      int stepMs,
      Map<String, String> labels,
      int hops,
      OptionalInt dueAtMs,
      double churn)
      implements Op {
    /** The longest that a drill waits for a moved job's next payment to fall due. */
    public static final Duration SOON = Duration.ofMinutes(1);

    public boolean paysSoon() {
      return stepMs <= SOON.toMillis() && dueAtMs.isEmpty();
    }

    /** With a {@code dueAtMs}, a job's first delay depends on when it is created. */
    public Settlement terms(long firstDelayMs) {
      return new Settlement(stateBytes, stepMs, firstDelayMs, churn);
    }

    public String job(int index) {
      return prefix + index;
    }
  }

  /** Replaces a zone's policy. */
  record Policy(String zone, Map<String, String> denyLabels) implements Op {}

  /**
   * Names a zone's standbys.
   *
   * @param afterMs the silence after which it consents to a takeover, or 0 if that needs an order
   */
  record Standby(String zone, List<String> in, long afterMs) implements Op {}

  /** Moves a job from wherever it is. */
  record Move(String job, String to, int copies) implements Op {}

  /** One instruction. Every job of its {@code create} line is then a live one. */
  record Send(String job, int copies) implements Op {}

  /**
   * Moves jobs out of a zone.
   *
   * @param to empty for every other zone
   * @param perMinute 0 for no cap
   * @param undoes whether it goes the other way, and brings back what the zone's drains have moved
   */
  record Drain(
      String zone,
      List<String> to,
      Map<String, String> labels,
      int perMinute,
      boolean toStandbys,
      boolean undoes)
      implements Op {}

  /** Cancels a zone's open drains. */
  record Cancel(String zone) implements Op {}

  /** Ends all of a zone's replicas at once: for good, or to start them from an old backup. */
  record Disaster(String zone, boolean restores) implements Fault {
    @Override
    public long forMs() {
      return 0;
    }

    @Override
    public String until() {
      return "";
    }
  }

  /** Orders a takeover of a zone's jobs. */
  record Fence(String zone) implements Op {}

  /** Verifies a job's lineage. */
  record Audit(String job) implements Op {}

  /**
   * Harms one process of each site for a while.
   *
   * @param sites one, or every shard of the sink
   * @param who {@link #LEADER}, {@link #FOLLOWER}, {@link #WORKER}, {@link #DATABASE} or a
   *     replica's number
   * @param stopMs with {@code runMs}, the turns of a slow process; otherwise 0
   */
  record Harm(
      Kind kind, List<String> sites, String who, long forMs, String until, long stopMs, long runMs)
      implements Fault {
    public static final String LEADER = "leader";
    public static final String FOLLOWER = "follower";
    public static final String WORKER = "worker";
    public static final String DATABASE = "database";

    /** The ways to harm a process. */
    public enum Kind {
      KILL,
      PAUSE,
      SLOW,
      ISOLATE,
      MAROON,
      WIPE,
      ROLLBACK,
      /** For good. Its {@code who} is replicas' numbers, joined by commas. */
      DESTROY;

      /** Its name in a scenario. */
      public String op() {
        return name().toLowerCase(Locale.ROOT);
      }

      public boolean losesData() {
        return this == WIPE || this == ROLLBACK;
      }
    }
  }
}
