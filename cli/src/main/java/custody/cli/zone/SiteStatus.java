package custody.cli.zone;

import custody.api.SinkInfo;
import custody.api.ZoneInfo;
import custody.cli.Text;
import custody.server.health.Health;
import custody.server.health.Problem;
import custody.server.health.Releases;
import custody.server.health.ReplicaReport;
import custody.server.health.SiteReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code custody status} shows of a site.
 *
 * @param health "well", "stopped" for an emptied zone that is down, or the severity of its worst
 *     problem
 * @param format its logged format, or 0 if its leader did not answer
 * @param problems the worst first
 * @param startWith those of them that stop the whole site
 */
record SiteStatus(
    String site,
    String health,
    int format,
    boolean canFinalize,
    List<ReplicaReport> replicas,
    @Nullable ZoneInfo zone,
    @Nullable SinkInfo sink,
    List<String> problems,
    List<String> startWith,
    boolean awaitsItsJobs) {
  static SiteStatus of(SiteReport report, Health health) {
    List<Problem> problems = health.of(report);
    String sound = health.isStopped(report) ? "stopped" : "well";
    return new SiteStatus(
        report.name(),
        problems.isEmpty() ? sound : Text.words(problems.getFirst().severity()),
        report.format(),
        Releases.canFinalize(report),
        report.replicas(),
        report.zone(),
        report.sink(),
        problems.stream().map(Problem::text).toList(),
        problems.stream().filter(it -> it.kind().comesFirst()).map(Problem::text).toList(),
        health.awaitsItsJobs(report));
  }

  boolean answered() {
    return zone != null || sink != null;
  }
}
