package custody.drill.check;

import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.SEAL;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.ListPaymentsReply;
import custody.api.MoveReply;
import custody.api.Payment;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.api.Written;
import custody.client.worker.Starts;
import custody.client.worker.Step;
import custody.drill.job.Settlement;
import custody.drill.job.SettlementJob;
import custody.drill.record.Audit;
import custody.drill.record.Begun;
import custody.drill.record.Call;
import custody.drill.record.Ended;
import custody.drill.record.Event;
import custody.drill.record.MessageFile;
import custody.drill.record.Outage;
import custody.drill.record.RecordFiles;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.Succession;
import custody.transport.FederationFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The raw record of a flawless drill, for tests to spoil. One job moves from z01 to z02 through a
 * cut, and is drained back. It pays once in each of its three epochs, and is due on each arrival.
 */
final class Story {
  static final String JOB = "j0";

  private static final long BEGUN_MS = 1_000_000;
  private static final String SCENARIO =
      """
      {"op":"cluster","zones":2}
      {"op":"create","zone":"z01","prefix":"j","count":1,"step_ms":STEP_MS}
      {"op":"link","a":["z01"],"b":["z02"],"rtt_ms":40}
      {"at_ms":0,"op":"cut","a":["z01"],"b":["z02"],"for_ms":2000}
      {"at_ms":1000,"op":"move","job":"j0","to":"z02"}
      {"at_ms":1500,"op":"kill","zone":"z02","who":"leader","for_ms":1000}
      {"at_ms":60000,"op":"drain","zone":"z02"}
      {"at_ms":70000,"op":"audit","job":"j0"}
      {"at_ms":70000,"op":"pause","zone":"sink","who":"leader","for_ms":60000}
      """;

  final Shards shards;

  /** The job's shard. */
  final String own;

  /** The shard after it, which is the same if there is one sink. */
  final String other;

  /** Positions and hashes are filled in when the record is written. */
  final List<CustodyRecord.Builder> chain = new ArrayList<>();

  final List<Payment.Builder> ledger = new ArrayList<>();
  final Call.Builder create = call(2, "z01", -900, -800);
  final Call.Builder move = call(5, "z01", 1000, 2050);
  final Call.Builder probe;
  final Call.Builder count;
  final List<Call.Builder> moreCalls = new ArrayList<>();
  final Call.Builder watch = call(7, "z02", 60_000, 60_050);
  final Audit.Builder audit = Audit.newBuilder().setLine(8).setJob(JOB);
  final List<Outage.Builder> outages = new ArrayList<>(List.of(outage(4, 0, 2000)));
  final Ended.Builder ended = Ended.newBuilder().setSharedClock(true);
  Consumer<List<HashedRecord>> spoilRecords = _ -> {};
  Consumer<SinkJob.Builder> spoilSink = _ -> {};
  int signatures = 2;
  final List<String> problems = new ArrayList<>();
  final List<Event.Builder> moreEvents = new ArrayList<>();
  String moreLines = "";
  UnaryOperator<String> rewrite = UnaryOperator.identity();

  /** When a worker might step the job, by epoch. */
  final Map<Long, Long> starts = new HashMap<>(Map.of(2L, 2070L, 3L, 60_040L));

  /** What the other shard holds. */
  final ListPaymentsReply.Builder otherLedger = ListPaymentsReply.newBuilder();

  final HeadsReply.Builder otherHeads = HeadsReply.newBuilder();

  ByteString state;

  private final int stepMs;

  Story(Shards shards) {
    this(shards, 1000);
  }

  /** With a long step the job is never due again, and so pays only once. */
  Story(Shards shards, int stepMs) {
    this(shards, new Settlement(256, stepMs, 0, 0));
  }

  /** Terms other than the pace must also be written into the scenario, by {@link #rewrite}. */
  Story(Shards shards, Settlement terms) {
    this.shards = shards;
    this.stepMs = (int) terms.stepMs();
    state = terms.initialState(JOB);
    create.setFirstDelayMs(terms.firstDelayMs());
    own = shards.siteOf(JOB);
    other = shards.site((shards.indexOf(JOB) + 1) % shards.count());
    probe = call(0, own, 2051, 2052);
    count = call(0, own, 2060, 2061);
    record(CREATE, 1, "z01", "", -850);
    pay(1, "z01", -700);
    record(SEAL, 1, "z01", "z02", 1001).setRequestId("move");
    record(ADMIT, 2, "z02", "z01", 2020);
    payIfDue(2, "z02", 2100);
    record(SEAL, 2, "z02", "z01", 60_001);
    record(ADMIT, 3, "z01", "z02", 60_020);
    payIfDue(3, "z01", 60_060);

    create.getRequestBuilder().getCreateJobBuilder().setJob(JOB);
    create.getReplyBuilder().getCreateJobBuilder().setCreated(true);
    move.getRequestBuilder()
        .getMoveBuilder()
        .setJob(JOB)
        .setTo("z02")
        .setEpoch(1)
        .setRequestId("move");
    move.getReplyBuilder()
        .getMoveBuilder()
        .setOutcome(MoveReply.Outcome.DONE)
        .setZone("z02")
        .setEpoch(2);
    probe.getRequestBuilder().getWriteBuilder().addWritesBuilder().setJob(JOB).setEpoch(1);
    probe.getReplyBuilder().getWriteBuilder().addResultsBuilder().setResult(Written.Result.STALE);
    count.getReplyBuilder().getGetSinkBuilder().setPayments(1);
    drain().setState(DrainInfo.State.FINISHED).setMoved(1);
    var drained = watch.getReplyBuilder().getWatchDrainBuilder().addDoneBuilder();
    drained.setJob(JOB).setTo("z01").setEpoch(3).setSlotMs(ms(60_000)).setDoneMs(ms(60_049));
  }

