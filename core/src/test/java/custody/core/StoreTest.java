package custody.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import custody.api.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreTest {
  private final MemoryStore store = new MemoryStore();

  private void put(ByteString key, String value) {
    store.put(key, StringValue.of(value));
  }

  @Test
  void aNameIsNoPrefixOfALongerOneAndNumbersSortByValue() {
    put(Key.of('t', "job", 256), "256");
    put(Key.of('t', "job", 255), "255");
    put(Key.of('t', "job-2", 1), "other job");
    var seen = new ArrayList<String>();

    store.forEach(Key.of('t', "job"), StringValue.parser(), (_, row) -> seen.add(row.getValue()));

    assertThat(seen).containsExactly("255", "256");
    assertThat(Key.name(Key.of('t', "zürich", 7))).isEqualTo("zürich");
  }

  @Test
  void aSharedViewThatIsReadLaterHasTheRowsThatWereHeldBackSince() {
    var held = new StringBuilder("first");
    store.holdBack(() -> put(Key.of('t'), held.toString()));
    Store.Shared shared = store.share();
    held.append(" and second");

    var _ =
        shared.read(rows -> {
          assertThat(rows.get(Key.of('t'), StringValue.parser()))
              .isEqualTo(StringValue.of("first and second"));
          return Reply.newBuilder();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void pagesVisitEachRowOnce(int limit) {
    List.of("a", "ab", "b").forEach(name -> put(Key.of('t', name), name));
    put(Key.of('u', "a"), "other table");
    var seen = new ArrayList<String>();

    for (ByteString after = ByteString.EMPTY; after != null; ) {
      after =
          store.page(
              Key.of('t'),
              after,
              limit,
              StringValue.parser(),
              (_, row) -> seen.add(row.getValue()));
    }

    assertThat(seen).containsExactly("a", "ab", "b");
  }
}
