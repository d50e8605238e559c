package custody.server.health;

import custody.api.ReplicaInfo;
import custody.core.Format;
import java.util.List;
import java.util.Optional;

/** What a site's replicas say of their releases, and so whether the site can be finalized. */
public final class Releases {
  /** That of 0.5.0. A site with an older format needs a stop to come to this release. */
  private static final int OLDEST_ROLLING_FORMAT = 7;

  private static final String WAYS_UP =
      "Stop every site before you start this release, or upgrade to 0.5.0 and finalize first. See docs/upgrading.md";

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

  /** Why a replica of this release must not run beside these siblings, if it must not. */
  public static Optional<String> objectionToJoining(List<ReplicaReport> siblings) {
    // One that only waits may be a stray from before its site was finalized, and does no harm.
    List<ReplicaReport> serving = siblings.stream().filter(ReplicaReport::serves).toList();
    return missing(serving, OLDEST_ROLLING_FORMAT).stream()
        .findFirst()
        .map(old -> "%s, and this release cannot run beside it. %s".formatted(old, WAYS_UP));
  }

  /** Reports a site that has yet to come to this release, and cannot do so while it runs. */
  static void checkUpgradable(SiteReport site, List<Problem> problems) {
    Optional<ReplicaInfo> tooOld =
        site.answers().stream().filter(it -> newestFormat(it) < OLDEST_ROLLING_FORMAT).findFirst();
    if (!site.answered() && tooOld.isPresent()) {
      problems.add(
          Problem.Kind.UPGRADE_NEEDS_STOP.saying(
              "it runs %s, which this release cannot work with. %s", of(tooOld.get()), WAYS_UP));
    } else if (site.answered()
        && site.format() < OLDEST_ROLLING_FORMAT
        && site.answers().stream().anyMatch(it -> newestFormat(it) < Format.NEWEST.number())) {
      problems.add(
          Problem.Kind.UPGRADE_NEEDS_STOP.saying(
              "it has format %d, so it cannot be upgraded one process at a time. %s",
              site.format(), WAYS_UP));
    }
  }

  private static String describe(ReplicaReport replica) {
    ReplicaInfo info = replica.info();
    return "replica %d %s"
        .formatted(replica.number(), info == null ? replica.obstacle() : "runs " + of(info));
  }
}
