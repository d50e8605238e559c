package custody.drill.run;

import static custody.client.CustodyClient.await;

import com.google.protobuf.MessageLite;
import custody.api.GetTakenRecordsRequest;
import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.ListPaymentsReply;
import custody.api.ListRecordsRequest;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.api.WantedRecord;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.drill.Await;
import custody.drill.DrillException;
import custody.drill.Parallel;
import custody.drill.record.MessageFile;
import custody.drill.record.RecordFiles;
import custody.drill.scenario.JobNames;
import custody.drill.scenario.Op;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Copies each shard's heads, then its ledger, then every zone's records. Jobs keep paying
 * meanwhile, and in that order each part covers all that the one before refers to.
 */
final class Evidence {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int PAGES_AT_ONCE = 8;

  private final CustodyClient client;
  private final RecordFiles files;
  private final JobNames jobs;
  private final List<String> missing = new CopyOnWriteArrayList<>();

  Evidence(CustodyClient client, RecordFiles files, JobNames jobs) {
    this.client = client;
    this.files = files;
    this.jobs = jobs;
  }

  /**
   * Returns what could not be fetched.
   *
   * @param recordsFromSink for a run in which zones may have lost their records, or signed void
   *     ones
   */
  List<String> collect(boolean recordsFromSink) {
    List<String> shards = client.directory().shards().sites();
    Parallel.forEach(shards, this::copyShard);
    if (recordsFromSink) {
      Parallel.forEach(
          shards,
          shard ->
              this.<RecordsReply>copy(files.records(shard), file -> copyTakenRecords(shard, file)));
      return List.copyOf(missing);
    }
    Parallel.forEach(
        client.directory().zones().stream().map(Site::getName).toList(),
        zone -> this.<RecordsReply>copy(files.records(zone), file -> copyRecords(zone, file)));
    return List.copyOf(missing);
  }

  private void copyShard(String shard) {
    long openEpochs =
        this.<HeadsReply>copy(
            files.heads(shard), file -> new HeadsCopy(callerOf(shard), jobs, file::append).copy());
    this.<ListPaymentsReply>copy(files.ledger(shard), file -> copyLedger(shard, file, openEpochs));
  }

  private <M extends MessageLite> long copy(Path path, ToLongFunction<MessageFile<M>> copier) {
    try (MessageFile<M> file = MessageFile.create(path)) {
      return copier.applyAsLong(file);
    } catch (CustodyException | DrillException e) {
      missing.add(path.getFileName() + " is cut short: " + e.getMessage());
      return 0;
    }
  }

  private long copyLedger(String shard, MessageFile<ListPaymentsReply> file, long openEpochs) {
    // The two sums meet once every job has paid in its newest epoch, which may take a whole step.
    return new LedgerCopy(callerOf(shard), jobs, file::append)
        .followUntil(openEpochs, PATIENCE.plus(Op.Create.SOON), POLL_INTERVAL);
  }

  /** Returns the size of the tree. */
  private long copyRecords(String zone, MessageFile<RecordsReply> file) {
    long size = await(client.zone(zone).info()).getTreeSize();
    var list = ListRecordsRequest.newBuilder();
    while (list.getFromIndex() < size) {
      // A new leader serves records only once it has had them certified again.
      RecordsReply page =
          Await.value(
              PATIENCE,
              POLL_INTERVAL,
              () ->
                  Optional.of(ask(zone, Request.newBuilder().setListRecords(list)).getListRecords())
                      .filter(it -> it.getNextIndex() > list.getFromIndex()),
              zone + " has not certified leaf " + list.getFromIndex() + ".");
      file.append(page);
      list.setFromIndex(page.getNextIndex());
    }
    return size;
  }

  /** Copies each chain up to the head that was copied. Returns how many records it asked for. */
  private long copyTakenRecords(String shard, MessageFile<RecordsReply> file) {
    try (Stream<HeadsReply> heads = MessageFile.read(files.heads(shard), HeadsReply.parser())) {
      return heads
          .flatMap(page -> page.getJobsList().stream())
          .flatMap(job ->
              LongStream.rangeClosed(0, job.getHead().getPosition())
                  .mapToObj(position ->
                      WantedRecord.newBuilder().setJob(job.getJob()).setPosition(position).build()))
          .gather(Gatherers.windowFixed(Limits.PAGE_ITEMS))
          .gather(
              Gatherers.mapConcurrent(
                  PAGES_AT_ONCE, wanted -> copyTakenRecords(shard, wanted, file)))
          .mapToLong(Long::longValue)
          .sum();
    }
  }

  private long copyTakenRecords(
      String shard, List<WantedRecord> wanted, MessageFile<RecordsReply> file) {
    for (int next = 0; next < wanted.size(); ) {
      var rest =
          GetTakenRecordsRequest.newBuilder().addAllRecords(wanted.subList(next, wanted.size()));
      RecordsReply page =
          ask(shard, Request.newBuilder().setGetTakenRecords(rest)).getGetTakenRecords();
      file.append(page);
      next += (int) page.getNextIndex();
    }
    return wanted.size();
  }

  private Function<Request, CompletableFuture<Reply>> callerOf(String shard) {
    return request -> client.call(shard, request);
  }

  private Reply ask(String site, Request.Builder request) {
    return await(client.call(site, request.build()));
  }
}
