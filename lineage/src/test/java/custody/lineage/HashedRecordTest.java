package custody.lineage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashedRecordTest {
  private static final CustodyRecord SEAL = Story.ofNineRecords().draft(1).build();

  @Test
  void keepsAndHashesTheBytesThatItWasGiven() {
    ByteString bytes = SEAL.toByteString();
    ByteString formatLast = bytes.substring(2).concat(bytes.substring(0, 2));
    HashedRecord parsed = HashedRecord.parse(formatLast);
    assertThat(parsed.record()).isEqualTo(SEAL);
    assertThat(parsed.bytes()).isEqualTo(formatLast);
    assertThat(parsed.hash()).isEqualTo(Hashes.sha256(ByteString.fromHex("00").concat(formatLast)));
  }

  /** A second epoch, an unknown field, a zero that is written out, and a padded number. */
  @ParameterizedTest
  @ValueSource(strings = {"2809", "f80101", "6800", "688100"})
  void refusesBytesThatReadersCouldDisagreeOn(String extra) {
    assertThatThrownBy(
            () -> HashedRecord.parse(SEAL.toByteString().concat(ByteString.fromHex(extra))))
        .hasMessageContaining("unknown, repeated or padded");
  }

  @Test
  void refusesFieldsOutOfRange() {
    refuses(SEAL.toBuilder().setFormat(2), "format 2");
    refuses(SEAL.toBuilder().setTypeValue(99), "unknown type 99");
    refuses(SEAL.toBuilder().clearJob(), "does not name");
    refuses(SEAL.toBuilder().setEpoch(0), "out of range");
    refuses(SEAL.toBuilder().setTimeMs(-1), "out of range");
    refuses(SEAL.toBuilder().setPrevious(ByteString.fromHex("00")), "previous is not a SHA-256");
    refuses(SEAL.toBuilder().setReason("x".repeat(1025)), "reason is over 1024");
    refuses(SEAL.toBuilder().setLabels("b=1,a=2"), "out of order");
  }

  @Property(seed = "1")
  void labelsAreRefusedOrSurviveARecord(
      @ForAll @Size(max = 3)
          Map<@StringLength(max = 4) String, @StringLength(max = 4) String> labels) {
    String encoded;
    try {
      encoded = Labels.encode(labels);
    } catch (IllegalArgumentException refused) {
      return;
    }
    ByteString bytes = SEAL.toBuilder().setLabels(encoded).build().toByteString();
    assertThat(Labels.decode(HashedRecord.parse(bytes).record().getLabels())).isEqualTo(labels);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "=1", "a=1,", "a=1,a=2", "a=1=2", "a=\n", "a=\ud800"})
  void refusesMalformedLabels(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Labels.decode(text));
  }

  private static void refuses(CustodyRecord.Builder record, String why) {
    assertThatThrownBy(() -> HashedRecord.parse(record.build().toByteString()))
        .isInstanceOf(LineageException.class)
        .hasMessageContaining(why);
  }
}
