package custody.knownbug;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  @KnownBug(value = "an-example", failsWith = "the answer")
  void aMarkedTestPassesWhileItsAssertionFails() {
    assertThat("wrong").as("the answer").isEqualTo("right");
  }

  @Test
  void aMarkedTestFailsOnceItsBugIsGone() {
    assertThatThrownBy(() -> ExpectedFailure.require("gone", "the answer", () -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("gone no longer shows");
  }

  @Test
  void anotherAssertionIsNotTakenForTheBug() {
    assertThatThrownBy(() ->
            ExpectedFailure.require(
                "open",
                "the answer",
                () -> {
                  throw new AssertionError("no leader");
                }))
        .hasMessageContaining("another failure")
        .hasRootCauseMessage("no leader");
  }

  @Test
  void aMarkMustNameAFailure() {
    assertThatThrownBy(() -> ExpectedFailure.require("open", "", () -> null))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aBrokenSetUpIsNotTakenForTheBug() {
    assertThatThrownBy(() ->
            ExpectedFailure.require(
                "open",
                "no cluster",
                () -> {
                  throw new IOException("no cluster");
                }))
        .isInstanceOf(IOException.class);
  }
}
