package custody.server.health;

import static custody.server.health.Problem.Kind.CERTIFICATE_EXPIRING;
import static custody.server.health.Problem.Kind.DISK_LOW;
import static custody.server.health.Problem.Kind.NO_ANSWER;
import static custody.server.health.Problem.Kind.NO_LEADER;
import static custody.server.health.Problem.Kind.NO_SPARE;
import static custody.server.health.Problem.Kind.REPLICA_DOWN;
import static custody.server.health.Problem.Kind.REPLICA_WAITING;

import custody.api.ExpiringCertificate;
import custody.api.Fitness;
import custody.api.ReplicaInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Finds replicas that do not serve, or soon may not, and what that leaves of their site. */
public final class ReplicaProblems {
  private static final long LEAST_FREE_BYTES = 1L << 30;

  private ReplicaProblems() {}

  static void find(SiteReport site, Outages outages, List<Problem> problems) {
    long serving = 0;
    for (ReplicaReport replica : site.replicas()) {
      serving += checkServes(site, replica, problems) ? 1 : 0;
    }
    site.answers().forEach(replica -> checkDisk(replica, problems));
    site.answers().stream()
        .flatMap(replica -> replica.getExpiringList().stream())
        .distinct()
        .forEach(certificate -> problems.add(expiring(certificate, site.name())));
    CityProblems.find(site, problems);
    Releases.checkUpgradable(site, problems);
    int all = site.replicas().size();
    if (!site.answered()) {
      problems.add(unanswered(site, outages));
    } else if (serving < all && serving <= all / 2 + 1) {
      problems.add(
          serving > all / 2
              ? NO_SPARE.saying(
                  "%d of its %d replicas serve, so one more failure stops it", serving, all)
              : NO_SPARE.saying(
                  "only %d of its %d replicas are ready, so it has none to spare", serving, all));
    } else if (all > 2) {
      site.replicas().stream()
          .filter(it -> it.leads() && !couldElectWithout(it.number(), site))
          .forEach(leader ->
              problems.add(
                  NO_SPARE.saying(
                      "its followers cannot reach each other, so it stops if replica %d does. Check the links between them",
                      leader.number())));
    }
  }

  /** What is wrong with the site's other replicas, if it must do without this one. */
  public static List<Problem> ofOthersThan(int number, SiteReport site) {
    var problems = new ArrayList<Problem>();
    site.replicas().stream()
        .filter(replica -> replica.number() != number)
        .forEach(replica -> checkServes(site, replica, problems));
    if (problems.isEmpty()) {
      KeyProblems.checkSignsWithout(number, site, problems);
      checkElectsWithout(number, site, problems);
    }
    return problems;
  }

  private static void checkElectsWithout(int number, SiteReport site, List<Problem> problems) {
    int all = site.replicas().size();
    if (all - 1 <= all / 2) {
      problems.add(NO_SPARE.saying("a site of fewer than three replicas needs them all"));
    } else if (!couldElectWithout(number, site)) {
      problems.add(
          NO_SPARE.saying(
              "no other replica is in touch with enough of the rest to lead. Check the links between them"));
    }
  }

  private static boolean couldElectWithout(int number, SiteReport site) {
    List<ReplicaInfo> rest =
        site.answers().stream().filter(it -> it.getNumber() != number).toList();
    return Fitness.couldElect(rest, site.replicas().size());
  }

  private static boolean checkServes(
      SiteReport site, ReplicaReport replica, List<Problem> problems) {
    int number = replica.number();
    ReplicaInfo info = replica.info();
    // With no leader to say, a suspension may be the very reason.
    List<ReplicaInfo> leaders =
        site.answers().stream().filter(it -> it.getRole() == ReplicaInfo.Role.LEADER).toList();
    boolean suspended =
        (leaders.isEmpty() ? site.answers() : leaders)
            .stream().anyMatch(it -> it.getSuspendedList().contains(number));
    if (info == null) {
      problems.add(
          REPLICA_DOWN.saying(
              "replica %d %s%s%s",
              number,
              replica.obstacle(),
              suspended ? ", and is suspended" : "",
              replica.distrusted() || !site.answered() ? "" : ". Start it, or replace it"));
    } else if (!replica.serves()) {
      problems.add(REPLICA_WAITING.saying("replica %d %s", number, replica.obstacle()));
    } else if (suspended && leaders.isEmpty()) {
      problems.add(
          REPLICA_WAITING.saying(
              "replica %d runs, but is suspended, so it cannot vote. Start the others or, if they are gone for good, vouch for each that is left",
              number));
    } else if (suspended || (site.answered() && info.getLeader().isEmpty())) {
      problems.add(
          REPLICA_WAITING.saying(
              "replica %d runs, but %s. Check its links to the others",
              number, suspended ? "is suspended for its silence" : "hears no leader"));
    } else if (leaders.stream().anyMatch(leader -> Fitness.isCatchingUp(info, leader))) {
      problems.add(
          REPLICA_WAITING.saying(
              "replica %d has yet to catch up with its leader. If that lasts, check its disk and its links",
              number));
    } else {
      return true;
    }
    return false;
  }

  private static Problem unanswered(SiteReport site, Outages outages) {
    if (site.replicas().stream().anyMatch(ReplicaReport::distrusted)) {
      return NO_ANSWER.saying(
          "its state is unknown, and it may be well: check your credentials and the federation file");
    }
    if (site.error().isEmpty()) {
      return NO_LEADER.saying("it has no leader, and serves nothing. %s", outages.advise(site));
    }
    return site.replicas().stream().anyMatch(ReplicaReport::leads)
        ? NO_ANSWER.saying("its leader does not answer (%s). See that replica's log", site.error())
        : NO_LEADER.saying(
            "it has no leader, though most replicas run (%s). Check the links between them. %s",
            site.error(), outages.advise(site));
  }

  /** Compaction and a peer's copy need room in proportion to the data. */
  private static void checkDisk(ReplicaInfo replica, List<Problem> problems) {
    if (replica.getDataBytes() > 0
        && replica.getDiskFreeBytes() < Math.max(LEAST_FREE_BYTES, replica.getDataBytes() / 4)) {
      problems.add(
          DISK_LOW.saying(
              "replica %d has only %d MiB of disk free, and stops when that is gone. Give it more",
              replica.getNumber(), replica.getDiskFreeBytes() >> 20));
    }
  }

  private static Problem expiring(ExpiringCertificate certificate, String site) {
    return CERTIFICATE_EXPIRING.saying(
        "the certificate of %s expires at %s. Run `custody keys renew-tls %s`, and hand it out",
        certificate.getHolder(), Instant.ofEpochMilli(certificate.getExpiryMs()), site);
  }
}
