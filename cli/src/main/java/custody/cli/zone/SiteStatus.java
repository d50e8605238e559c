package custody.cli.zone;

import static custody.client.CustodyClient.await;

import com.google.common.base.Throwables;
import custody.api.LinkInfo;
import custody.api.Member;
import custody.api.ReplicaInfo;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.cli.Errors;
import custody.cli.Text;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.client.SinkClient;
import custody.drill.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a site and its replicas say of themselves.
 *
 * @param zone set if it is a zone, and its leader answered
 * @param sink set if it is the sink or a shard of it, and its leader answered
 * @param problems whatever needs an operator's attention, in words
 */
public record SiteStatus(
    String site,
    List<Replica> replicas,
    @Nullable ZoneInfo zone,
    @Nullable SinkInfo sink,
    List<String> problems) {
  private static final long LONG_UNSETTLED_MS = 30_000;

  /**
   * One replica: its answer, or why there is none.
   *
   * @param distrusted it runs, but one end would not accept the other's certificate
   */
  public record Replica(
      int number, String address, @Nullable ReplicaInfo info, String error, boolean distrusted) {
    static Replica answered(Member member, ReplicaInfo info) {
      return new Replica(member.getNumber(), member.getAddress(), info, "", false);
    }

    static Replica failed(Member member, Throwable error) {
      boolean refused =
          Throwables.getCausalChain(error).stream()
              .anyMatch(it -> it instanceof CustodyException e && e.isRefusal());
      return new Replica(
          member.getNumber(),
          member.getAddress(),
          null,
          Errors.messageOf(Errors.explain(error)),
          refused);
    }

    boolean is(ReplicaInfo.Role role) {
      return info != null && info.getRole() == role;
    }

    public boolean serves() {
      return is(ReplicaInfo.Role.LEADER) || is(ReplicaInfo.Role.FOLLOWER);
    }

    /** Why it does not serve. */
    public String obstacle() {
      if (info != null) {
        return "waits for " + info.getWaitingFor();
      }
      return (distrusted ? "runs, but cannot be asked: " : "is down: ") + error;
    }
  }

  /** Blocks until each replica, and then the leader, has answered or timed out. */
  static SiteStatus ask(CustodyClient client, Site site) {
    String name = site.getName();
    var _ = client.connect(name);
    List<Replica> replicas = askReplicas(client, site);
    var problems = new ArrayList<String>();
    replicas.stream()
        .filter(replica -> !replica.serves())
        .forEach(replica -> problems.add("replica " + replica.number() + " " + replica.obstacle()));
    ZoneInfo zone = null;
    SinkInfo sink = null;
    try {
      if (replicas.stream().noneMatch(Replica::serves)
          || replicas.stream().filter(it -> it.info() != null).count() <= replicas.size() / 2) {
        problems.add(
            replicas.stream().anyMatch(Replica::distrusted)
                ? "its state is unknown, and it may be well: check your credentials and the federation file"
                : "it has no leader, and serves nothing until enough replicas are back");
      } else if (Shards.isSink(name)) {
        sink = await(client.sink().shard(name).info());
        SinkClient.lossIn(sink).ifPresent(problems::add);
        if (!sink.getDatabase().getProblem().isEmpty()) {
          problems.add("it pays, but cannot feed its database: " + sink.getDatabase().getProblem());
        }
      } else {
        zone = askZone(client, name);
        problems.addAll(problemsOf(zone, site, client.directory().shards()));
      }
    } catch (CustodyException e) {
      problems.add(e.getMessage());
    }
    return new SiteStatus(name, replicas, zone, sink, problems);
  }

  /** A leader that has just taken office has heard from nobody yet, and that is no fault. */
  private static ZoneInfo askZone(CustodyClient client, String name) {
    return Await.poll(
        client.timeout(),
        Duration.ofMillis(100),
        () -> await(client.zone(name).info()),
        zone -> zone.getLinksList().stream().noneMatch(LinkInfo::getDialling));
  }

  public static List<Replica> askReplicas(CustodyClient client, Site site) {
    return askReplicas(client, site, client.timeout());
  }

  public static List<Replica> askReplicas(CustodyClient client, Site site, Duration timeout) {
    List<CompletableFuture<Replica>> answers =
        site.getReplicasList().stream()
            .map(member -> ask(client, site.getName(), member, timeout))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private static CompletableFuture<Replica> ask(
      CustodyClient client, String site, Member member, Duration timeout) {
    return client
        .replica(site, member.getAddress(), timeout)
        .handle((info, error) ->
            error == null ? Replica.answered(member, info) : Replica.failed(member, error));
  }

  /** Adds what is amiss with its keys, and with what it knows beside what these sites do. */
  SiteStatus comparedWith(List<SiteStatus> others) {
    var all = new ArrayList<>(problems);
    all.addAll(KeyProblems.of(this, others));
    return new SiteStatus(site, replicas, zone, sink, all);
  }

  boolean answered() {
    return zone != null || sink != null;
  }

  private static List<String> problemsOf(ZoneInfo zone, Site inFile, Shards shards) {
    var problems = new ArrayList<String>();
    if (!zone.getSinkReachable()) {
      problems.add(
          shards.count() == 1
              ? "it cannot reach the sink"
              : "it cannot reach some shard of the sink");
    }
    List<String> silent =
        zone.getLinksList().stream()
            .filter(link -> link.getSilent() && !link.getWrittenOff())
            .map(LinkInfo::getZone)
            .toList();
    if (!silent.isEmpty()) {
      problems.add("it hears nothing from " + String.join(", ", silent));
    }
    zone.getLinksList().stream()
        .filter(LinkInfo::getUnknownToSink)
        .forEach(link ->
            problems.add(
                "it sends no job to %1$s, which the sink does not know. The sink's operator should run `custody federation announce %1$s`"
                    .formatted(link.getZone())));
    if (zone.getOutOfPlace() > 0) {
      problems.add(
          "its stay rule does not allow "
              + Text.count(zone.getOutOfPlace(), "job")
              + " that it still has. See `custody drain list`");
    }
    if (zone.getWorkersCount() == 0 && zone.getHeld() > 0) {
      problems.add("it has no worker, so its jobs wait. Start one with `custody worker`");
    } else if (zone.getWithoutWorker() > 0) {
      problems.add(
          "no worker has the kind of "
              + Text.count(zone.getWithoutWorker(), "job")
              + ". See `custody job list`");
    }
    if (zone.getFailed() > 0) {
      problems.add(Text.count(zone.getFailed(), "job") + " failed. See `custody job list`");
    }
    if (zone.getDisputed() > 0) {
      problems.add(Text.count(zone.getDisputed(), "job") + " in dispute. See the runbook");
    }
    if (zone.getOldestUnsettledMs() > LONG_UNSETTLED_MS) {
      problems.add(
          "a transfer has been unsettled for %s. See `custody transfers`"
              .formatted(Text.duration(zone.getOldestUnsettledMs())));
    }
    zone.getAlarmsList()
        .forEach(alarm ->
            problems.add("ALARM about " + alarm.getZone() + ": " + alarm.getDescription()));
    if (zone.getSite().getVersion() > inFile.getVersion()) {
      problems.add(
          "the federation file has an old description of it. See `custody federation add`");
    }
    return problems;
  }
}
