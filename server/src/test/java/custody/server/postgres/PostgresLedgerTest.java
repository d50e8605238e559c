package custody.server.postgres;

import static custody.server.postgres.Calls.effect;
import static custody.server.postgres.Calls.step;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.lineage.HashedRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("postgresql")
final class PostgresLedgerTest extends LedgerConformance {
  @AutoClose private static final Databases DATABASES = new Databases();

  PostgresLedgerTest() {
    // A collation in which "a" sorts before "B", as in most databases.
    super(DATABASES.create("TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en'"));
  }

  @AfterEach
  void theTablesEqualTheLedger() {
    Databases.assertCatchesUp(requireNonNull(url), calls);
  }

  @Test
  void paymentsAreRowsThatAnyProgramCanRead() {
    HashedRecord job = calls.open(z1, "a");
    calls.write(z1, step(job, 1, effect(5), effect(7)), step(job, 2), step(job, 3, effect(9)));
    theTablesEqualTheLedger();
    assertThat(
            Databases.run(
                requireNonNull(url),
                """
                SELECT concat_ws(' ', sequence, line, job, step, epoch, zone, payer, payee, amount, currency)
                FROM custody.payments JOIN custody.steps USING (sequence, job, step) ORDER BY sequence, line
                """))
        .containsExactly(
            "1 1 a 1 1 z01 a b 5 EUR", "1 2 a 1 1 z01 a b 7 EUR", "3 1 a 3 1 z01 a b 9 EUR");
  }
}
