package custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** Banks remember these ids for years, so no release may change how they are made. */
class PaymentIdsTest {
  private static final ByteString TAG = ByteString.fromHex("00443214c7fffedcba98");

  @Test
  void aTagIsItsBytesInBase32() {
    assertThat(PaymentIds.tag("loan", TAG)).isEqualTo("01234567ZZZDSEMR");
  }

  @Test
  void anOlderJobsTagIsTheStartOfTheHashOfItsName() {
    // The SHA-256 of "abc" begins so.
    assertThat(PaymentIds.tag("abc", ByteString.EMPTY))
        .isEqualTo(PaymentIds.tag("", ByteString.fromHex("ba7816bf8f01cfea4141")));
  }

  @Test
  void anIdGivesItsTagBack() {
    for (ByteString stored : new ByteString[] {TAG, ByteString.EMPTY}) {
      String id = PaymentIds.of(PaymentIds.tag("loan", stored), 42, 1);
      assertThat(PaymentIds.storedTag("loan", id)).isEqualTo(stored);
    }
  }

  @Test
  void theLastLineOfAStepAfterThreeCenturiesOfMillisecondsFitsIso20022() {
    assertThat(PaymentIds.of(PaymentIds.tag("loan", TAG), 9_999_999_999_999L, 1000))
        .isEqualTo("01234567ZZZDSEMR-9999999999999-1000")
        .hasSize(35);
  }
}
