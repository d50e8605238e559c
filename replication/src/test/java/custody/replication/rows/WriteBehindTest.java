package custody.replication.rows;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Int32Value;
import custody.replication.RowReader;
import custody.replication.proto.LogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBehindTest {
  private static final byte[] ALPHABET = {1, 0x7f, (byte) 0x80, (byte) 0xff};

  private final Random random = new Random(1);

  @Test
  void anotherThreadSeesAllThatWasAppliedAndTheLoopNeverWaits(@TempDir Path directory)
      throws Exception {
    var batches = new ArrayDeque<Runnable>();
    var count = new AtomicInteger();
    try (var store = new RowStore(directory, 1 << 20)) {
      WriteBehind rows = store.view(batches::add);
      rows.holdBack(() -> rows.put(ByteString.copyFromUtf8("k"), Int32Value.of(count.get())));
      rows.apply(LogRecord.newBuilder().setIndex(1).build(), count::incrementAndGet);
      RowReader.Shared shared = requireNonNull(rows.share());
      var read = new FutureTask<>(() -> shared.read(WriteBehindTest::valueOfK));
      Thread.startVirtualThread(read);
      rows.apply(LogRecord.newBuilder().setIndex(2).build(), count::incrementAndGet);
      assertThat(rows.share()).isNull();

      batches.remove().run();
      assertThat(read.get()).isEqualTo(Int32Value.of(1));
      assertThat(rows.share()).isNotNull();
      assertThat(rows.share()).isNotNull();
      assertThat(batches).hasSize(1);
      Int32Value whileABatchIsWritten =
          shared.read(still -> {
            batches.remove().run();
            return valueOfK(still);
          });
      assertThat(whileABatchIsWritten).isEqualTo(Int32Value.of(1));
      assertThat(shared.read(WriteBehindTest::valueOfK)).isEqualTo(Int32Value.of(2));
    }
  }

  private static Int32Value valueOfK(RowReader rows) {
    return requireNonNull(rows.get(ByteString.copyFromUtf8("k"), Int32Value.parser()));
  }

  @Test
  void behavesLikeASortedMapAndRestartsAtItsLastFlush(@TempDir Path directory) throws IOException {
    var model = new TreeMap<ByteString, Int32Value>(ByteString.unsignedLexicographicalComparator());
    var flushed = new TreeMap<>(model);
    long flushedIndex = 0;
    for (int start = 0; start < 5; start++) {
      try (var store = new RowStore(directory, 1 << 20);
          var writer = Executors.newSingleThreadExecutor()) {
        WriteBehind rows = store.view(writer);
        rows.onlyGrows((char) ALPHABET[0]);
        assertThat(rows.appliedIndex()).isEqualTo(flushedIndex);
        model.clear();
        model.putAll(flushed);
        List<ByteString> keys = List.of();
        IntFunction<@Nullable Int32Value> ahead = _ -> null;
        Executor withRows = Runnable::run;
        for (int step = 0; step < 1000; step++) {
          var record = LogRecord.newBuilder().setIndex(rows.appliedIndex() + 1).build();
          rows.apply(record, () -> change(rows, model));
          if (random.nextInt(100) == 0) {
            rows.flush().run();
            flushed = new TreeMap<>(model);
            flushedIndex = rows.appliedIndex();
          }
          compare(rows, model);
          for (int i = 0; i < keys.size(); i++) {
            assertThat(ahead.apply(i)).isEqualTo(model.get(keys.get(i)));
          }
          for (ByteString key : keys) {
            withRows.execute(
                () -> assertThat(rows.get(key, Int32Value.parser())).isEqualTo(model.get(key)));
          }
          if (random.nextInt(150) == 0) {
            keys = Stream.generate(() -> key(1 + random.nextInt(2))).limit(8).toList();
            ahead = rows.getAhead(keys, Int32Value.parser());
            withRows = rows.readAhead(keys);
          }
        }
      }
    }
  }

  @Test
  void aRowThatWasHeldBackIsStoredWithItsEntry(@TempDir Path directory) throws IOException {
    ByteString key = key(1);
    var count = new AtomicInteger();
    try (var store = new RowStore(directory, 1 << 20)) {
      WriteBehind rows = store.view(Runnable::run);
      rows.holdBack(() -> rows.put(key, Int32Value.of(count.get()).toByteArray()));
      for (int index = 1; index <= 5; index++) {
        rows.apply(LogRecord.newBuilder().setIndex(index).build(), count::incrementAndGet);
        if (index == 3) {
          rows.flush().run();
        }
      }
    }

    try (var store = new RowStore(directory, 1 << 20)) {
      WriteBehind rows = store.view(Runnable::run);
      assertThat(rows.appliedIndex()).isEqualTo(3);
      assertThat(rows.get(key, Int32Value.parser())).isEqualTo(Int32Value.of(3));
    }
  }

  @Test
  void onlyATableThatGrowsIsStoredAheadOfItsEntries(@TempDir Path directory) throws IOException {
    var page = BytesValue.of(ByteString.copyFrom(new byte[256 << 10]));
    ByteString grown = ByteString.copyFromUtf8("g1");
    try (var store = new RowStore(directory, 1 << 20)) {
      WriteBehind rows = store.view(Runnable::run);
      rows.onlyGrows('g');
      rows.holdBack(() -> rows.put(ByteString.copyFromUtf8("k"), Int32Value.of(1)));
      for (int index = 1; index <= 20; index++) {
        ByteString name = ByteString.copyFromUtf8("" + index);
        rows.apply(
            LogRecord.newBuilder().setIndex(index).build(),
            () -> {
              rows.put(grown.substring(0, 1).concat(name), page);
              rows.put(name, Int32Value.of(1));
            });
        assertThat(rows.get(grown, BytesValue.parser())).isEqualTo(page);
      }

      WriteBehind stored = store.view(Runnable::run);
      assertThat(stored.appliedIndex()).isZero();
      assertThat(stored.get(grown, BytesValue.parser())).isEqualTo(page);
      assertThat(stored.get(ByteString.copyFromUtf8("1"), Int32Value.parser())).isNull();
      assertThat(stored.get(ByteString.copyFromUtf8("k"), Int32Value.parser())).isNull();
    }
  }

  private void change(WriteBehind rows, Map<ByteString, Int32Value> model) {
    ByteString key = key(1 + random.nextInt(3));
    if (random.nextInt(3) == 0) {
      rows.delete(key);
      model.remove(key);
    } else {
      var value = Int32Value.of(random.nextInt(4));
      if (random.nextBoolean()) {
        rows.put(key, value.toByteArray());
      } else {
        rows.putLater(key, value::toByteArray);
      }
      model.put(key, value);
    }
  }

  private void compare(WriteBehind rows, SortedMap<ByteString, Int32Value> model) {
    ByteString key = key(1 + random.nextInt(3));
    assertThat(rows.get(key, Int32Value.parser())).isEqualTo(model.get(key));

    ByteString prefix = key(random.nextInt(3));
    ByteString from = key(random.nextInt(3));
    int limit = 1 + random.nextInt(30);
    var found = new ArrayList<Map.Entry<ByteString, Int32Value>>();
    rows.scan(
        prefix,
        from,
        Int32Value.parser(),
        (k, v) -> found.add(Map.entry(k, v)) && found.size() < limit);
    assertThat(found)
        .isEqualTo(
            model.tailMap(from).entrySet().stream()
                .filter(row -> row.getKey().startsWith(prefix))
                .limit(limit)
                .toList());
  }

  private ByteString key(int length) {
    byte[] key = new byte[length];
    for (int i = 0; i < length; i++) {
      key[i] = ALPHABET[random.nextInt(ALPHABET.length)];
    }
    return ByteString.copyFrom(key);
  }
}
