package custody.server.offsite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.protobuf.ByteString;
import custody.core.log.OffsiteEnd;
import custody.core.log.OffsiteFile;
import custody.core.offsite.LogFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectoryStorageTest {
  @TempDir Path root;

  @Test
  void ofManyWritersExactlyOneCreatesAFileAndItIsWhole() throws Exception {
    try (var threads = Executors.newFixedThreadPool(8)) {
      for (int file = 0; file < 20; file++) {
        String name = "a/" + file + "/file";
        List<Callable<Boolean>> writers =
            IntStream.range(0, 8)
                .<Callable<Boolean>>mapToObj(
                    writer -> () -> new DirectoryStorage(root).create(name, contents(writer)))
                .toList();

        List<Boolean> created = threads.invokeAll(writers).stream().map(Future::resultNow).toList();

        assertThat(created).containsOnlyOnce(true);
        assertThat(new DirectoryStorage(root).read(name))
            .isEqualTo(contents(created.indexOf(true)));
      }
    }
    assertThat(root.resolve("drafts")).isEmptyDirectory();
  }

  @Test
  void nothingIsWrittenWhereTheStorageIsNotMounted() {
    var unmounted = OffsiteLocation.of(root);

    assertThatIOException().isThrownBy(() -> unmounted.storage("sink").create("a/b", contents(0)));
    assertThatIOException()
        .isThrownBy(() -> new LogFiles(unmounted.storage("sink")).id("sink"))
        .withMessageContaining("no log is there");
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void onlyOldDraftsAreDeleted() throws IOException {
    Path drafts = Files.createDirectory(root.resolve("drafts"));
    Path old =
        Files.setLastModifiedTime(Files.createFile(drafts.resolve("1")), FileTime.fromMillis(1));
    Path inUse = Files.createFile(drafts.resolve("2"));

    assertThat(new DirectoryStorage(root).create("a", contents(0))).isTrue();

    assertThat(old).doesNotExist();
    assertThat(inUse).exists();
  }

  @Test
  void theLastFileIsFoundPastStrayFilesAndAFolderThatACrashLeftEmpty() throws IOException {
    var directory = OffsiteLocation.of(root);
    assertThat(directory.initialize("sink")).isTrue();
    var log = new LogFiles(directory.storage("sink"));
    assertThat(log.append(file(1))).isTrue();
    assertThat(log.append(file(2))).isTrue();
    Files.createDirectory(root.resolve("sink/log/entries/0000000000010000"));
    Files.createFile(root.resolve("sink/log/entries/0000000000000000/.nfs0001"));

    assertThat(log.last()).isEqualTo(file(2));
    assertThat(log.append(file(2))).isFalse();
    assertThatIOException().isThrownBy(() -> log.append(file(4))).withMessageContaining("missing");

    Files.delete(root.resolve("sink/log/header.pb.gz"));
    assertThatIOException()
        .as("no new header for old files")
        .isThrownBy(() -> directory.initialize("sink"));
    assertThat(root.resolve("sink/log/header.pb.gz")).doesNotExist();
  }

  @Test
  void aLinkThatIsRepeatedHasWorked() throws IOException {
    Path draft = Files.createFile(root.resolve("draft"));
    Path file = Files.createLink(root.resolve("file"), draft);
    Path alike = Files.createFile(root.resolve("alike"));

    assertThatNoException().isThrownBy(() -> DirectoryStorage.link(file, draft));
    assertThatIOException().isThrownBy(() -> DirectoryStorage.link(file, alike));
  }

  /** Like a client of NFS, this one sees another machine's change only once it opens the folder. */
  @Test
  void noLookupGoesByTheCache() throws IOException {
    Path folder = Files.createDirectory(root.resolve("folder"));
    Path file = folder.resolve("file");
    var cached =
        new DirectoryStorage(
            root,
            opened -> {
              if (opened.equals(folder) && !Files.deleteIfExists(file)) {
                Files.createFile(file);
              }
              return () -> {};
            });

    assertThat(cached.exists("folder/file")).isTrue();
    assertThat(cached.exists("folder/file")).isFalse();
    assertThat(cached.read("folder/file")).isNotNull();
    assertThat(cached.read("folder/file")).isNull();
  }

  private static OffsiteFile file(long number) {
    return OffsiteFile.newBuilder().setEnd(OffsiteEnd.newBuilder().setFile(number)).build();
  }

  private static ByteString contents(int writer) {
    return ByteString.copyFromUtf8(Integer.toString(writer).repeat(100_000));
  }
}
