package custody.server.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class EmbeddedLedgerTest extends LedgerConformance {
  EmbeddedLedgerTest() {
    super(null);
  }

  @Test
  void itCannotBeSwappedForAnEmptyDatabase() {
    calls.open(z1, "a");
    assertThatThrownBy(() -> new PostgresSink(new Connector("jdbc:postgresql:unused"), sink.rows))
        .hasMessageContaining("this sink stores its own ledger");
  }
}
