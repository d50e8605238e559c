package custody.client;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.HeadsReply;
import custody.api.JobInfo;
import custody.api.ListJobsReply;
import custody.api.ListPaymentsReply;
import custody.api.Payment;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.client.audit.AuditReport;
import custody.client.audit.Auditor;
import custody.client.audit.Finding;
import custody.lineage.Descriptions;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client and the audit, before two shards that give one item a page. */
class ShardedSinkTest {
  private static final String FIRST = "sink-1-of-2";
  private static final String SECOND = "sink-2-of-2";

  // In UTF-8 the tilde comes before the face, and in a String after it.
  private static final String TILDE = "～";
  private static final String FACE = "😀";

  @AutoClose private final ScriptedSites sites;
  private final CustodyClient client;

  ShardedSinkTest(@TempDir Path home) throws IOException {
    sites = new ScriptedSites(home, new Shards(2));
    client = sites.client(Duration.ofSeconds(30), "z01/operator", SECOND + "/auditor");
    sites.serve(FIRST, request -> answer(request, List.of("d", "e", FACE), 10, 40, 50));
    sites.serve(SECOND, request -> answer(request, List.of("a", "h", TILDE), 20, 30));
  }

  @Test
  void mergesHeadsInOrderOfId() {
    assertThat(client.sink().heads().map(SinkJob::getJob))
        .containsExactly("a", "d", "e", "h", TILDE, FACE);
  }

  @Test
  void asksEachJobsShardAndKeepsTheOrderOfTheQuestion() {
    assertThat(await(client.sink().heads(List.of("e", "a", "d", "e"))))
        .map(job -> job.getJob() + " " + job.getReservedBy())
        .containsExactly("e z01", "a z01", "d z01", "e z01");
  }

  @Test
  void addsUpTotals() {
    assertThat(await(client.sink().info()))
        .extracting(
            SinkInfo::getJobs,
            SinkInfo::getPayments,
            SinkInfo::getStaleRejected,
            SinkInfo::getForksRefused)
        .containsExactly(6L, 5L, 14L, 2L);
  }

  @Test
  void anyShardsTroubleIsTheSinks() {
    var troubled = SinkInfo.newBuilder().setClocksDisagree(true).setArchiveProblem("unreadable");
    sites.serve(SECOND, _ -> Reply.newBuilder().setGetSink(troubled));

    assertThat(await(client.sink().info()))
        .extracting(SinkInfo::getClocksDisagree, SinkInfo::getArchiveProblem)
        .containsExactly(true, "unreadable");
  }

  @Test
  void soIsItsOffsiteLogsAndItsOlderFormat() {
    var well = SinkInfo.newBuilder().setFormat(6);
    well.getOffsiteBuilder().setBegun(true).setLagMs(23).setBackupTimeMs(5);
    var troubled = SinkInfo.newBuilder().setFormat(5);
    troubled.getOffsiteBuilder().setProblem("gone").setBackupProblem("full").setLagMs(12_000);

    assertThat(SinkClient.total(List.of(well.build(), troubled.build())))
        .isEqualTo(troubled.build());
    assertThat(SinkClient.total(List.of(troubled.build(), well.build())))
        .isEqualTo(troubled.build());
  }

  @Test
  void mergesLedgersByTimeAndFollowsEachBySequence() {
    assertThat(client.sink().payments("").map(Payment::getTimeMs))
        .containsExactly(10L, 20L, 30L, 40L, 50L);
    ShardClient first = client.sink().shards().getFirst();
    assertThat(first.paymentsAfter(1).map(Payment::getSequence)).containsExactly(2L, 3L);
    assertThat(first.paymentsAfter(3)).isEmpty();
  }

  @Test
  void aListingFailsIfTheLedgerShrinksBetweenItsPages() {
    var before = ListPaymentsReply.newBuilder().setNext(1).setLastSequence(5);
    before.addPaymentsBuilder().setSequence(1);
    var restored = ListPaymentsReply.newBuilder().setLastSequence(2);
    restored.addPaymentsBuilder().setSequence(2);
    sites.serve(
        FIRST,
        request ->
            Reply.newBuilder()
                .setListPayments(request.getListPayments().getAfter() == 0 ? before : restored));

    assertThatThrownBy(() -> client.sink().shards().getFirst().paymentsAfter(0).toList())
        .isInstanceOfSatisfying(
            CustodyException.class, e -> assertThat(e.code()).isEqualTo(Status.Code.DATA_LOSS));
    assertThat(client.sink().allowingIncomplete().shards().getFirst().paymentsAfter(0)).hasSize(2);
  }

  @Test
  void orHasBeenReplacedByALongerOne() {
    sites.serve(
        FIRST,
        request -> {
          long after = request.getListPayments().getAfter();
          var page = ListPaymentsReply.newBuilder().setLastSequence(4).setNext(after == 0 ? 2 : 0);
          for (long sequence = after + 1; sequence <= (after == 0 ? 2 : 4); sequence++) {
            page.addPaymentsBuilder().setSequence(sequence).setJob(after == 0 ? "lost" : "new");
          }
          return Reply.newBuilder().setListPayments(page);
        });

    assertFails(
        Status.Code.DATA_LOSS, () -> client.sink().shards().getFirst().paymentsAfter(0).toList());
  }

