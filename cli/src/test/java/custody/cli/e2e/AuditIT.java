package custody.cli.e2e;

import static custody.api.JobInfo.Status.RUNNING;
import static custody.api.JobInfo.Status.WAITING;
import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.protobuf.ByteString;
import custody.api.Federation;
import custody.api.JobInfo;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Span;
import custody.client.CustodyClient;
import custody.client.audit.AuditReport;
import custody.client.audit.Auditor;
import custody.client.audit.Departure;
import custody.client.audit.Finding;
import custody.client.audit.Finding.Check;
import custody.client.audit.Lineage;
import custody.drill.LocalCluster;
import custody.keys.Rotation;
import custody.lineage.Hashes;
import custody.lineage.LineageException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** Audits of a cluster with more than a page of jobs. The tests that change it come last. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AuditIT {
  private static final int LOCALS = 1500;
  private static final int LATE = Order.DEFAULT + 1;

  private final Cluster cluster = Cluster.up();
  private final CustodyClient operator = cluster.client();

  @BeforeAll
  void populate() {
    Journeys.travel(operator, "rover", "", "z01", "z02", "z03");
    Journeys.travel(operator, "settler", "", "z02");
    var _ =
        IntStream.range(0, LOCALS)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    200,
                    i -> {
                      Journeys.travel(operator, "local-" + i, "", "z01");
                      return i;
                    }))
            .toList();
    eventually(() -> assertThat(audit("", _ -> {}).checkpoints()).isGreaterThanOrEqualTo(4));
  }

  @AfterAll
  void down() throws IOException {
    operator.close();
    cluster.close();
  }

  @Test
  void anHonestFederationPasses() {
    cluster
        .ok("audit", "--credentials", cluster.home().resolve("z03/auditor"))
        .says("The audit passed", "1,502 jobs");
    assertThat(cluster.ok("audit", "--zone", "z02", "--json").json().get("jobs").getAsInt())
        .isEqualTo(2);
  }

  @Test
  void aChangedRecordIsFound() {
    Consumer<Reply.Builder> lie =
        reply -> {
          if (reply.getGetRecords().getBundlesCount() > 0) {
            var bundle = reply.getGetRecordsBuilder().getBundlesBuilder(0);
            bundle.setRecords(0, bundle.getRecords(0).concat(ByteString.fromHex("6801")));
          }
        };
    finds(audit("z03", lie), Check.CHAIN, "rover", "z03 sent false evidence");
  }

  @Test
  void departuresNoticeALeafThatIsLeftOut() {
    List<Consumer<RecordsReply.Builder>> lies =
        List.of(
            page -> page.clearBundles(),
            page -> page.clearRosterLeaves(),
            page -> page.clearBundles().setSize(1).setNextIndex(1),
            page -> page.getRosterLeavesBuilder(0).setIndex(1));
    for (Consumer<RecordsReply.Builder> lie : lies) {
      Auditor auditor =
          auditor(
              "z02",
              reply -> {
                if (reply.hasListRecords()) {
                  lie.accept(reply.getListRecordsBuilder());
                }
              });
      assertThatThrownBy(() -> auditor.departures("z02", Instant.MIN, Instant.MAX, _ -> {}))
          .isInstanceOf(LineageException.class);
    }
  }

  @Test
  void departuresOfAPeriodAreTheSameWhereverTheZoneSaysThatItIs() {
    var all = new ArrayList<Departure>();
    auditor("", _ -> {}).departures("z01", Instant.MIN, Instant.MAX, all::add);
    Departure last = all.getLast();
    Instant at = Instant.ofEpochMilli(last.seal().getTimeMs());

    for (long leaf : List.of(0L, 700L, 1_000_000L)) {
      var lie = Span.newBuilder().setFirst(leaf).setEnd(leaf);
      var found = new ArrayList<Departure>();
      auditor(
              "z01",
              reply -> {
                if (reply.hasListRecords()) {
                  reply.getListRecordsBuilder().setPeriodLeaves(lie);
                }
              })
          .departures("z01", at, at.plusMillis(1), found::add);
      assertThat(found).contains(last).allMatch(it -> it.seal().getTimeMs() == at.toEpochMilli());
    }
    assertThat(last.outcome()).isEqualTo(Departure.Outcome.ADMITTED);
  }

  @Test
  void aFederationFileThatLacksAZoneMakesItIncompleteAndAccusesNobody() {
    Federation old = operator.directory().federation().toBuilder().removeZones(2).build();
    var auditor = new Auditor(calls("", _ -> {}), old, Duration.ofSeconds(10));

    assertThat(auditor.lineage("rover").problem()).contains("z03 is not in the federation file");
    assertThat(auditor.audit(null, (_, _) -> {}).verdict())
        .isEqualTo(AuditReport.Verdict.INCOMPLETE);
  }

  @Test
  void aLostRecordIsFound() {
    Consumer<Reply.Builder> lie =
        reply -> {
          if (reply.hasGetRecords()) {
            reply.getGetRecordsBuilder().clearBundles();
          }
        };
    finds(audit("z02", lie), Check.CHAIN, "settler", "z02 wrote it and no longer has it");
  }

  @Test
  void peersCopiesDoNotHideThatItsWriterHasLostARecord() {
    Consumer<Reply.Builder> lie =
        reply -> {
          if (reply.hasGetRecords()) {
            reply.getGetRecordsBuilder().clearBundles();
          }
        };
    // A whole lineage does not wait for the lost records, however patient its auditor is.
    var patient =
        new Auditor(calls("z02", lie), operator.directory().federation(), Duration.ofDays(1));
    Lineage rover =
        assertTimeoutPreemptively(Duration.ofMinutes(2), () -> patient.lineage("rover"));
    assertThat(rover.records()).hasSize(5);
    assertThat(rover.isVerified()).isTrue();
    finds(audit("z02", lie), Check.CHAIN, "rover", "z02 wrote it and no longer has it");
  }

  @Test
  void aSecondHolderIsFound() {
    finds(audit("z02", claiming("rover", 2, RUNNING)), Check.HOLDER, "rover", "z02 holds epoch 2");
  }

  @Test
  void aRetiredJobMayAwaitTheSinksReplyButNotRun() {
    cluster.ok("job", "retire", "local-1");
    assertThat(audit("z01", claiming("local-1", 2, WAITING)).findings()).isEmpty();
    finds(audit("z01", claiming("local-1", 2, RUNNING)), Check.HOLDER, "local-1", "RETIRE");
  }

  @Test
  void aJobThatItsHolderForgotIsFound() {
    Consumer<Reply.Builder> lie =
        reply -> {
          if (reply.hasListJobs()) {
            reply.getListJobsBuilder().clearJobs();
          } else if (reply.hasGetJob()) {
            reply.getGetJobBuilder().clear();
          }
        };
    finds(audit("z03", lie), Check.HOLDER, "rover", "z03 does not know of it");
  }

  @Test
  void aRewrittenTreeIsFound() {
    Consumer<Reply.Builder> lie =
        reply -> {
          if (reply.hasGetConsistency()) {
            var certificate = reply.getGetConsistencyBuilder().getCertificateBuilder();
            certificate.setRoot(Hashes.sha256(certificate.getRoot()));
          }
        };
    finds(audit("z02", lie), Check.TREE, "z02", "contradicts the checkpoint");
  }

  @Test
  @Order(LATE)
  void aZoneThatIsDownMakesItIncompleteAndIsNamed() {
    try (LocalCluster processes = cluster.processes()) {
      processes.nodes("z02").forEach(processes::kill);
    }
    try {
      cluster.run("audit", "--timeout", "10s").exits(3).says("incomplete: it could not read z02,");
      cluster.ok("lineage", "show", "settler", "--timeout", "10s").says("Verified settler");
      cluster
          .run("lineage", "departures", "z02", "--timeout", "1s")
          .exits(3)
          .says("incomplete", "z02");
      // Both ends of a hop keep its records, so a zone that a job only crossed is not needed.
      cluster.ok("lineage", "show", "rover", "--timeout", "10s").says("Verified rover");
    } finally {
      cluster.ok("up");
    }
    cluster.ok("audit");
  }

  @Test
  @Order(LATE + 1)
  void historyOutlivesItsKeys() {
    cluster.ok("lineage", "export", "rover", "--out", "before.jsonl");
    List<String> first = Rotation.roster(cluster.home().resolve("z02")).keys();
    for (int replica = 1; replica <= 3; replica++) {
      cluster.ok("keys", "add-signing", cluster.home().resolve("z02/replica-" + replica));
    }
    cluster.ok("keys", "rotate-signing", "z02");
    cluster.ok("verify", "before.jsonl");

    cluster.ok("keys", "rotate-signing", "z02", "--revoke", first.get(0), "--revoke", first.get(1));
    cluster.run("verify", "before.jsonl").exits(1).says("record 2: revoked key");
    cluster.ok("lineage", "export", "rover", "--out", "after.jsonl");
    cluster.ok("verify", "after.jsonl");
    cluster.ok("audit");
  }

  @Test
  @Order(LATE + 2)
  void jobsOnTheMoveRaiseNoFalseAlarm() {
    var stop = new AtomicBoolean();
    List<CompletableFuture<Void>> movers =
        IntStream.range(0, 30)
            .mapToObj(i ->
                CompletableFuture.runAsync(
                    () -> {
                      for (int hop = 1; !stop.get(); hop++) {
                        Journeys.move(operator, "local-" + i * 50, "z0" + (1 + hop % 3), "");
                      }
                    },
                    Thread::startVirtualThread))
            .toList();
    try {
      for (int round = 0; round < 5; round++) {
        cluster.ok("audit").says("1,502 jobs");
      }
    } finally {
      stop.set(true);
    }
    movers.forEach(CompletableFuture::join);
  }

  private static Consumer<Reply.Builder> claiming(String job, long epoch, JobInfo.Status status) {
    JobInfo claim = JobInfo.newBuilder().setJob(job).setEpoch(epoch).setStatus(status).build();
    return reply -> {
      if (reply.hasListJobs()) {
        reply.getListJobsBuilder().addJobs(0, claim);
      } else if (reply.getGetJob().getJob().equals(job)) {
        reply.setGetJob(claim);
      }
    };
  }

  /** An audit that hears one zone's replies only after they have been changed. */
  private AuditReport audit(String liar, Consumer<Reply.Builder> lie) {
    return auditor(liar, lie).audit(null, (_, _) -> {});
  }

  private Auditor auditor(String liar, Consumer<Reply.Builder> lie) {
    return new Auditor(calls(liar, lie), operator.directory().federation(), Duration.ofSeconds(10));
  }

  private Auditor.Calls calls(String liar, Consumer<Reply.Builder> lie) {
    return (site, request) ->
        operator
            .exchange(site, request, operator.timeout())
            .thenApply(reply -> {
              Reply.Builder heard = reply.toBuilder();
              if (site.equals(liar)) {
                lie.accept(heard);
              }
              return heard.build();
            });
  }

  private static void finds(AuditReport report, Check check, String subject, String problem) {
    assertThat(report.verdict()).isEqualTo(AuditReport.Verdict.FAILED);
    assertThat(report.findings())
        .filteredOn(found -> found.check() == check && found.subject().equals(subject))
        .map(Finding::problem)
        .anyMatch(text -> text.contains(problem));
  }
}
