package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.core.Store;
import custody.core.migration.Format2Transfers;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class KeysTest {
  @Test
  void noTwoTablesShareALetter() throws IllegalAccessException {
    var letters = new ArrayList<>(List.of(Store.LARGE_VALUES, Format2Transfers.TABLE));
    for (Field table : Keys.class.getDeclaredFields()) {
      switch (table.get(null)) {
        case Character letter -> letters.add(letter);
        case ByteString key -> letters.add((char) key.byteAt(0));
        default -> {}
      }
    }

    assertThat(letters).contains('a', 'z').doesNotHaveDuplicates();
  }
}
