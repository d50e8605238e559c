package custody.core.sink.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class TablesTest {
  @Test
  void noTwoTablesShareALetter() throws IllegalAccessException {
    var letters = new ArrayList<Character>();
    for (Field table : Tables.class.getDeclaredFields()) {
      table.get(null).toString().chars().forEach(letter -> letters.add((char) letter));
    }

    assertThat(letters).contains('j', 'h').doesNotHaveDuplicates();
  }
}
