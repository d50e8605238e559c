package custody.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.replication.proto.LogRecord;
import custody.replication.proto.Position;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What Raft's simulated disk takes for durable on return has really been synced by then. */
class DiskTest {
  private static final String SEGMENT = "replica/log/%020d".formatted(1);

  private Path root;
  private DataDirectory directory;
  private Disk disk;

  @BeforeEach
  void open(@TempDir Path temporary) throws IOException {
    root = temporary;
    directory = new DataDirectory(root);
    disk = new Disk(directory, Disk.load(directory, 4), Position.getDefaultInstance());
    disk.log().append(LogRecord.newBuilder().setIndex(1).setTerm(1).build());
  }

  @AfterEach
  void close() throws IOException {
    disk.close();
    directory.close();
  }

  @Test
  void dataOf030TakesTheFormatOf031WhenItIsClaimed() throws IOException {
    disk.save(disk.state().toBuilder().setVersion(3).build());
    disk.claim("owner");
    assertThat(Disk.load(directory, 5).getVersion()).isEqualTo(4);
  }

  @Test
  void anEarlierReleaseRefusesARaisedFormatWhateverIsSavedAfterwards() throws IOException {
    var vote = disk.state().toBuilder().setTerm(2).build();
    disk.raiseFormat(5);
    disk.save(vote);
    disk.claim("owner");

    assertThat(Disk.load(directory, 5).getTerm()).isEqualTo(2);
    assertThatThrownBy(() -> Disk.load(directory, 4))
        .hasMessageContaining("has format 5 and this release reads up to 4");
  }

  @Test
  void entriesAreWrittenAndThenSyncedAndOnlyThenGetTheirReceipt() throws IOException {
    assertThat(FileEvents.during(root, disk.log()::sync))
        .containsExactly("write " + SEGMENT, "sync " + SEGMENT, "write " + SEGMENT);
  }

  @Test
  void aVoteIsSyncedAndThenItsRename() throws IOException {
    assertThat(
            FileEvents.during(root, () -> disk.save(disk.state().toBuilder().setTerm(2).build())))
        .containsExactly("write replica/state.draft", "sync replica/state.draft", "sync replica");
  }

  @Test
  void aCrashWhileOutdatedDataIsDroppedKeepsTheVote() throws IOException {
    disk.save(disk.state().toBuilder().setTerm(2).build());
    close();
    Durable.rename(directory.replica(), root.resolve("outdated"));
    open(root);
    assertThat(disk.state().getTerm()).isEqualTo(2);
    assertThat(root.resolve("outdated")).doesNotExist();
  }

  @Test
  void aNewSegmentsNameIsSyncedBeforeItTakesEntries() throws IOException {
    disk.log().sync();
    assertThat(FileEvents.during(root, disk.log()::roll)).containsExactly("sync replica/log");
  }

  @Test
  void truncatedEntriesCannotComeBack() throws IOException {
    disk.log().sync();
    disk.log().roll();
    assertThat(FileEvents.during(root, () -> disk.log().truncateFrom(1)))
        .containsExactly("sync replica/log", "sync " + SEGMENT);
  }

  /**
   * A killed process leaves writes that only the kernel has, and the next one acknowledges them.
   */
  @Test
  void entriesFoundAtAStartAreSynced() throws IOException {
    disk.log().sync();
    disk.close();
    assertThat(
            FileEvents.during(
                root,
                () -> disk = new Disk(directory, disk.state(), Position.getDefaultInstance())))
        .containsExactly("sync replica/log", "sync " + SEGMENT, "write " + SEGMENT);
  }
}
