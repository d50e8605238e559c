package custody.server.postgres;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Head;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.rows.TrustRow;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Reads and writes the tables of schema.sql, many rows to a statement. */
final class Tables {
  private record Line(Payment payment, int number, Effect effect) {}

  private final Sql sql;

  Tables(Sql sql) {
    this.sql = sql;
  }

  List<TrustRow> sites() {
    return sql.query("SELECT trust FROM custody.sites", row -> TrustRow.parseFrom(row.getBytes(1)));
  }

  void putSite(TrustRow row) {
    sql.execute(
        "INSERT INTO custody.sites VALUES (?, ?) ON CONFLICT (name) DO UPDATE SET trust = excluded.trust",
        row.getSite().getName(),
        row.toByteArray());
  }

  SinkInfo totals() {
    return sql.query(
            "SELECT jobs, steps, stale_rejected, forks_refused FROM custody.totals",
            row ->
                SinkInfo.newBuilder()
                    .setJobs(row.getLong(1))
                    .setPayments(row.getLong(2))
                    .setStaleRejected(row.getLong(3))
                    .setForksRefused(row.getLong(4))
                    .build())
        .getFirst();
  }

  void putTotals(SinkInfo totals) {
    sql.execute(
        "UPDATE custody.totals SET jobs = ?, steps = ?, stale_rejected = ?, forks_refused = ?",
        totals.getJobs(),
        totals.getPayments(),
        totals.getStaleRejected(),
        totals.getForksRefused());
  }

  List<SinkJob> jobs(Collection<String> ids) {
    return selectJobs("WHERE job = ANY (?::text[])", (Object) ids.toArray(String[]::new));
  }

  List<SinkJob> jobsAfter(String id, int limit) {
    return selectJobs("WHERE job > ? ORDER BY job LIMIT ?", id, limit);
  }

  private List<SinkJob> selectJobs(String which, Object... parameters) {
    return sql.query(
        "SELECT job, reserved_by, last_step, head, last_sequence, reserve_serial, released"
            + " FROM custody.jobs "
            + which,
        row -> {
          var job =
              SinkJob.newBuilder()
                  .setJob(row.getString(1))
                  .setReservedBy(row.getString(2))
                  .setLastStep(row.getLong(3))
                  .setLastSequence(row.getLong(5))
                  .setReserveSerial(row.getLong(6))
                  .setReleased(row.getInt(7) != 0);
          byte[] head = row.getBytes(4);
          return (head.length == 0 ? job : job.setHead(Head.parseFrom(head))).build();
        },
        parameters);
  }

  void putJobs(Collection<SinkJob> jobs) {
    var columns = new Columns<>(jobs);
    sql.execute(
        """
        INSERT INTO custody.jobs (job, reserved_by, last_step, last_sequence, head, reserve_serial, released)
        SELECT * FROM unnest(?::text[], ?::text[], ?::bigint[], ?::bigint[], ?::bytea[], ?::bigint[], ?::bigint[])
        ON CONFLICT (job) DO UPDATE
        SET last_step = excluded.last_step, last_sequence = excluded.last_sequence, head = excluded.head,
          reserved_by = excluded.reserved_by, reserve_serial = excluded.reserve_serial, released = excluded.released
        """,
        columns.text(SinkJob::getJob),
        columns.text(SinkJob::getReservedBy),
        columns.numbers(SinkJob::getLastStep),
        columns.numbers(SinkJob::getLastSequence),
        columns.bytes(job -> job.getHead().toByteArray()),
        columns.numbers(SinkJob::getReserveSerial),
        columns.numbers(job -> job.getReleased() ? 1 : 0));
  }

  List<Map.Entry<Slot, ByteString>> hashes(Collection<Slot> records) {
    var columns = new Columns<>(records);
    return sql.query(
        "SELECT job, position, hash FROM " + each("records", "position"),
        row ->
            Map.entry(
                new Slot(row.getString(1), row.getLong(2)), ByteString.copyFrom(row.getBytes(3))),
        columns.text(Slot::job),
        columns.numbers(Slot::number));
  }

  void addHashes(Map<Slot, ByteString> hashes) {
    var columns = new Columns<>(hashes.entrySet());
    sql.execute(
        """
        INSERT INTO custody.records (job, position, hash)
        SELECT * FROM unnest(?::text[], ?::bigint[], ?::bytea[])
        """,
        columns.text(entry -> entry.getKey().job()),
        columns.numbers(entry -> entry.getKey().number()),
        columns.bytes(entry -> entry.getValue().toByteArray()));
  }

  List<Payment> payments(Collection<Slot> steps) {
    var columns = new Columns<>(steps);
    return selectPayments(
        "SELECT found.* FROM " + each("steps", "step"),
        columns.text(Slot::job),
        columns.numbers(Slot::number));
  }

