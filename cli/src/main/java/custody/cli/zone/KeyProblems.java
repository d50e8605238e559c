package custody.cli.zone;

import static java.util.stream.Collectors.toSet;

import custody.api.ReplicaInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.keys.SigningKeys;
import custody.lineage.Roster;
import custody.lineage.VerifierKey;
import custody.transport.Protocol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Finds keys that cannot sign, and changes of keys, replicas or release that are half made. */
final class KeyProblems {
  private KeyProblems() {}

  static List<String> of(SiteStatus site, List<SiteStatus> all) {
    var problems = new ArrayList<String>();
    for (ReplicaInfo replica : answersOf(site)) {
      if (replica.getProtocol() == 0) {
        problems.add(
            "replica %d runs release 0.2.0 or earlier, and is cut off from those that speak protocol %d. Upgrade it"
                .formatted(replica.getNumber(), Protocol.VERSION));
      } else if (!replica.getSigningProblem().isEmpty()) {
        problems.add(
            "replica %d cannot sign: %s"
                .formatted(replica.getNumber(), replica.getSigningProblem()));
      }
    }
    if (site.zone() != null) {
      checkRoster(site.zone(), answersOf(site), problems);
    }
    if (site.answered()) {
      checkDescriptions(site, versionsKnownTo(all), problems);
    }
    return problems;
  }

  private static void checkRoster(
      ZoneInfo zone, List<ReplicaInfo> replicas, List<String> problems) {
    Site site = zone.getSite();
    List<String> keys = Roster.open(zone.getRoster(), site.getName(), site.getRootKey()).keys();
    Set<String> signers = keys.stream().map(key -> VerifierKey.parse(key).name()).collect(toSet());
    if (!signers.equals(
        site.getReplicasList().stream()
            .map(it -> SigningKeys.name(site.getName(), it.getNumber()))
            .collect(toSet()))) {
      problems.add(
          "its roster does not list its present replicas, so one failure may stop it signing. Run `custody replica apply %s`"
              .formatted(site.getName()));
    }
    for (ReplicaInfo replica : replicas) {
      if (signers.contains(SigningKeys.name(site.getName(), replica.getNumber()))
          && replica.getSigningProblem().isEmpty()
          && Collections.disjoint(keys, replica.getSigningKeysList())) {
        problems.add(
            "replica %d lacks the key that the roster lists. Run `custody keys add-signing` on its disk, then `custody keys rotate-signing %s`"
                .formatted(replica.getNumber(), site.getName()));
      }
    }
  }

  private static void checkDescriptions(
      SiteStatus site, Map<String, Long> newest, List<String> problems) {
    Map<String, Long> known = versionsKnownTo(List.of(site));
    newest.forEach((name, version) -> {
      if (known.isEmpty() || known.getOrDefault(name, 0L) >= version) {
        return;
      }
      if (version < Long.MAX_VALUE) {
        problems.add(
            "another site has a newer description of %1$s. Run `custody %2$s %1$s`"
                .formatted(
                    name, name.equals(site.site()) ? "replica apply" : "federation announce"));
      } else if (site.sink() != null) {
        problems.add(
            "it has not taken the write-off of %1$s. Run `custody federation write-off %1$s` again"
                .formatted(name));
      }
    });
  }

  private static Map<String, Long> versionsKnownTo(List<SiteStatus> sites) {
    var newest = new TreeMap<String, Long>();
    sites.stream()
        .flatMap(site -> answersOf(site).stream())
        .flatMap(replica -> replica.getSiteVersionsMap().entrySet().stream())
        .forEach(it -> newest.merge(it.getKey(), it.getValue(), Math::max));
    return newest;
  }

  private static List<ReplicaInfo> answersOf(SiteStatus site) {
    return site.replicas().stream().map(SiteStatus.Replica::info).filter(Objects::nonNull).toList();
  }
}
