package custody.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import custody.api.ListPaymentsReply;
import custody.api.Payment;
import custody.core.log.ArchiveFile;
import custody.core.log.SinkMessage;
import custody.core.sink.archive.ArchiveFiles;
import custody.lineage.Hashes;
import custody.server.Siblings;
import custody.server.offsite.OffsiteLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SharedArchiveTest {
  private static final List<Payment> PAYMENTS = List.of(payment(1, "a"), payment(2, "b"));

  private final Path shared;
  private final List<SharedArchive> replicas = new ArrayList<>();
  private @Nullable Path offsite;

  SharedArchiveTest(@TempDir Path shared) throws IOException {
    this.shared = shared;
    ArchiveStore.inDirectory(shared, "sink", /* holdsLog= */ false).create();
  }

  @Test
  void aFileThatEveryReplicaReadsIsWrittenAndGivesEachBlock() {
    ArchiveFiles files = start(shared, shared);
    write(files, PAYMENTS);
    assertThat(read(files, 1)).containsExactly(PAYMENTS.get(1));
  }

  @Test
  void aReplicaWithAnotherDirectoryOrNoneStopsIt(@TempDir Path other) {
    assertThatThrownBy(() -> write(start(shared, other), PAYMENTS))
        .hasMessageContaining("replica 2 has not: cannot read " + other);
    assertThatThrownBy(() -> write(start(shared, null), PAYMENTS))
        .hasMessageContaining("--set archive=");
  }

  @Test
  void aFileThatWasWrittenEarlierIsCheckedByEveryReplica(@TempDir Path other) throws IOException {
    write(start(shared, shared), PAYMENTS);
    check(start(shared, shared));

    assertThatThrownBy(() -> check(start(shared, other))).hasMessageContaining("replica 2 has not");
    var directory = new ArchiveDirectory(shared, "sink", /* holdsLog= */ false);
    directory.write(describe(PAYMENTS), List.of(block(PAYMENTS.getFirst()), ByteString.EMPTY));
    assertThatThrownBy(() -> check(start(shared, shared))).hasMessageContaining("is damaged");
  }

  private static void check(ArchiveFiles files) {
    var done = new CompletableFuture<Boolean>();
    files.check(describe(PAYMENTS), () -> done.complete(true), done::completeExceptionally);
    done.join();
  }

  @Test
  void theDraftThatACrashLeftIsRemoved() throws IOException {
    Path folder = Files.createDirectories(shared.resolve("sink", "0".repeat(16)));
    Path draft = Files.createFile(folder.resolve("1.draft"));
    write(start(shared, shared), PAYMENTS);
    assertThat(draft).doesNotExist();
    assertThat(folder).isDirectoryContaining("glob:**.zip");
  }

  @Test
  void onlyItsOwnerCanReadAFile() throws IOException {
    write(start(shared, shared), PAYMENTS);
    try (var paths = Files.walk(shared)) {
      Path file = paths.filter(Files::isRegularFile).findFirst().orElseThrow();
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void aMissingMountIsNotCreated() {
    Path missing = shared.resolve("missing");
    assertThatThrownBy(() -> write(start(missing, missing), PAYMENTS))
        .hasMessageContaining("is not a directory");
    assertThat(missing).doesNotExist();
  }

  @Test
  void nothingIsWrittenInADirectoryThatNoCommandHasMadeAnArchive(@TempDir Path mountPoint) {
    assertThatThrownBy(() -> write(start(mountPoint, mountPoint), PAYMENTS))
        .hasMessageContaining("custody ledger init-archive");
    assertThat(mountPoint).isEmptyDirectory();
  }

  @Test
  void nothingIsWrittenUnderTheMountPointOfTheOffsiteLog() throws IOException {
    Files.delete(shared.resolve("sink"));
    offsite = shared;
    assertThatThrownBy(() -> write(start(shared, shared), PAYMENTS))
        .hasMessageContaining("Mount its storage");
    assertThat(shared).isEmptyDirectory();

    assertThat(OffsiteLocation.of(shared).initialize("sink")).isTrue();
    write(start(shared, shared), PAYMENTS);
  }

  @Test
  void anArchiveThatHasItsOwnDirectoryGetsALabelThatItsMountPointLacks(@TempDir Path mountPoint) {
    ByteString block = ListPaymentsReply.newBuilder().setNext(7).build().toByteString();
    var label = ArchiveFile.newBuilder();
    label.addBlocksBuilder().setHash(Hashes.sha256(block));
    ArchiveFiles files = start(shared, shared);
    assertThat(files.needsLabel()).isTrue();
    var written = new CompletableFuture<Boolean>();
    files.write(
        label.build(),
        List.of(block),
        () -> written.complete(true),
        written::completeExceptionally);
    written.join();

    var mounted = new CompletableFuture<List<Payment>>();
    files.read(label.build(), 0, mounted::complete, mounted::completeExceptionally);
    var away = new CompletableFuture<List<Payment>>();
    start(mountPoint, null).read(label.build(), 0, away::complete, away::completeExceptionally);

    assertThat(mounted.join()).isEmpty();
    assertThatThrownBy(away::join).hasMessageContaining(mountPoint + "/sink/label-");
    offsite = shared;
    assertThat(start(shared, shared).needsLabel()).isFalse();
  }

  @Test
  void otherPaymentsUnderTheSameSequencesReplaceNothing() {
    ArchiveFiles files = start(shared, shared);
    write(files, PAYMENTS);
    write(files, List.of(payment(1, "x"), payment(2, "y")));
    assertThat(read(files, 0)).containsExactly(PAYMENTS.getFirst());
  }

  @Test
  void noDamageGivesAWrongPayment() throws IOException {
    ArchiveFiles files = start(shared, shared);
    write(files, PAYMENTS);
    Path path =
        new ArchiveDirectory(shared, "sink", /* holdsLog= */ false).pathOf(describe(PAYMENTS));
    byte[] whole = Files.readAllBytes(path);
    int refused = 0;
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 4;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, at))) {
        Files.write(path, damaged);
        try {
          assertThat(read(files, 0)).containsExactly(PAYMENTS.getFirst());
        } catch (RuntimeException e) {
          assertThat(e).hasMessageContaining("cannot read " + path);
          refused++;
        }
      }
    }
    assertThat(refused).isGreaterThan(whole.length);
  }

  /** Opening a pipe that nobody writes to hangs, as a call to a dead file server does. */
  @Test
  void aFileIsReadAgainThoughEarlierCallsHangForEver() throws IOException, InterruptedException {
    write(start(shared, shared), PAYMENTS);
    Path path =
        new ArchiveDirectory(shared, "sink", /* holdsLog= */ false).pathOf(describe(PAYMENTS));
    Path aside = Files.move(path, shared.resolve("aside"));
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    ArchiveFiles files =
        new SharedArchive(storeIn(shared), siblingsOf(0), Duration.ofMillis(200))
            .filesFor(Runnable::run);
    for (int call = 0; call < 10; call++) {
      assertThatThrownBy(() -> read(files, 0)).hasMessageContaining("it takes too long");
    }

    Files.move(aside, path, StandardCopyOption.REPLACE_EXISTING);

    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> read(files, 0).equals(PAYMENTS.subList(0, 1)));
  }

  private @Nullable ArchiveStore storeIn(@Nullable Path root) {
    return root == null ? null : ArchiveStore.inDirectory(root, "sink", root.equals(offsite));
  }

  /** Returns the leader's view. */
  private ArchiveFiles start(Path ofTwo, @Nullable Path ofThird) {
    replicas.clear();
    replicas.add(new SharedArchive(storeIn(ofTwo), siblingsOf(0)));
    replicas.add(new SharedArchive(storeIn(ofTwo), siblingsOf(1)));
    replicas.add(new SharedArchive(storeIn(ofThird), siblingsOf(2)));
    return replicas.getFirst().filesFor(Runnable::run);
  }

  private Siblings siblingsOf(int self) {
    return new Siblings() {
      @Override
      public Set<Integer> others() {
        return Set.of(1, 2);
      }

      @Override
      public void tell(int member, MessageLite message) {
        replicas.get(member).onMessage(self, ((SinkMessage) message).getArchive());
      }

      @Override
      public Set<Integer> all() {
        return Set.of(0, 1, 2);
      }
    };
  }

  private static void write(ArchiveFiles files, List<Payment> payments) {
    var done = new CompletableFuture<Boolean>();
    List<ByteString> blocks = payments.stream().map(SharedArchiveTest::block).toList();
    files.write(describe(payments), blocks, () -> done.complete(true), done::completeExceptionally);
    done.join();
  }

  private static List<Payment> read(ArchiveFiles files, int block) {
    var done = new CompletableFuture<List<Payment>>();
    files.read(describe(PAYMENTS), block, done::complete, done::completeExceptionally);
    return done.join();
  }

  private static ArchiveFile describe(List<Payment> payments) {
    var file = ArchiveFile.newBuilder().setFirst(1).setLast(payments.size());
    for (Payment payment : payments) {
      file.addBlocksBuilder().setLast(payment.getSequence()).setHash(Hashes.sha256(block(payment)));
    }
    return file.build();
  }

  private static ByteString block(Payment payment) {
    return ListPaymentsReply.newBuilder().addPayments(payment).build().toByteString();
  }

  private static Payment payment(long sequence, String job) {
    return Payment.newBuilder().setSequence(sequence).setJob(job).build();
  }
}
