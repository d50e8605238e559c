package custody.server.postgres;

import static custody.server.postgres.Calls.effect;
import static custody.server.postgres.Calls.step;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import custody.api.ArchivePaymentsReply;
import custody.api.ArchivePaymentsRequest;
import custody.api.DatabaseInfo;
import custody.api.Request;
import custody.api.Write;
import custody.lineage.HashedRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("postgresql")
final class ArchivedFeedTest {
  @AutoClose private static final Databases DATABASES = new Databases();
  @AutoClose private final TestSink sink = new TestSink();

  @Test
  void nothingIsFreedUntilItIsDeliveredAndAnEmptyDatabaseIsFedFromTheArchive(
      @TempDir Path archive) {
    sink.archiveIn(archive);
    String url = DATABASES.create("");
    var founder = new Calls(sink.elect(null));
    HashedRecord job = founder.open(sink.z1, "a");
    founder.term().depose();
    var unfed = new Calls(sink.elect(url.replace("?", "_absent?")));
    unfed.write(
        sink.z1,
        LongStream.rangeClosed(1, 2500)
            .mapToObj(n -> step(job, n, effect(n)))
            .toArray(Write[]::new));
    assertThat(archive(unfed).getNext()).isEqualTo(ArchivePaymentsReply.Next.UNDELIVERED);
    assertThat(archive.resolve("sink")).isEmptyDirectory();

    unfed.term().depose();
    var fed = new Calls(sink.elect(url));
    Databases.assertCatchesUp(url, fed);
    assertThat(archive(fed).getArchived()).isEqualTo(2500);

    fed.term().depose();
    String empty = DATABASES.create("");
    var refed = new Calls(sink.elect(empty));
    // Before anything else reads the archive into memory.
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> refed.info().getDatabase().getSequence() == 2500);
    Databases.assertCatchesUp(empty, refed);
  }

  @Test
  void aLostFileKeepsNoLaterRowFromBeingFedOrPutBack(@TempDir Path archive) throws IOException {
    sink.archiveIn(archive);
    String url = DATABASES.create("");
    var founder = new Calls(sink.elect(null));
    HashedRecord job = founder.open(sink.z1, "a");
    founder.term().depose();
    var fed = new Calls(sink.elect(url));
    fed.write(sink.z1, step(job, 1, effect(1)), step(job, 2, effect(2)));
    Databases.assertCatchesUp(url, fed);
    assertThat(archive(fed).getArchived()).isEqualTo(2);
    fed.term().depose();

    Files.move(archive.resolve("sink"), archive.resolve("lost"));
    Databases.run(url, "DELETE FROM custody.steps WHERE sequence = 1");
    var next = new Calls(sink.elect(url));
    next.write(sink.z1, step(job, 3, effect(3)), step(job, 4, effect(4)), step(job, 5, effect(5)));
    await().atMost(Duration.ofMinutes(2)).until(() -> next.info().getDatabase().getSequence() == 5);
    await().atMost(Duration.ofMinutes(2)).until(() -> !next.info().getArchiveProblem().isEmpty());
    Databases.run(url, "DELETE FROM custody.payments WHERE sequence = 3");

    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> Databases.run(url, "SELECT sequence FROM custody.payments").contains("3"));
  }

  @Test
  void aDatabaseThatNeedsALostFileKeepsNoColdShardWaiting(@TempDir Path archive)
      throws IOException {
    loseTheFirstOfTwoPayments(archive).term().depose();
    sink.forgetProcesses();

    var cold = new Calls(sink.elect(DATABASES.create("")));
    List.of(sink.z1, sink.z2).forEach(zone -> cold.answerInquiry(zone.zone));

    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> cold.info().getDatabase().getProblem().contains("cannot read"));
    assertThat(cold.info().getAwaiting()).isEmpty();
    assertThat(cold.info().getDatabase().getSequence()).as("nobody has accepted the loss").isZero();
  }

  @Test
  void anEmptyDatabaseGetsThePaymentsAfterAnAcceptedLoss(@TempDir Path archive) throws IOException {
    acceptLoss(loseTheFirstOfTwoPayments(archive)).term().depose();
    String url = DATABASES.create("");

    var next = new Calls(sink.elect(url));

    DatabaseInfo database =
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> next.info().getDatabase(),
                it -> it.getSequence() == 2 || it.getProblem().contains("cannot read"));
    assertThat(database.getSequence()).as("the last payment that was fed").isEqualTo(2);
    assertThat(archive(next).getArchived()).isEqualTo(2);

    Databases.run(url, "UPDATE custody.steps SET lines = NULL");
    awaitCounted(url, "2");
    assertThat(next.info().getDatabase().getProblem()).as("after a search for gaps").isEmpty();

    String folder = "0".repeat(16);
    try (var files = Files.list(archive.resolve("lost", folder))) {
      for (Path file : files.toList()) {
        Files.move(file, archive.resolve("sink", folder).resolve(file.getFileName()));
      }
    }
    awaitCounted(url, "1", "2");
  }

  private static void awaitCounted(String url, String... sequences) {
    String query = "SELECT sequence FROM custody.steps WHERE lines = 1 ORDER BY sequence";
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> Databases.run(url, query), List.of(sequences)::equals);
  }

  /** Returns the leader. */
  private Calls loseTheFirstOfTwoPayments(Path archive) throws IOException {
    sink.archiveIn(archive);
    var leader = new Calls(sink.elect(null));
    HashedRecord job = leader.open(sink.z1, "a");
    leader.write(sink.z1, step(job, 1, effect(1)));
    assertThat(archive(leader).getArchived()).isOne();
    leader.write(sink.z1, step(job, 2, effect(2)));
    Files.move(archive.resolve("sink"), archive.resolve("lost"));
    return leader;
  }

  private static Calls acceptLoss(Calls leader) {
    var accept = ArchivePaymentsRequest.newBuilder().setAcceptLostFiles(true);
    assertThat(
            leader
                .ask(Request.newBuilder().setArchivePayments(accept))
                .getArchivePayments()
                .getLost())
        .isOne();
    return leader;
  }

  private static ArchivePaymentsReply archive(Calls calls) {
    var all = ArchivePaymentsRequest.newBuilder().setBeforeMs(Long.MAX_VALUE);
    return calls.ask(Request.newBuilder().setArchivePayments(all)).getArchivePayments();
  }
}