  /** The Unix time of a moment in the drill. */
  static long ms(long atMs) {
    return BEGUN_MS + atMs;
  }

  static Outage.Builder outage(int line, long beginMs, long endMs) {
    return Outage.newBuilder()
        .setLine(line)
        .setBeginUs(ms(beginMs) * 1000)
        .setEndUs(ms(endMs) * 1000);
  }

  DrainInfo.Builder drain() {
    return watch.getReplyBuilder().getWatchDrainBuilder().getDrainBuilder();
  }

  CustodyRecord.Builder record(RecordType type, long epoch, String zone, String peer, long atMs) {
    var record = CustodyRecord.newBuilder().setFormat(1).setJob(JOB).setType(type).setEpoch(epoch);
    record.setZone(zone).setPeer(peer).setTimeMs(ms(atMs));
    if (type == CREATE || type == SEAL) {
      record.setKind(SettlementJob.KIND).setStateHash(Hashes.sha256(state)).setStep(ledger.size());
    }
    chain.add(record);
    return record;
  }

  private void payIfDue(long epoch, String zone, long atMs) {
    if (stepMs <= atMs) {
      pay(epoch, zone, atMs);
    }
  }

  Payment.Builder pay(long epoch, String zone, long atMs) {
    int number = ledger.size() + 1;
    Step.Continue step = new SettlementJob().step(state, number);
    state = step.state();
    var payment = Payment.newBuilder().setJob(JOB).setStep(number).setSequence(number);
    payment.setEpoch(epoch).setZone(zone).setWorker("w").setTimeMs(ms(atMs));
    ledger.add(payment.addAllEffects(step.effects()).setStateHash(Hashes.sha256(state)));
    return payment;
  }

  static Call.Builder call(int line, String site, long dueMs, long heardMs) {
    var call = Call.newBuilder().setLine(line).setSite(site).setHeardUs(ms(heardMs) * 1000);
    return call.setDueUs(ms(dueMs) * 1000).setSentUs(ms(dueMs) * 1000 + 100);
  }

  void write(Path directory, List<Notary> sites) throws IOException {
    var files = new RecordFiles(directory);
    try (OutputStream scenario = MessageFile.gzip(files.scenario())) {
      scenario.write(
          (rewrite.apply(SCENARIO).replace("STEP_MS", Integer.toString(stepMs)) + moreLines)
              .getBytes(UTF_8));
    }
    FederationFile.write(
        files.federation(), FederationFile.of(sites.stream().map(Notary::site).toList()));
    save(files.events(), events().map(Event.Builder::build).toList());
    for (String shard : shards.sites()) {
      save(files.ledger(shard), shard.equals(other) ? List.of(otherLedger.build()) : List.of());
      save(files.heads(shard), shard.equals(other) ? List.of(otherHeads.build()) : List.of());
    }
    var payments = ListPaymentsReply.newBuilder();
    ledger.forEach(payments::addPayments);
    save(files.ledger(own), List.of(payments.build()));
    writeChain(files, sites);
    Files.write(
        Files.createDirectories(files.logs()).resolve("z01-worker-1.log"),
        starts.entrySet().stream().map(it -> logLine(it.getKey(), it.getValue())).toList());
  }

  private static String logLine(long epoch, long atMs) {
    return "{\"time\":\"%s\",\"logger\":\"%s\",\"message\":\"These epochs of jobs may step:\\t%d %s\"}"
        .formatted(Instant.ofEpochMilli(ms(atMs)), Starts.class.getName(), epoch, JOB);
  }

  private Stream<Event.Builder> events() {
    return Streams.concat(
        Stream.of(
            Event.newBuilder().setFormat(RecordFiles.FORMAT),
            Event.newBuilder().setBegun(Begun.newBuilder().setTimeUs(ms(0) * 1000)),
            Event.newBuilder().setAudit(audit),
            Event.newBuilder().setEnded(ended)),
        moreEvents.stream(),
        problems.stream().map(problem -> Event.newBuilder().setProblem(problem)),
        outages.stream().map(outage -> Event.newBuilder().setOutage(outage)),
        Stream.concat(Stream.of(create, move, probe, count, watch), moreCalls.stream())
            .map(call -> Event.newBuilder().setCall(call)));
  }

  private void writeChain(RecordFiles files, List<Notary> sites) {
    var records = new ArrayList<HashedRecord>();
    var atSink = SinkJob.newBuilder().setJob(JOB).setLastStep(ledger.size());
    for (CustodyRecord.Builder draft : chain) {
      Head head = atSink.getHead();
      records.add(
          HashedRecord.of(draft.setPosition(records.size()).setPrevious(head.getHash()).build()));
      atSink.setHead(Succession.headAfter(head, records.getLast()));
    }
    spoilRecords.accept(records);
    spoilSink.accept(atSink);
    save(files.heads(own), List.of(HeadsReply.newBuilder().addJobs(atSink).build()));
    var pages = new ArrayList<RecordsReply>();
    for (Notary notary : sites) {
      String zone = notary.site().getName();
      var own = records.stream().filter(it -> it.record().getZone().equals(zone)).toList();
      pages.add(notary.certify(own, signatures));
      save(files.records(zone), List.of(pages.getLast()));
    }
    shards
        .sites()
        .forEach(shard -> save(files.records(shard), shard.equals(own) ? pages : List.of()));
  }

  private static <M extends MessageLite> void save(Path path, List<M> messages) {
    try (MessageFile<M> file = MessageFile.create(path)) {
      messages.forEach(file::append);
    }
  }
}
