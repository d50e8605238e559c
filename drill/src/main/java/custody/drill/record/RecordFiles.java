package custody.drill.record;

import java.nio.file.Path;

/** The files of a drill's output directory. docs/drills.md specifies them. */
public record RecordFiles(Path directory) {
  public static final int FORMAT = 1;

  public Path scenario() {
    return directory.resolve("scenario.jsonl.gz");
  }

  public Path federation() {
    return directory.resolve("federation.json");
  }

  /** {@link Event}s. */
  public Path events() {
    return directory.resolve("events.pb.gz");
  }

  /** The sink's replies to ListHeads. */
  public Path heads() {
    return directory.resolve("heads.pb.gz");
  }

  /** The sink's replies to ListPayments. */
  public Path ledger() {
    return directory.resolve("ledger.pb.gz");
  }

  /** A zone's replies to ListRecords. */
  public Path records(String zone) {
    return directory.resolve("records-" + zone + ".pb.gz");
  }

  /** The drill's own cluster, for as long as it runs. */
  public Path cluster() {
    return directory.resolve("cluster");
  }

  /** What that cluster's processes printed. */
  public Path logs() {
    return directory.resolve("logs");
  }

  public Path report() {
    return directory.resolve("report.json");
  }
}