  List<Payment> paymentsAfter(long sequence, int limit) {
    return selectPayments(
        "SELECT * FROM custody.steps WHERE sequence > ? ORDER BY sequence LIMIT ?",
        sequence,
        limit);
  }

  List<Payment> paymentsAfter(String job, long step, int limit) {
    return selectPayments(
        "SELECT * FROM custody.steps WHERE job = ? AND step > ? ORDER BY step LIMIT ?",
        job,
        step,
        limit);
  }

  /** The rows at some slots. The limit keeps the planner to one index lookup for each. */
  private static String each(String table, String number) {
    return """
    unnest(?::text[], ?::bigint[]) AS slot (id, number),
    LATERAL (SELECT * FROM custody.%s WHERE job = slot.id AND %s = slot.number LIMIT 1) AS found
    """
        .formatted(table, number);
  }

  private List<Payment> selectPayments(String steps, Object... parameters) {
    return sql.query(
        """
        SELECT *, (extract(epoch FROM paid_at) * 1000)::bigint AS time_ms
        FROM (%s) AS steps, LATERAL (
          SELECT array_agg(payer ORDER BY line) AS payers, array_agg(payee ORDER BY line) AS payees,
            array_agg(amount ORDER BY line) AS amounts, array_agg(currency ORDER BY line) AS currencies,
            array_agg(reference ORDER BY line) AS texts
          FROM custody.payments WHERE sequence = steps.sequence
        ) AS effects
        ORDER BY sequence
        """
            .formatted(steps),
        row ->
            Payment.newBuilder()
                .setJob(row.getString("job"))
                .setStep(row.getLong("step"))
                .setEpoch(row.getLong("epoch"))
                .setZone(row.getString("zone"))
                .setWorker(row.getString("worker"))
                .setSequence(row.getLong("sequence"))
                .setPreviousSequence(row.getLong("previous_sequence"))
                .setTimeMs(row.getLong("time_ms"))
                .addAllEffects(effects(row))
                .build(),
        parameters);
  }

  private static List<Effect> effects(ResultSet row) throws SQLException {
    var effects = new ArrayList<Effect>();
    if (row.getArray("amounts") != null) {
      var amounts = (Long[]) row.getArray("amounts").getArray();
      var payers = (String[]) row.getArray("payers").getArray();
      var payees = (String[]) row.getArray("payees").getArray();
      var currencies = (String[]) row.getArray("currencies").getArray();
      var references = (String[]) row.getArray("texts").getArray();
      for (int i = 0; i < amounts.length; i++) {
        effects.add(
            Effect.newBuilder()
                .setPayer(payers[i])
                .setPayee(payees[i])
                .setAmount(amounts[i])
                .setCurrency(currencies[i])
                .setReference(references[i])
                .build());
      }
    }
    return effects;
  }

  void addPayments(Collection<Payment> payments) {
    var steps = new Columns<>(payments);
    sql.execute(
        """
        INSERT INTO custody.steps (sequence, previous_sequence, job, step, epoch, zone, worker, paid_at)
        SELECT sequence, previous, job, step, epoch, zone, worker,
          to_timestamp(0) + ms * interval '1 millisecond'
        FROM unnest(?::bigint[], ?::bigint[], ?::text[], ?::bigint[], ?::bigint[],
          ?::text[], ?::text[], ?::bigint[]) AS paid (sequence, previous, job, step, epoch, zone, worker, ms)
        """,
        steps.numbers(Payment::getSequence),
        steps.numbers(Payment::getPreviousSequence),
        steps.text(Payment::getJob),
        steps.numbers(Payment::getStep),
        steps.numbers(Payment::getEpoch),
        steps.text(Payment::getZone),
        steps.text(Payment::getWorker),
        steps.numbers(Payment::getTimeMs));
    var lines = new Columns<>(linesOf(payments));
    sql.execute(
        """
        INSERT INTO custody.payments (sequence, line, job, step, payer, payee, amount, currency, reference)
        SELECT * FROM unnest(?::bigint[], ?::bigint[], ?::text[], ?::bigint[],
          ?::text[], ?::text[], ?::bigint[], ?::text[], ?::text[])
        """,
        lines.numbers(line -> line.payment().getSequence()),
        lines.numbers(Line::number),
        lines.text(line -> line.payment().getJob()),
        lines.numbers(line -> line.payment().getStep()),
        lines.text(line -> line.effect().getPayer()),
        lines.text(line -> line.effect().getPayee()),
        lines.numbers(line -> line.effect().getAmount()),
        lines.text(line -> line.effect().getCurrency()),
        lines.text(line -> line.effect().getReference()));
  }

  private static List<Line> linesOf(Collection<Payment> payments) {
    var lines = new ArrayList<Line>(payments.size());
    for (Payment payment : payments) {
      for (int i = 0; i < payment.getEffectsCount(); i++) {
        lines.add(new Line(payment, i + 1, payment.getEffects(i)));
      }
    }
    return lines;
  }
}
