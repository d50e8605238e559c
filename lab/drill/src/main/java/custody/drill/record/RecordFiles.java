package custody.drill.record;

import custody.api.Caller;
import java.nio.file.Path;

/**
 * The files of a drill's output directory. Each .pb.gz is gzipped protobuf messages, each after its
 * length as a varint. Events are those of record.proto. Heads, the ledger and a zone's records are
 * the API's pages: HeadsReply, ListPaymentsReply and RecordsReply. The record takes about 40 bytes
 * a payment and 100 a job, and checking it takes 1.3 times as much again.
 */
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

  /** A shard's replies to ListHeads. */
  public Path heads(String shard) {
    return ofShard("heads", shard);
  }

  /** A shard's replies to ListPayments. */
  public Path ledger(String shard) {
    return ofShard("ledger", shard);
  }

  /** Such as ledger.pb.gz, or ledger-1-of-4.pb.gz. */
  private Path ofShard(String kind, String shard) {
    return directory.resolve(shard.replace(Caller.SINK, kind) + ".pb.gz");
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

  /** The times of each drained job, which the check writes as a table. */
  public Path drainedJobs() {
    return directory.resolve("drained.csv.gz");
  }

  public Path report() {
    return directory.resolve("report.json");
  }
}
