package custody.server.health;

import custody.api.ReplicaInfo;
import custody.core.Format;
import java.util.List;

/** What a site's replicas say of their releases, and so whether the site can be finalized. */
public final class Releases {
  private Releases() {}

  public static String of(ReplicaInfo replica) {
    return replica.getRelease().isEmpty() ? "0.3.1 or earlier" : replica.getRelease();
  }

  /** The newest format that the replica can read. */
  public static int newestFormat(ReplicaInfo replica) {
    return Format.orV4(replica.getNewestFormat()).number();
  }

  /** A phrase for each replica that has not said that it can read this format. */
  public static List<String> missing(List<ReplicaReport> replicas, int format) {
    return replicas.stream()
        .filter(it -> it.info() == null || newestFormat(it.info()) < format)
        .map(Releases::describe)
        .toList();
  }

  /** Whether every replica can read a newer format than the site has. */
  public static boolean canFinalize(SiteReport site) {
    return site.answered() && missing(site.replicas(), site.format() + 1).isEmpty();
  }

  /** Why a site cannot be finalized, given those that are {@link #missing}. */
  public static String refusal(String site, int format, List<String> missing) {
    return "%s cannot take format %d until every replica runs a release that reads it: %s. Upgrade, start or replace each"
        .formatted(site, format, String.join("; ", missing));
  }

  private static String describe(ReplicaReport replica) {
    ReplicaInfo info = replica.info();
    return "replica %d %s"
        .formatted(replica.number(), info == null ? replica.obstacle() : "runs " + of(info));
  }
}
