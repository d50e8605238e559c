package custody.replication.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.Database;
import custody.replication.disk.DataDirectory;
import custody.replication.disk.Durable;
import custody.replication.proto.Changes;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Row;
import custody.replication.proto.Spans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Both ends of a copy on real databases, in one thread. A seed decides what each begins with, when
 * the source writes and how long messages take. It is played once for each of its steps, with a
 * crash there, and the copy must end as the source's rows were when it was called complete.
 */
class CopySimulationTest {
  private static final long CACHE_BYTES = 1 << 20;
  private static final int KEYS = 150;
  private static final int USUAL_SEEDS = 4;

  @TempDir Path root;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("copy.seeds", USUAL_SEEDS));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCrashAtAnyStepCostsOnlyTime(int seed) throws IOException {
    int step = 0;
    for (boolean crashed = true; crashed; step++) {
      try (var play = new Play(seed, step)) {
        crashed = play.run();
      }
      Durable.delete(root.resolve("play"));
    }
    // The shortest possible copy has six plays that crash, and the usual seeds have more.
    assertThat(step).as("plays").isGreaterThan(seed < USUAL_SEEDS ? 8 : 6);
  }

  /** The states in which a crash can leave {@link RowStore#adopt}. */
  @Test
  void aCrashWhileACopyIsAdoptedLeavesThatCopy() throws IOException {
    for (int filesLeft = 0; filesLeft < 10; filesLeft++) {
      Path replica = root.resolve("replica-" + filesLeft);
      Map<ByteString, Integer> copied;
      try (var own = new RowStore(replica, CACHE_BYTES);
          var source = new RowStore(root.resolve("source-" + filesLeft), CACHE_BYTES)) {
        write(own, new Random(1), KEYS);
        own.rocks().flush();
        write(source, new Random(2), KEYS);
        copied = contents(source);
        Durable.rename(source.checkpoint(), replica.resolve("rows.next"));
      }
      try (var files = Files.list(replica.resolve("rows"))) {
        for (Path file : files.sorted().skip(filesLeft).toList()) {
          Files.delete(file);
        }
      }
      try (var reopened = new RowStore(replica, CACHE_BYTES)) {
        assertThat(contents(reopened)).isEqualTo(copied);
      }
    }
  }

  @Test
  void bigRowsMakeForFewerSpansInARound() throws IOException {
    try (var directory = new DataDirectory(root.resolve("data"));
        var own = new RowStore(directory.replica(), CACHE_BYTES);
        var incoming = new Incoming(directory, own)) {
      var changes = Changes.newBuilder();
      for (int row = 0; row < 9; row++) {
        changes
            .addRowsBuilder()
            .setKey(ByteString.copyFromUtf8("b" + row))
            .setValue(ByteString.copyFrom(new byte[512 << 10]));
      }
      incoming.apply(changes.build());
      Spans spans = incoming.spansFrom(ByteString.EMPTY, 8);
      assertThat(spans.getSpansCount()).isEqualTo(2);
      assertThat(spans.getSpans(1).getLimit().toStringUtf8()).isEqualTo("b2");
    }
  }

  /** Each answer takes one span here, and 16 MiB in use, so this is a site that writes 25 MB/s. */
  @Test
  void aLongComparisonKeepsUpWithABusySource() throws IOException {
    try (var source = new RowStore(root.resolve("source"), CACHE_BYTES);
        var directory = new DataDirectory(root.resolve("data"));
        var own = new RowStore(directory.replica(), CACHE_BYTES);
        var incoming = new Incoming(directory, own)) {
      for (int row = 0; row < 20; row++) {
        var key = ByteString.copyFromUtf8("b%02d".formatted(row));
        var value = ByteString.copyFrom(new byte[60 << 10]);
        source.rocks().write(0, sink -> sink.accept(key.toByteArray(), value.toByteArray()));
        incoming.apply(
            Changes.newBuilder().addRows(Row.newBuilder().setKey(key).setValue(value)).build());
      }
      try (Outgoing outgoing = source.copy()) {
        ByteString from = ByteString.EMPTY;
        do {
          Spans spans = incoming.spansFrom(from, 1);
          incoming.apply(outgoing.compare(spans.getSpansList()));
          from = spans.getSpans(0).getLimit();
          writeLongKeys(source, "a" + from.toStringUtf8(), 3000);
        } while (!from.isEmpty());
        Changes last;
        do {
          last = outgoing.next();
          incoming.apply(last);
        } while (!last.getComplete());
      }
      incoming.flush();
      incoming.close();
      own.adopt(incoming.database(), Instant.now());
      assertThat(contents(own).equals(contents(source))).as("the copy equals its source").isTrue();
    }
  }

  private static void writeLongKeys(RowStore store, String prefix, int count) {
    store
        .rocks()
        .write(
            0,
            sink -> {
              for (int i = 0; i < count; i++) {
                sink.accept("%s%01000d".formatted(prefix, i).getBytes(UTF_8), new byte[1]);
              }
            });
  }

  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final class Play implements AutoCloseable {
    private final Random random;
    private final RowStore source;
    private final DataDirectory directory;
    private final RowStore own;
    private int stepsLeft;
    private Map<ByteString, Integer> expected = Map.of();

    Play(int seed, int crashAt) throws IOException {
      random = new Random(seed);
      stepsLeft = crashAt;
      source = new RowStore(root.resolve("play/source"), CACHE_BYTES);
      directory = new DataDirectory(root.resolve("play/data"));
      own = new RowStore(directory.replica(), CACHE_BYTES);
      write(source, new Random(seed), KEYS);
      switch (seed % 4) {
        case 0 -> {}
        case 1 -> write(own, new Random(seed), KEYS);
        case 2 -> write(own, new Random(~seed), KEYS);
        default -> {
          try (var damaged = new RowStore(directory.damaged(), CACHE_BYTES)) {
            write(damaged, new Random(seed), KEYS);
            damaged.rocks().flush();
          }
        }
      }
      write(source, random, KEYS / 4);
    }

    /** Returns whether it reached the step at which it was to crash. */
    boolean run() throws IOException {
      Map<ByteString, Integer> before = contents(own);
      Path copy;
      try {
        copy = attempt();
      } catch (Crash _) {
        assertThat(contents(own)).isEqualTo(before);
        write(source, random, 10);
        copy = attempt();
      }
      own.adopt(copy, Instant.now());
      assertThat(contents(own)).as("the copy equals its source").isEqualTo(expected);
      return stepsLeft < 0;
    }

    /** Closing flushes nothing, so it loses what a crash would. */
    private Path attempt() throws IOException {
      try (var incoming = new Incoming(directory, own);
          Outgoing outgoing = source.copy()) {
        step(incoming);
        incoming.salvage();
        Queue<Changes> inFlight = new ArrayDeque<>();
        ByteString from = ByteString.EMPTY;
        do {
          Spans spans = incoming.spansFrom(from, 3);
          step(incoming);
          deliver(inFlight, incoming, 0);
          inFlight.add(outgoing.compare(spans.getSpansList()));
          from = spans.getSpansList().getLast().getLimit();
        } while (!from.isEmpty());
        Changes last;
        do {
          step(incoming);
          last = outgoing.next();
          expected = last.getComplete() ? contents(source) : Map.of();
          inFlight.add(last);
          deliver(inFlight, incoming, random.nextInt(3));
        } while (!last.getComplete());
        deliver(inFlight, incoming, 0);
        incoming.flush();
        step(incoming);
        return incoming.database();
      }
    }

    private void deliver(Queue<Changes> inFlight, Incoming incoming, int left) throws IOException {
      while (inFlight.size() > left) {
        incoming.apply(inFlight.remove());
        step(incoming);
      }
    }

    private void step(Incoming incoming) throws IOException {
      if (stepsLeft-- == 0) {
        throw new Crash();
      }
      switch (random.nextInt(8)) {
        case 0 -> incoming.flush();
        case 1 -> incoming.purgeEvery(Duration.ZERO);
        default -> write(source, random, random.nextInt(6));
      }
    }

    @Override
    public void close() throws IOException {
      source.close();
      own.close();
      directory.close();
    }
  }

  /** Each key has one of three values or none, so rows often change and change back. */
  private static void write(RowStore store, Random random, int count) {
    WriteBehind rows = store.view(Runnable::run);
    rows.purgeDeletedFrom('a');
    rows.apply(
        LogRecord.newBuilder().setIndex(rows.appliedIndex() + 1).build(),
        () -> {
          for (int i = 0; i < count; i++) {
            int number = random.nextInt(KEYS);
            var key = ByteString.copyFromUtf8("%c%d".formatted('a' + number % 3, number));
            int version = random.nextInt(4);
            byte[] value = new byte[version * version * (number % 7 == 0 ? 8000 : 1500)];
            new Random(number).nextBytes(value);
            var largeKey =
                ByteString.copyFromUtf8("%c%d".formatted(Database.LARGE_VALUES, number % 20));
            if (version == 3) {
              rows.delete(key);
              rows.delete(largeKey);
            } else {
              rows.put(key, value);
              rows.putLarge(largeKey, ByteString.copyFrom(value));
            }
          }
        });
    var _ = requireNonNull(rows.share());
  }

  private static Map<ByteString, Integer> contents(RowStore store) {
    var hashes = new HashMap<ByteString, Integer>();
    store
        .rocks()
        .scan(
            new byte[0],
            null,
            (key, value) -> hashes.put(ByteString.copyFrom(key), Arrays.hashCode(value)) == null);
    return hashes;
  }
}
