package custody.server.offsite;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import custody.api.RecordType;
import custody.core.Committed;
import custody.core.log.Command;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Storage;
import custody.core.sink.restore.LogClaim;
import custody.lineage.OpenBundle;
import custody.server.RevivedSite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An off-site log that 0.4.1 wrote. See {@code fixtures/record-log}. */
final class ReleasedLogTest {
  private final Path home;
  private final Storage storage;

  ReleasedLogTest(@TempDir Path home) throws IOException {
    this.home = home;
    RevivedSite.unpack("0.4.1-log", home);
    storage = OffsiteLocation.of(home).storage("sink");
  }

  /** So replicas of both releases, which apply the same entries, stay equal. */
  @Test
  void itsEntriesLeadToTheVeryRowsThatThatReleaseComputed() throws IOException {
    long timeMs = requireNonNull(new BackupFiles(storage).newest()).manifest().getTimeMs();

    var check = BackupCheck.compare(storage, "sink", 2, timeMs, home.resolve("rows"), (_, _) -> {});

    assertThat(check.fromBackup()).isOne();
    assertThat(check.payments()).isGreaterThan(100);
  }

  @Test
  void thoseEntriesAreOfManyKinds() throws IOException {
    List<Command> commands = commands();

    assertThat(commands)
        .anyMatch(Command::hasAddArchiveFile)
        .anyMatch(Command::hasFreePayments)
        .anyMatch(Command::hasDeclareLost);
    List<OpenBundle> bundles =
        commands.stream()
            .flatMap(it -> it.getSinkCall().getRequest().getAdvance().getBundlesList().stream())
            .map(OpenBundle::open)
            .toList();
    assertThat(bundles)
        .flatMap(OpenBundle::records)
        .map(it -> it.record().getType())
        .contains(RecordType.ADMIT, RecordType.ABORT, RecordType.RETURN, RecordType.RETIRE);
    assertThat(bundles).anyMatch(it -> it.bundle().getCertificate().getRosterVersion() == 2);
  }

  @Test
  void noRecoveryClaimsIt() throws IOException {
    var log = new LogFiles(storage);
    var last = log.last();

    assertThatIOException()
        .isThrownBy(
            () -> new LogClaim(storage, "sink").take("", 4, 1, /* importsDatabase= */ false))
        .withMessageContaining("custody finalize");
    assertThat(log.last()).isEqualTo(last);
  }

  @Test
  void soItFailsTheCheckOfItsBackups() throws IOException {
    long timeMs = requireNonNull(new BackupFiles(storage).newest()).manifest().getTimeMs();

    assertThatIOException()
        .isThrownBy(() ->
            BackupCheck.run(storage, "sink", "", 2, timeMs, home.resolve("rows"), (_, _) -> {}))
        .withMessageContaining("custody finalize");
  }

  private List<Command> commands() throws IOException {
    var log = new LogFiles(storage);
    var commands = new ArrayList<Command>();
    long last = requireNonNull(log.last()).getEnd().getFile();
    for (long file = 1; file <= last; file++) {
      log.read(file)
          .getEntriesList()
          .forEach(it -> commands.addAll(Committed.parse(it).commands()));
    }
    return commands;
  }
}
