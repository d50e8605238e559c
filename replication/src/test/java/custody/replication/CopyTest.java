package custody.replication;

import static custody.replication.Group.await;
import static custody.replication.StorageTest.contains;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.replication.proto.FilePart;
import custody.replication.proto.RowFile;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of the rows fetches only what is missing, and fits a disk that has room for one. */
class CopyTest {
  /** Few enough that the source compacts none, though each comes with up to three empty ones. */
  private static final int TABLES = 3;

  private static final int TABLE_BYTES = 1 << 20;

  @TempDir Path root;
  private final Tap tap = new Tap();

  @Test
  void aCopyThatCrashesAfterEveryFileFetchesNoneTwice() throws IOException {
    try (Group group = filled()) {
      int number = stopAFollower(group);
      group.wipe(number);
      for (int table = 1; table < TABLES; table++) {
        tap.allow(TABLE_BYTES * 3 / 2);
        group.start(number);
        await("the copy is cut off", () -> tap.bytesLeft.get() < 0);
        long whole = table;
        await("a table is stored", () -> wholeTables(group, number) == whole);
        group.crash(number);
      }
      tap.allow(TABLE_BYTES * 3 / 2);
      group.start(number);
      group.awaitAgreement();

      assertThat(tap.bytesLeft).hasPositiveValue();
      await("the copy is tidied", () -> !Files.exists(group.directory(number).resolve("incoming")));
    }
  }

  @Test
  void aReplicaThatCopiedOnceFetchesOnlyWhatIsNew() throws IOException {
    try (Group group = filled()) {
      int number = stopAFollower(group);
      group.wipe(number);
      group.start(number);
      group.awaitAgreement();
      group.stop(number);
      group.backUp(number);
      group.start(number);
      addTable(group);
      group.stop(number);
      group.rollBack(number);

      tap.allow(TABLE_BYTES * 3 / 2);
      var node = group.start(number);
      group.awaitAgreement();
      assertThat(node.book().loads).as("it needed a copy").isGreaterThan(1);
      assertThat(tap.bytesLeft).hasPositiveValue();
    }
  }

  @Test
  void aReplicaWithRoomForOneCopyDropsItsOwnAtItsNextStart() throws IOException {
    try (Group group = filled()) {
      int number = stopAFollower(group);
      group.backUp(number);
      group.start(number);
      addTable(group);
      group.stop(number);
      group.rollBack(number);
      // Its data seems to take twice the free space, and the copy to need all of it.
      long free = root.toFile().getUsableSpace();
      Path data = group.directory(number);
      try (var sparse = new RandomAccessFile(data.resolve("replica/bulk").toFile(), "rw")) {
        sparse.setLength(2 * free);
      }
      tap.change = part -> part.hasListing() && isBulky(data) ? withFileOf(free, part) : part;

      group.start(number);
      await("it stops", () -> !group.failures.isEmpty());
      assertThat(group.failures.removeFirst()).hasStackTraceContaining("no room for both");
      assertThat(data.resolve("replica/bulk")).exists();
      group.stop(number);
      group.start(number);
      await("it drops its data", () -> !isBulky(data));

      // Deleting a sparse file frees nothing, so the pretence costs one more start.
      await("it stops again", () -> !group.failures.isEmpty());
      assertThat(group.failures.removeFirst()).hasStackTraceContaining("too small");
      group.stop(number);
      group.start(number);
      group.awaitAgreement();
    }
  }

  @Test
  void aReplicaKeepsItsDataIfTheCopyWouldNotFitAnyway() throws IOException {
    try (Group group = filled()) {
      int number = stopAFollower(group);
      group.wipe(number);
      tap.change = part -> part.hasListing() ? withFileOf(Long.MAX_VALUE / 4, part) : part;
      group.start(number);
      await("it stops", () -> !group.failures.isEmpty());
      assertThat(group.failures.removeFirst()).hasStackTraceContaining("too small");
      assertThat(group.directory(number).resolve("replica/condemned")).doesNotExist();
    }
  }

