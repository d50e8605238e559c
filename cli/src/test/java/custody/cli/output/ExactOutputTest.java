package custody.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;

class ExactOutputTest {
  @Property
  void escapedTextIsNoFormulaAndComesBack(@ForAll @Chars({'\'', '=', '-', ' ', 'a'}) String text) {
    String cell = Formulas.escape(text);
    assertThat(cell.stripLeading()).doesNotStartWith("=").doesNotStartWith("-");
    assertThat(Formulas.unescape(cell)).isEqualTo(text);
  }

  @Example
  void aNumberThatADoubleWouldRoundIsAString() {
    assertThat(Json.text(List.of(9_007_199_254_740_991L, 9_007_199_254_740_993L, Long.MIN_VALUE)))
        .isEqualTo("[9007199254740991,\"9007199254740993\",\"-9223372036854775808\"]");
  }
}
