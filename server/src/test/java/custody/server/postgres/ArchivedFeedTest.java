package custody.server.postgres;

import static custody.server.postgres.Calls.effect;
import static custody.server.postgres.Calls.step;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import custody.api.ArchivePaymentsReply;
import custody.api.ArchivePaymentsRequest;
import custody.api.Request;
import custody.api.Write;
import custody.lineage.HashedRecord;
import java.nio.file.Path;
import java.time.Duration;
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
    sink.archive = archive;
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
    assertThat(archive).isEmptyDirectory();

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

  private static ArchivePaymentsReply archive(Calls calls) {
    var all = ArchivePaymentsRequest.newBuilder().setBeforeMs(Long.MAX_VALUE);
    return calls.ask(Request.newBuilder().setArchivePayments(all)).getArchivePayments();
  }
}
