package custody.keys;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Site;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.FederationWatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FederationWatchTest {
  private static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1");

  /** As after a `chmod`, which leaves a file's time alone, or a copy that sets it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileIsReadAgainThoughItsTimeIsTheSame(boolean wasReadable, @TempDir Path home)
      throws IOException {
    Site zone = SiteKeys.create(home.resolve("z01"), "z01", ADDRESSES);
    Site sink = SiteKeys.create(home.resolve("sink"), "sink", ADDRESSES);
    var directory = new Directory(FederationFile.of(List.of(zone, sink)));
    Path file = Files.writeString(home.resolve("federation.json"), "unreadable");
    if (wasReadable) {
      FederationFile.write(file, directory.federation());
    }
    FileTime time = Files.getLastModifiedTime(file);
    var watch = new FederationWatch(file, directory, _ -> true);
    watch.refresh();

    Site newer = Rotation.addAuthority(home.resolve("z01"));
    FederationFile.write(file, FederationFile.of(List.of(newer, sink)));
    Files.setLastModifiedTime(file, time);
    watch.refresh();

    assertThat(directory.site("z01")).isEqualTo(newer);
  }
}
