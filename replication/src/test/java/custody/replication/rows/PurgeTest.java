package custody.replication.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import custody.replication.proto.LogRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeTest {
  private static final String FIRST = "Zq8-xK3_vT7";
  private static final String SECOND = "p0W+e5=Ry9u";

  @Test
  void eachPurgeRemovesWhatWasDeletedSinceTheLast(@TempDir Path directory) throws IOException {
    try (var store = new RowStore(directory, 1 << 20)) {
      WriteBehind rows = open(store);
      flush(rows, it -> it.put(key("s1"), StringValue.of(FIRST)));
      flush(rows, it -> it.put(key("s2"), StringValue.of(SECOND)));
      store.purge();
      assertThat(contents(directory)).contains(FIRST, SECOND);

      flush(rows, it -> it.delete(key("s2")));
      store.purge();
      assertThat(contents(directory)).contains(FIRST).doesNotContain(SECOND);
    }
  }

  @Test
  void aRowThatIsDeletedAndPutAgainLosesItsOldValue(@TempDir Path directory) throws IOException {
    try (var store = new RowStore(directory, 1 << 20)) {
      WriteBehind rows = open(store);
      flush(rows, it -> it.put(key("s1"), StringValue.of(FIRST)));
      store.purge();

      flush(
          rows,
          it -> {
            it.delete(key("s1"));
            it.put(key("s1"), StringValue.of(SECOND));
          });
      store.purge();

      assertThat(contents(directory)).contains(SECOND).doesNotContain(FIRST);
    }
  }

  @Test
  void aRestartBeforeThePurgeLeavesNothingBehind(@TempDir Path directory) throws IOException {
    try (var store = new RowStore(directory, 1 << 20)) {
      WriteBehind rows = open(store);
      flush(rows, it -> it.put(key("s1"), StringValue.of(FIRST)));
      flush(rows, it -> it.delete(key("s1")));
    }
    assertThat(contents(directory)).contains(FIRST);

    try (var store = new RowStore(directory, 1 << 20)) {
      var _ = open(store);
      store.purge();
      assertThat(contents(directory)).doesNotContain(FIRST);
    }
  }

  private static WriteBehind open(RowStore store) {
    WriteBehind rows = store.view(Runnable::run);
    rows.purgeDeletedFrom('s');
    return rows;
  }

  private static void flush(WriteBehind rows, Consumer<WriteBehind> change) {
    var record = LogRecord.newBuilder().setIndex(rows.appliedIndex() + 1).build();
    rows.apply(record, () -> change.accept(rows));
    rows.flush().run();
  }

  private static ByteString key(String text) {
    return ByteString.copyFromUtf8(text);
  }

  private static String contents(Path directory) throws IOException {
    var all = new StringBuilder();
    try (var files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    return all.toString();
  }
}
