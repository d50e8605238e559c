package custody.cli.zone;

import static java.util.stream.Collectors.joining;

import custody.api.DrainPreview;
import custody.api.LeftJob;
import custody.cli.Text;
import custody.cli.output.Table;
import java.util.List;
import java.util.TreeMap;

/** Prints what a drain or a new policy would do. */
final class Previews {
  private static final int JOBS_SHOWN = 10;

  private Previews() {}

  static void print(DrainPreview preview) {
    System.out.println(
        "Dry run: nothing has changed. "
            + Text.count(preview.getMatching(), "job")
            + " would have to leave.");
    var table = new Table("JOBS", "OUTCOME");
    new TreeMap<>(preview.getDestinationsMap())
        .forEach((zone, jobs) -> table.add(jobs, "to " + zone));
    new TreeMap<>(preview.getBlockedMap())
        .forEach((why, jobs) -> table.add(jobs, "blocked: " + why));
    if (preview.getRuleFailed() > 0) {
      table.add(
          preview.getRuleFailed(),
          "not moved, as the rule fails: " + preview.getRuleFailedJobs(0).getReason());
    }
    if (!table.isEmpty()) {
      table.print();
    }
    printSome("Movable", preview.getMovableJobsList());
    printSome("Blocked", preview.getBlockedJobsList().stream().map(LeftJob::getJob).toList());
    printSome(
        "Rule fails on", preview.getRuleFailedJobsList().stream().map(LeftJob::getJob).toList());
  }

  private static void printSome(String heading, List<String> jobs) {
    if (!jobs.isEmpty()) {
      String more = jobs.size() > JOBS_SHOWN ? ", and more (--json names up to 1,000)" : "";
      System.out.println(
          Text.printable(
              heading + ": " + jobs.stream().limit(JOBS_SHOWN).collect(joining(", ")) + more));
    }
  }
}
