package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.client.worker.Instruction;
import custody.client.worker.LiveJob;
import custody.client.worker.Step;
import custody.client.worker.StepContext;
import custody.client.worker.Worker;
import custody.client.worker.WorkerConfig;
import custody.drill.LocalPostgres;
import custody.transport.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An operator finds out what a job was told and mends it, and an auditor checks the database. */
@Tag("postgresql")
class JobHistoryIT {
  /** Pays each instruction's amount, and so fails for a negative one. */
  private static final class Teller implements LiveJob {
    @Override
    public String kind() {
      return "teller";
    }

    @Override
    public Step step(ByteString state, StepContext context) {
      var effects = new ArrayList<Effect>();
      for (Instruction each : context.instructions()) {
        effects.add(
            Effect.newBuilder()
                .setPayer(context.job())
                .setPayee("ada")
                .setAmount(Long.parseLong(each.body().toStringUtf8()))
                .setCurrency("EUR")
                .setReference(context.paymentId(effects.size() + 1))
                .build());
      }
      return new Step.Await(effects, state, Instant.MAX);
    }
  }

  @AutoClose private final LocalPostgres database = LocalPostgres.create();
  private final String url = database.url("postgres");

  @AutoClose
  private final Cluster cluster = Cluster.up("--zones=1", "--workers=0", "--set=ledger=" + url);

  @Test
  void aBadInstructionIsFoundAndSkippedAndAChangedRowIsFound() throws Exception {
    var config =
        new WorkerConfig(
            cluster.home().resolve("z01/worker"),
            cluster.home().resolve("federation.json"),
            Map.of(),
            Route.DIRECT);
    try (var _ = Worker.start(config, List.of(new Teller()))) {
      mendAJob();
    }
    checkTheDatabase();
  }

  private void mendAJob() {
    cluster.ok("job", "create", "till", "--zone=z01", "--kind=teller", "--state=x");
    cluster.ok("job", "send", "till", "--key=first", "--body=100");
    cluster.run("job", "send", "till", "--key=first", "--body=101").exits(1).says("another body");
    eventually(() ->
        assertThat(cluster.ok("job", "show", "till").out())
            .containsPattern("Waits for +an instruction\n"));
    cluster.ok("job", "send", "till", "--key=bad", "--body=-5");
    cluster.ok("job", "send", "till", "--key=third", "--body=7");
    eventually(() -> cluster.ok("job", "list", "--status=failed", "--kind=teller").says("till"));
    cluster.ok("job", "list", "--status=running").says("No jobs");
    cluster.ok("job", "list", "--kind=other").says("No jobs");
    assertThat(history()).containsPattern("waiting,2,bad,z01/operator/.*-5");
    cluster.run("job", "history", "till", "--credentials=.custody/z01/auditor").exits(1);

    cluster.run("job", "skip", "till", 1, "--reason=late").exits(1).says("already consumed");
    cluster.ok("job", "skip", "till", 2, "--reason=negative").says("starting again");

    eventually(() ->
        assertThat(history())
            .containsPattern("(?m)^2,.*,instruction,1,first,z01/operator/.*,100,")
            .containsPattern("(?m)^3,.*,payment,,(\\w{16}-3-1),till,ada,7,EUR,\\1,")
            .containsPattern("skipped,2,bad,.*skipped by z01/operator/.*: negative")
            .doesNotContain("waiting"));
    cluster.ok("job", "retire", "till");
    assertThat(history()).contains("no longer has the key", "till,ada,100").doesNotContain("first");
  }

  private String history() {
    return cluster.ok("job", "history", "till", "--csv").out();
  }

  private void checkTheDatabase() throws SQLException, IOException {
    eventually(() -> check("--resume=place").exits(0));
    eventually(() -> check().exits(0).says("Compared 3 steps"));
    check("--resume=place").exits(0);
    check("--resume=place").exits(0).says("Compared 0 steps");

    sql(
        """
        UPDATE custody.payments SET payee = 'eve', amount = 100 * amount WHERE sequence = 2;
        UPDATE custody.payments SET id = NULL WHERE sequence = 3;
        UPDATE custody.steps SET zone = 'z09' WHERE sequence = 3;
        INSERT INTO custody.payments
          SELECT n, step, amount, 2, job, payer, payee, currency, reference
          FROM custody.payments, unnest(ARRAY[-1, 1, 99]) AS n WHERE sequence = 2
        """);

    assertThat(check("--csv").exits(1).out().lines())
        .map(line -> line.replaceAll("\\w{16}-", "TAG-"))
        .containsExactly(
            "sequence,line,table,problem",
            "-1,2,payments,the ledger has no such row",
            "1,2,payments,the ledger has no such row",
            "2,1,payments,\"payee is eve, and not ada; amount is 10000, and not 100\"",
            "3,0,steps,\"zone is z09, and not z01\"",
            "3,1,payments,\"id is null, and not TAG-3-1\"",
            "99,2,payments,the ledger has no such row");
    check("--from=2", "--through=2").exits(1).says("1 step", "1 difference");
    check("--resume=place").exits(1).says("99");
    check("--resume=other").exits(1);
    assertThat(Files.exists(cluster.file("other"))).isFalse();
    assertThat(Files.readString(cluster.file("place"))).isEqualTo("sink 3\n");

    sql("UPDATE custody.steps SET paid_at = 'infinity' WHERE sequence = 1");
    check("--through=1").exits(1).says("paid_at is Infinity");
    // With no key the sink feeds nothing, as while an old dump is restored.
    sql(
        """
        ALTER TABLE custody.feed DROP CONSTRAINT feed_pkey;
        UPDATE custody.feed SET sequence = 0; DELETE FROM custody.steps; DELETE FROM custody.payments
        """);
    check().exits(3).says("ends at sequence 0, and should have reached 3");
    sql(
        "INSERT INTO custody.payments (sequence, line, job, step, payer, payee, amount, currency, reference) VALUES (99, 1, 'till', 1, 'a', 'eve', 9, 'EUR', 'x')");
    assertThat(check("--csv").exits(1).out().lines().skip(1))
        .as("the rows that the sink has yet to write are not accused")
        .containsExactly("99,1,payments,the ledger has no such row");
  }

  private Result check(String... options) {
    var words = new ArrayList<Object>(List.of("ledger", "check-database", url));
    for (String option : options) {
      words.add(option.replace("--resume=", "--resume=" + cluster.file("") + "/"));
    }
    return cluster.run(words.toArray());
  }

  private void sql(String text) throws SQLException {
    try (var connection = DriverManager.getConnection(url);
        var statement = connection.createStatement()) {
      statement.execute(text);
    }
  }
}
