package custody.cli.zone;

import custody.api.ReplicaInfo;
import custody.cli.output.Table;
import custody.server.health.Releases;
import custody.server.health.ReplicaReport;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Shows how far an upgrade has come. An unfinished one is no fault, since jobs run throughout. */
final class ReleaseView {
  private ReleaseView() {}

  /** One sentence if no site is being upgraded, and otherwise a table. */
  static void printAll(List<SiteStatus> sites) {
    List<String> releases =
        sites.stream().flatMap(ReleaseView::answers).map(Releases::of).distinct().toList();
    List<Integer> formats =
        sites.stream().filter(SiteStatus::answered).map(SiteStatus::format).distinct().toList();
    if (formats.isEmpty()) {
      return;
    }
    if (releases.size() == 1
        && formats.size() == 1
        && sites.stream().allMatch(site -> nextStep(site).isEmpty())) {
      System.out.printf(
          "The release is %s, and the format is %d.%n", releases.getFirst(), formats.getFirst());
      return;
    }
    var table = new Table("SITE", "FORMAT", "RELEASE OF EACH REPLICA", "NEXT STEP");
    for (SiteStatus site : sites) {
      table.add(site.site(), format(site), releases(site), nextStep(site));
    }
    System.out.println();
    table.print();
  }

  static void addFacts(Table facts, SiteStatus site) {
    facts.add("Format", format(site));
    if (!nextStep(site).isEmpty()) {
      facts.add("Next step", nextStep(site));
    }
  }

  private static String nextStep(SiteStatus site) {
    int newest = answers(site).mapToInt(Releases::newestFormat).max().orElse(0);
    if (!site.answered() || newest <= site.format()) {
      return "";
    }
    return site.canFinalize()
        ? "it can be finalized: `custody finalize %s`".formatted(site.site())
        : "upgrade or start its other replicas";
  }

  private static String format(SiteStatus site) {
    return site.answered() ? Integer.toString(site.format()) : "-";
  }

  private static String releases(SiteStatus site) {
    return site.replicas().stream()
        .map(it -> it.info() == null ? "unknown" : Releases.of(it.info()))
        .collect(Collectors.joining(", "));
  }

  private static Stream<ReplicaInfo> answers(SiteStatus site) {
    return site.replicas().stream().map(ReplicaReport::info).filter(Objects::nonNull);
  }
}
