package custody.cli.zone;

import static custody.client.CustodyClient.await;

import com.google.common.base.Throwables;
import custody.api.Member;
import custody.api.Reply;
import custody.api.Site;
import custody.cli.Errors;
import custody.cli.Sites;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.server.health.ReplicaReport;
import custody.server.health.SiteReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks a site and its replicas how they are. Each method blocks, and throws nothing. */
public final class SiteReports {
  private SiteReports() {}

  /** Like {@link #ask}, but follows a site that has moved since the federation file was written. */
  public static SiteReport find(CustodyClient client, String name, Duration timeout) {
    SiteReport report = ask(client, Sites.site(client.directory(), name), timeout);
    if (report.answered()) {
      return report;
    }
    var _ = await(client.learnAbout(name));
    Site newest = Sites.site(client.directory(), name);
    return newest.equals(report.site()) ? report : ask(client, newest, timeout);
  }

  /** Waits for each replica, and then for the leader. */
  public static SiteReport ask(CustodyClient client, Site site, Duration timeout) {
    var _ = client.connect(site.getName());
    List<ReplicaReport> replicas = askReplicas(client, site, timeout);
    if (!SiteReport.mayHaveLeader(replicas)) {
      return SiteReport.unanswered(site, replicas, "");
    }
    try {
      Reply reply = await(client.call(site.getName(), SiteReport.question(site), timeout));
      return SiteReport.of(site, replicas, reply);
    } catch (CustodyException e) {
      return SiteReport.unanswered(site, replicas, e.getMessage());
    }
  }

  public static List<ReplicaReport> askReplicas(CustodyClient client, Site site, Duration timeout) {
    List<CompletableFuture<ReplicaReport>> answers =
        site.getReplicasList().stream()
            .map(member ->
                client
                    .replica(site.getName(), member.getAddress(), timeout)
                    .handle((info, error) ->
                        error == null
                            ? ReplicaReport.answered(member, info)
                            : failed(site, member, error)))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private static ReplicaReport failed(Site site, Member member, Throwable error) {
    boolean refused =
        Throwables.getCausalChain(error).stream()
            .anyMatch(it -> it instanceof CustodyException e && e.isRefusal());
    // The report names the replica itself.
    String who = "the replica of %s at %s: ".formatted(site.getName(), member.getAddress());
    return ReplicaReport.failed(
        member, Errors.messageOf(Errors.explain(error)).replace(who, ""), refused);
  }
}
