package custody.cli.zone;

import static java.util.stream.Collectors.joining;

import custody.api.DrainPreview;
import custody.api.LeftJob;
import custody.cli.Text;
import custody.cli.output.Table;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Prints what a drain or a new policy would do. */
final class PreviewPrinter {
  private static final int JOBS_SHOWN = 10;

  /** Three quarters of 1 Gbit/s. A zone learns its uplink's rate only by filling it. */
  private static final int BYTES_PER_MS = 94_000;

  /** Of the smallest jobs, on a leader that has cores to spare. */
  private static final int JOBS_PER_MS = 40;

  /** A drain's first round trips, and its last. */
  private static final int LEAST_MS = 1000;

  private PreviewPrinter() {}

  static void print(DrainPreview preview, int perMinute) {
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
    estimate(preview, perMinute).ifPresent(System.out::println);
    printSome("Movable", preview.getMovableJobsList());
    printSome("Blocked", preview.getBlockedJobsList().stream().map(LeftJob::getJob).toList());
    printSome(
        "Rule fails on", preview.getRuleFailedJobsList().stream().map(LeftJob::getJob).toList());
  }

  /** How many bytes must move, and about how long that takes. A pace of 0 is none. */
  static Optional<String> estimate(DrainPreview preview, int perMinute) {
    long jobs = preview.getDestinationsMap().values().stream().reduce(0L, Long::sum);
    if (jobs == 0 || !preview.hasStateBytes()) {
      return Optional.empty();
    }
    long unpacedMs =
        LEAST_MS + Math.max(preview.getStateBytes() / BYTES_PER_MS, jobs / JOBS_PER_MS);
    long pacedMs = perMinute == 0 ? 0 : jobs * 60_000 / Integer.toUnsignedLong(perMinute);
    return Optional.of(
        "%s of states must move. That takes about %s %s."
            .formatted(
                Text.bytes(preview.getStateBytes()),
                Text.duration(Math.max(unpacedMs, pacedMs)),
                pacedMs > unpacedMs ? "at this pace" : "through an uplink of 1 Gbit/s"));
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