  @Test
  void aSlowCopyKeepsNoErasedValueAtItsSourceNorOnceItIsAdopted() throws IOException {
    try (Group group = filled(new Retention(1 << 10, ofMillis(200), ofSeconds(2)))) {
      int number = stopAFollower(group);
      group.wipe(number);
      // More than flow control and the sockets hold, and over a minute's worth.
      for (int i = 0; i < 3; i++) {
        group.write(1, 15 << 20);
      }
      StorageTest.awaitCompacted(group);
      tap.change =
          part -> {
            Uninterruptibles.sleepUninterruptibly(ofMillis(600));
            return part;
          };
      group.start(number);
      await("the copy is under way", () -> tap.bytesLeft.get() < Long.MAX_VALUE);

      group.leader().propose("Zq8-xK3_vT7");
      group.leader().propose("erase");
      for (var node : group.nodes()) {
        Path data = group.directory(node.number());
        await(
            "the others' files lack it",
            () ->
                node.number() == number
                    || !(contains(data, "note-") || contains(data, "Zq8-xK3_vT7")));
      }

      tap.change = part -> part;
      await("it is rebuilt", () -> group.node(number).waitingFor().isEmpty());
      await("its own files lack it", () -> !contains(group.directory(number), "note-"));
    }
  }

  private Group filled() throws IOException {
    return filled(Group.BRIEF);
  }

  private Group filled(Retention retention) throws IOException {
    var group = new Group(root, 3, retention);
    group.interceptors.add(tap);
    group.startAll();
    for (int i = 0; i < TABLES; i++) {
      addTable(group);
    }
    return group;
  }

  private static void addTable(Group group) {
    group.write(1, TABLE_BYTES);
    group.awaitAgreement();
    StorageTest.awaitCompacted(group);
  }

  private static int stopAFollower(Group group) {
    int number = group.followers().getFirst().number();
    group.stop(number);
    return number;
  }

  private static long wholeTables(Group group, int number) {
    var files = group.directory(number).resolve("incoming/files").toFile().listFiles();
    return Stream.of(requireNonNull(files))
        .filter(file -> file.length() >= TABLE_BYTES && !file.getName().equals("draft"))
        .count();
  }

  private static boolean isBulky(Path data) {
    return Files.exists(data.resolve("replica/bulk")) || Files.exists(data.resolve("damaged/bulk"));
  }

  private static FilePart withFileOf(long size, FilePart part) {
    var changed = part.toBuilder();
    changed
        .getListingBuilder()
        .addFiles(
            RowFile.newBuilder().setName("bulk").setSize(size).setId(ByteString.fromHex("01")));
    return changed.build();
  }

  /**
   * Sees the parts of every copy as they arrive, and cuts the copy off once its bytes are spent.
   */
  private static final class Tap implements ClientInterceptor {
    final AtomicLong bytesLeft = new AtomicLong(Long.MAX_VALUE);
    volatile UnaryOperator<FilePart> change = part -> part;

    void allow(long bytes) {
      bytesLeft.set(bytes);
    }

    @Override
    public <O, I> ClientCall<O, I> interceptCall(
        MethodDescriptor<O, I> method, CallOptions options, Channel next) {
      return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
        @Override
        public void start(Listener<I> listener, Metadata headers) {
          super.start(
              new SimpleForwardingClientCallListener<>(listener) {
                @Override
                @SuppressWarnings("unchecked") // It replaces a part with a part.
                public void onMessage(I message) {
                  if (!(message instanceof FilePart part)) {
                    super.onMessage(message);
                  } else if (bytesLeft.addAndGet(-part.getData().size()) >= 0) {
                    super.onMessage((I) change.apply(part));
                  } else {
                    cancel("cut off", null);
                  }
                }
              },
              headers);
        }
      };
    }
  }
}
