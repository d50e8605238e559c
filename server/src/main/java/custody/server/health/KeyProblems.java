package custody.server.health;

import static custody.server.health.Problem.Kind.CANNOT_SIGN;
import static custody.server.health.Problem.Kind.CHANGE_UNFINISHED;
import static custody.server.health.Problem.Kind.NO_SPARE;
import static custody.server.health.Problem.Kind.SIGNER_LOST;
import static java.util.stream.Collectors.toSet;

import custody.api.ReplicaInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.keys.SigningKeys;
import custody.lineage.Roster;
import custody.lineage.VerifierKey;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds keys that cannot sign, and changes of keys or replicas that are half made. */
final class KeyProblems {
  private static final long LONG_UNCERTIFIED_MS = 5000;

  private KeyProblems() {}

  static void find(SiteReport site, Map<String, Long> newestVersions, List<Problem> problems) {
    for (ReplicaInfo replica : site.answers()) {
      if (!replica.getSigningProblem().isEmpty()) {
        problems.add(
            SIGNER_LOST.saying(
                "replica %d cannot sign: %s", replica.getNumber(), replica.getSigningProblem()));
      }
    }
    ZoneInfo zone = site.zone();
    if (zone != null) {
      Roster roster = rosterOf(site, zone);
      checkRoster(zone.getSite(), roster, site.answers(), problems);
      checkQuorum(site, zone, roster, problems);
    }
    // The replicas that are asked, and counted, are those that the file lists.
    long own = versionsKnownTo(List.of(site)).getOrDefault(site.name(), 0L);
    long elsewhere = newestVersions.getOrDefault(site.name(), 0L);
    if (site.answers().isEmpty() && elsewhere < Long.MAX_VALUE) {
      own = elsewhere;
    }
    if (Math.max(own, zone == null ? 0 : zone.getSite().getVersion()) > site.site().getVersion()) {
      problems.add(
          CHANGE_UNFINISHED.saying(
              "the federation file has an old description of it. Run `custody federation refresh`"));
    }
    if (site.answered()) {
      checkDescriptions(site, newestVersions, problems);
    }
  }

  /** A zone that cannot sign even now loses nothing more, and a restart may be its cure. */
  static void checkSignsWithout(int number, SiteReport site, List<Problem> problems) {
    ZoneInfo zone = site.zone();
    if (zone == null) {
      return;
    }
    Roster roster = rosterOf(site, zone);
    List<Integer> signers = signers(site, roster);
    if (signers.contains(number) && signers.size() == roster.quorum()) {
      problems.add(
          NO_SPARE.saying(
              "the zone has no spare signer, so no job could start there or leave. See `custody status %s`",
              site.name()));
    }
  }

  private static Roster rosterOf(SiteReport site, ZoneInfo zone) {
    return Roster.open(zone.getRoster(), site.name(), zone.getSite().getRootKey());
  }

  private static List<Integer> signers(SiteReport site, Roster roster) {
    return site.replicas().stream()
        .filter(it -> it.serves() && it.info() != null && holdsKeyOf(roster, it.info()))
        .map(ReplicaReport::number)
        .toList();
  }

  static Map<String, Long> versionsKnownTo(List<SiteReport> sites) {
    var newest = new TreeMap<String, Long>();
    sites.stream()
        .flatMap(site -> site.answers().stream())
        .flatMap(replica -> replica.getSiteVersionsMap().entrySet().stream())
        .forEach(it -> newest.merge(it.getKey(), it.getValue(), Math::max));
    // A write-off gives a zone's description the highest version.
    sites.forEach(site -> site.declaredLost().forEach(zone -> newest.put(zone, Long.MAX_VALUE)));
    return newest;
  }

  private static void checkRoster(
      Site site, Roster roster, List<ReplicaInfo> replicas, List<Problem> problems) {
    Set<String> signers =
        roster.keys().stream().map(key -> VerifierKey.parse(key).name()).collect(toSet());
    if (!signers.equals(
        site.getReplicasList().stream()
            .map(it -> SigningKeys.name(site.getName(), it.getNumber()))
            .collect(toSet()))) {
      problems.add(
          SIGNER_LOST.saying(
              "its roster does not list its present replicas, so one failure may stop it signing. Run `custody replica apply %s`",
              site.getName()));
    }
    for (ReplicaInfo replica : replicas) {
      if (signers.contains(SigningKeys.name(site.getName(), replica.getNumber()))
          && replica.getSigningProblem().isEmpty()
          && !holdsKeyOf(roster, replica)) {
        problems.add(
            SIGNER_LOST.saying(
                "replica %d lacks the key that the roster lists, or its token. Run `custody keys add-signing` on its disk, then `custody keys rotate-signing %s`",
                replica.getNumber(), site.getName()));
      }
    }
  }

  /** The count warns a quiet zone, and the wait catches whatever the count cannot see. */
  private static void checkQuorum(
      SiteReport site, ZoneInfo zone, Roster roster, List<Problem> problems) {
    long able = signers(site, roster).size();
    long serving = site.replicas().stream().filter(ReplicaReport::serves).count();
    if (able < Math.min(serving, roster.quorum())) {
      problems.add(
          CANNOT_SIGN.saying(
              "it needs %d signers and has %d, so no job can start here or leave",
              roster.quorum(), able));
    } else if (zone.getUncertifiedMs() > LONG_UNCERTIFIED_MS) {
      problems.add(
          CANNOT_SIGN.saying(
              "it has waited %d s for signatures, so no job can start here or leave. See its replicas' logs",
              zone.getUncertifiedMs() / 1000));
    } else if (able < serving && able == roster.quorum()) {
      problems.add(NO_SPARE.saying("it has no spare signer, so one more failure stops its moves"));
    }
  }

  /** A key that is still being tested counts, since its token may only be slow. */
  private static boolean holdsKeyOf(Roster roster, ReplicaInfo replica) {
    return !Collections.disjoint(roster.keys(), replica.getSigningKeysList())
        || !Collections.disjoint(roster.keys(), replica.getKeysOnTrialList());
  }

  private static void checkDescriptions(
      SiteReport site, Map<String, Long> newest, List<Problem> problems) {
    Map<String, Long> known = versionsKnownTo(List.of(site));
    newest.forEach((name, version) -> {
      if (known.isEmpty() || known.getOrDefault(name, 0L) >= version) {
        return;
      }
      if (version < Long.MAX_VALUE) {
        problems.add(
            CHANGE_UNFINISHED.saying(
                "another site has a newer description of %1$s. Run `custody %2$s %1$s`",
                name, name.equals(site.name()) ? "replica apply" : "federation announce"));
      } else if (site.isWholeShard()) {
        problems.add(
            CHANGE_UNFINISHED.saying(
                "it has not taken the write-off of %1$s. Run `custody federation write-off %1$s` again",
                name));
      }
    });
  }
}
