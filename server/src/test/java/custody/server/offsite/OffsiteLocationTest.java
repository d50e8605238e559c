package custody.server.offsite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parsing an address opens no connection. */
final class OffsiteLocationTest {
  @Test
  void eachShardHasItsOwnPrefix() {
    assertThat(OffsiteLocation.parse("s3://ledger/a/b/?region=here").storage("sink"))
        .hasToString("s3://ledger/a/b/sink/log/");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://ledger",
        "s3:/ledger?region=here",
        "s3://key:secret@ledger?region=here",
        "s3://ledger?region=here&endpiont=https://s3.example",
        "s3://ledger?region=here&endpoint=http://s3.example"
      })
  void anAddressThatIsIncompleteOrUnsafeIsRefused(String address) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> OffsiteLocation.parse(address))
        .withMessageContaining("bucket");
  }
}
