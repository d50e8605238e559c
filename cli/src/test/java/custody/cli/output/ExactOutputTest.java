package custody.cli.output;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;

class ExactOutputTest {
  @Property(seed = "1")
  void escapedTextIsNoFormulaAndComesBack(@ForAll @Chars({'\'', '=', '-', ' ', 'a'}) String text) {
    String cell = Formulas.escape(text);
    assertThat(cell.stripLeading()).doesNotStartWith("=").doesNotStartWith("-");
    assertThat(Formulas.unescape(cell)).isEqualTo(text);
  }

  @Example
  void outputForProgramsIsUtf8InAnyLocale() {
    PrintStream usual = System.out;
    var bytes = new ByteArrayOutputStream();
    System.setOut(new PrintStream(bytes, true, ISO_8859_1));
    try {
      var listing = new Listing();
      listing.csv = true;
      listing.print("job", "", rows -> rows.add("Łódź"));
      Json.print("Абв");
    } finally {
      System.setOut(usual);
    }
    assertThat(bytes.toString(UTF_8)).isEqualTo("job\r\nŁódź\r\n\"Абв\"\n");
  }

  @Example
  void aNumberThatADoubleWouldRoundIsAString() {
    assertThat(Json.text(List.of(9_007_199_254_740_991L, 9_007_199_254_740_993L, Long.MIN_VALUE)))
        .isEqualTo("[9007199254740991,\"9007199254740993\",\"-9223372036854775808\"]");
  }
}
