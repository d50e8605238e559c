package custody.server.offsite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parsing an address opens no connection. */
final class OffsiteLocationTest {
  @Test
  void eachShardHasItsOwnPrefix() {
    assertThat(OffsiteLocation.parse("s3://ledger/a/b/?region=here").storage("sink"))
        .hasToString("s3://ledger/a/b/sink/log/");
  }

  @Test
  void aBucketsNameNeedNotBeAHostsName() {
    assertThat(OffsiteLocation.parse("s3://ledger.2027?region=here").storage("sink"))
        .hasToString("s3://ledger.2027/sink/log/");
  }

  /** Opening a pipe that nobody writes to hangs, as a call to a dead file server does. */
  @Test
  void aLeadersCallToADirectoryIsRepeatedIfItHangs(@TempDir Path root) throws Exception {
    var location = OffsiteLocation.of(root);
    assertThat(location.initialize("sink")).isTrue();
    Path header = root.resolve("sink/log/header.pb.gz");
    Path aside = Files.move(header, root.resolve("aside"));
    assertThat(new ProcessBuilder("mkfifo", header.toString()).start().waitFor()).isZero();
    Offsite offsite = location.forTerm("sink", Runnable::run, 1000, Duration.ofMillis(200));
    var id = new CompletableFuture<Object>();

    offsite.run(() -> new LogFiles(offsite.storage()).id("sink"), id::complete, id::complete);
    assertThat(id.copy()).failsWithin(Duration.ofMillis(500));
    Files.move(aside, header, StandardCopyOption.REPLACE_EXISTING);

    assertThat(id).succeedsWithin(Duration.ofMinutes(1)).isInstanceOf(ByteString.class);
  }

  @Test
  void aProbeFailsWhereTheLogCanBeReadButNotWritten(@TempDir Path root) throws IOException {
    var location = OffsiteLocation.of(root);
    assertThat(location.initialize("sink")).isTrue();
    location.probe("sink");
    assertThat(root.resolve("sink/log").toFile().list()).containsOnly("drafts", "header.pb.gz");

    // No file can be drafted now, whoever runs this test.
    Files.delete(root.resolve("sink/log/drafts"));
    Files.createFile(root.resolve("sink/log/drafts"));

    assertThatIOException().isThrownBy(() -> location.probe("sink"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://ledger",
        "s3:/ledger?region=here",
        "s3://key:secret@ledger?region=here",
        "s3://ledger?region=here&endpiont=https://s3.example",
        "s3://ledger?region=here&endpoint=http://s3.example"
      })
  void anAddressThatIsIncompleteOrUnsafeIsRefused(String address) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> OffsiteLocation.parse(address))
        .withMessageContaining("bucket");
  }
}
