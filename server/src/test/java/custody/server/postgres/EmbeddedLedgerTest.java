package custody.server.postgres;

final class EmbeddedLedgerTest extends LedgerConformance {
  EmbeddedLedgerTest() {
    super(null);
  }
}
