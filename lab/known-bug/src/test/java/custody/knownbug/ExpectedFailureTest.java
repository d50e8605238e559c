package custody.knownbug;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  @KnownBug("an-example")
  void aMarkedTestPassesWhileItsAssertionFails() {
    assertThat("wrong").isEqualTo("right");
  }

  @Test
  void aMarkedTestFailsOnceItsBugIsGone() {
    assertThatThrownBy(() -> ExpectedFailure.require("gone", () -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("gone no longer shows");
  }

  @Test
  void aBrokenSetUpIsNotTakenForTheBug() {
    assertThatThrownBy(() ->
            ExpectedFailure.require(
                "open",
                () -> {
                  throw new IOException("no cluster");
                }))
        .isInstanceOf(IOException.class);
  }
}