  @Test
  void aKeptAuditorGoesByWhatItsClientHasLearntSince() {
    sites.serve("z01", _ -> Reply.newBuilder());
    sites.serve("z02", _ -> Reply.newBuilder());
    var auditor = new Auditor(client);

    sites.directory.learn(Descriptions.writtenOff(sites.directory.zones().getLast()));

    assertThat(auditor.audit(null, (_, _) -> {}).unreachable())
        .isEqualTo(Map.of("z02", "z02 is written off"));
  }

  private static void assertFails(Status.Code code, ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(CustodyException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  @Test
  void prefersAnotherShardsCredentialsToAZones() {
    await(client.sink().info());
    assertThat(sites.callers.get(FIRST)).hasToString(SECOND + "/auditor/auditor");
  }

  @Test
  void aShardThatFailsSpoilsOnlyTheCallsThatNeedIt() {
    sites.serve(FIRST, _ -> refusal());
    assertThat(await(client.sink().heads(List.of("a")))).hasSize(1);
    assertThat(client.sink().payments("a")).hasSize(2);
    assertThatThrownBy(() -> await(client.sink().info())).isInstanceOf(CustodyException.class);
    assertThatThrownBy(() -> client.sink().heads().toList()).isInstanceOf(CustodyException.class);
    assertThatThrownBy(() -> client.sink().payments("").toList())
        .isInstanceOf(CustodyException.class);
  }

  @Test
  void anAuditGoesOnPastAShardThatFailsAndNeverPasses() {
    sites.serve(FIRST, request -> request.hasListHeads() ? refusal() : Reply.newBuilder());
    sites.serve("z01", _ -> Reply.newBuilder());
    sites.serve("z02", _ -> Reply.newBuilder());
    AuditReport report = new Auditor(client).audit(null, (_, _) -> {});
    assertThat(report.verdict()).isEqualTo(AuditReport.Verdict.INCOMPLETE);
    assertThat(report.unreachable()).containsOnlyKeys(FIRST);
  }

  @Test
  void anAuditFindsAFalseHolderAtTheShardThatAnswers() {
    sites.serve(FIRST, _ -> refusal());
    sites.serve("z01", _ -> Reply.newBuilder());
    var claim = JobInfo.newBuilder().setEpoch(1).setStatus(JobInfo.Status.RUNNING);
    var held = ListJobsReply.newBuilder().addJobs(claim.setJob("d")).addJobs(claim.setJob("h"));
    sites.serve(
        "z02",
        request ->
            request.hasListJobs()
                ? Reply.newBuilder().setListJobs(held)
                : Reply.newBuilder().setGetJob(claim));
    AuditReport report = new Auditor(client).audit(null, (_, _) -> {});
    assertThat(report.findings()).map(Finding::subject).containsExactly("h");
  }

  private static Reply.Builder answer(Request request, List<String> jobs, long... timesMs) {
    var reply = Reply.newBuilder();
    if (request.hasGetHeads()) {
      List<String> asked = request.getGetHeads().getJobsList();
      var heads = asked.stream().map(ShardedSinkTest::reserved).toList();
      return jobs.containsAll(asked)
          ? reply.setGetHeads(HeadsReply.newBuilder().setGuarded(true).addAllJobs(heads))
          : refusal();
    } else if (request.hasListHeads()) {
      String job = jobs.get(jobs.indexOf(request.getListHeads().getAfter()) + 1);
      String next = job.equals(jobs.getLast()) ? "" : job;
      return reply.setListHeads(
          HeadsReply.newBuilder().setGuarded(true).addJobs(reserved(job)).setNext(next));
    } else if (request.hasListPayments()) {
      long after = request.getListPayments().getAfter();
      var page = ListPaymentsReply.newBuilder().setNext(after + 1 < timesMs.length ? after + 1 : 0);
      page.setLastSequence(timesMs.length);
      LongStream.of(timesMs)
          .skip(after)
          .limit(1)
          .forEach(time ->
              page.addPayments(Payment.newBuilder().setSequence(after + 1).setTimeMs(time)));
      return reply.setListPayments(page);
    }
    var totals = SinkInfo.newBuilder().setJobs(jobs.size()).setPayments(timesMs.length);
    return reply.setGetSink(totals.setStaleRejected(7).setForksRefused(1));
  }

  private static SinkJob reserved(String job) {
    return SinkJob.newBuilder().setJob(job).setReservedBy("z01").build();
  }

  private static Reply.Builder refusal() {
    return Reply.newBuilder()
        .setRefusal(Refusal.newBuilder().setCode(Refusal.Code.INVALID_ARGUMENT));
  }
}
