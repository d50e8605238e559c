package custody.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import custody.api.Effect;
import custody.api.Mark;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.core.sink.shipping.Feed.Cursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Reads and writes the tables of schema.sql, many rows to a statement. */
public final class SqlTables {
  private static final int FORMAT = 2;
  private static final int MOST_COUNTED = 100_000;

  private record Line(Payment payment, int number, Effect effect) {
    String id() {
      String tag = PaymentIds.tag(payment.getJob(), payment.getJobTag());
      return PaymentIds.of(tag, payment.getStep(), number);
    }
  }

  /** The stored cursor, and the last sequence in each table. A restore can leave them apart. */
  record Ends(Cursor cursor, long steps, long payments) {
    /**
     * Every row through this one is there. The last payment may have been loaded in part, and the
     * steps after it may have had effects or none.
     */
    long whole() {
      return Math.min(Math.min(cursor.sequence(), steps), Math.max(0, payments - 1));
    }
  }

  private final Sql sql;

  public SqlTables(Sql sql) {
    this.sql = sql;
  }

  public boolean has(String table) {
    return !sql.query("SELECT WHERE to_regclass(?) IS NOT NULL", _ -> true, "custody." + table)
        .isEmpty();
  }

  void createIfAbsent() {
    String encoding = sql.query("SHOW server_encoding", row -> row.getString(1)).getFirst();
    if (!encoding.equals("UTF8")) {
      throw new DatabaseFailure(
          "it is encoded in " + encoding + "; create one with ENCODING 'UTF8'");
    }
    if (!has("feed")) {
      try {
        sql.execute(
            Resources.toString(Resources.getResource(SqlTables.class, "schema.sql"), UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * Keeps the tables' keys in place for this transaction. A restore adds each key after the rows,
   * so until then a new row could appear before older ones. It waits for no lock, since a deadlock
   * could end the restore.
   */
  void hold() {
    lock("ACCESS SHARE");
    List<String> keyless =
        sql.query(
            """
            SELECT name FROM unnest(ARRAY['custody.feed', 'custody.steps', 'custody.payments']) AS name
            WHERE NOT EXISTS (SELECT FROM pg_index WHERE indrelid = name::regclass AND indisprimary)
            """,
            row -> row.getString(1));
    if (!keyless.isEmpty()) {
      throw new DatabaseFailure(
          keyless.getFirst()
              + " has no primary key, as during a restore; finish that, or drop the schema custody");
    }
  }

  /** Call it before {@link #append}. Tables that refuse it can still be compared. */
  void holdForWriting() {
    lock("ROW EXCLUSIVE");
  }

  boolean hasLines() {
    return hasColumn("steps", "lines");
  }

  boolean hasIds() {
    return hasColumn("payments", "id");
  }

  /** Earlier releases made fewer. */
  private boolean hasColumn(String table, String column) {
    return !sql.query(
            "SELECT FROM pg_attribute WHERE attrelid = ?::regclass AND attname = ?",
            _ -> true,
            "custody." + table,
            column)
        .isEmpty();
  }

  /**
   * Returns whether the table now has that column. A dump keeps it out for as long as it runs. The
   * feed and the table's readers wait behind this for as long as it waits for the lock.
   */
  boolean tryToAddLines(int waitMs) {
    return tryToAdd("steps", "lines", "integer", waitMs);
  }

  /** The same for the payments' ids. */
  boolean tryToAddIds(int waitMs) {
    return tryToAdd("payments", "id", "text COLLATE \"C\"", waitMs);
  }

  private boolean tryToAdd(String table, String column, String type, int waitMs) {
    if (hasColumn(table, column)) {
      return true;
    }
    sql.execute(
        """
        DO $$ BEGIN
          SET LOCAL lock_timeout = %d;
          ALTER TABLE custody.%s ADD %s %s;
        EXCEPTION WHEN lock_not_available THEN NULL;
        END $$
        """
            .formatted(waitMs, table, column, type));
    return hasColumn(table, column);
  }

  private void lock(String mode) {
    sql.execute("LOCK custody.feed, custody.steps, custody.payments IN " + mode + " MODE NOWAIT");
  }

  Ends ends() {
    return sql
        .query(
            """
            SELECT sequence, mark, (SELECT max(sequence) FROM custody.steps),
              (SELECT max(sequence) FROM custody.payments)
            FROM custody.feed WHERE format = ?
            """,
            row ->
                new Ends(
                    new Cursor(row.getLong(1), Mark.parseFrom(row.getBytes(2))),
                    row.getLong(3),
                    row.getLong(4)),
            FORMAT)
        .stream()
        .findFirst()
        .orElseThrow(() ->
            new DatabaseFailure(
                "custody.feed has no row of format "
                    + FORMAT
                    + "; run a newer release or, if a restore failed, drop that table"));
  }

  /**
   * Of two leaders that read the same cursor, only one gets past this. Rows that are there already
   * stay.
   */
  void append(Cursor from, List<Payment> payments, Cursor to) {
    if (sql.query(
            "UPDATE custody.feed SET sequence = ?, mark = ? WHERE sequence = ? AND mark = ? RETURNING 1",
            _ -> true,
            to.sequence(),
            to.mark().toByteArray(),
            from.sequence(),
            from.mark().toByteArray())
        .isEmpty()) {
      throw new DatabaseFailure("another process is feeding it");
    }
    addPayments(payments);
  }

  /** As {@code ListPayments} gives them, less what the tables do not have. */
  public List<Payment> paymentsAfter(long sequence, int limit) {
    return rowsAfter(sequence, limit).stream().map(SqlTables::withTag).toList();
  }

  private List<Payment> rowsAfter(long sequence, int limit) {
    return sql.query(
        """
        SELECT *, (extract(epoch FROM paid_at) * 1000)::bigint AS time_ms
        FROM (SELECT * FROM custody.steps WHERE sequence > ? ORDER BY sequence LIMIT ?) AS steps,
        LATERAL (
          SELECT array_agg(payer ORDER BY line) AS payers, array_agg(payee ORDER BY line) AS payees,
            array_agg(amount ORDER BY line) AS amounts, array_agg(currency ORDER BY line) AS currencies,
            array_agg(reference ORDER BY line) AS texts, array_agg(%s ORDER BY line) AS ids
          FROM custody.payments WHERE sequence = steps.sequence
        ) AS effects
        ORDER BY sequence
        """
            .formatted(hasIds() ? "coalesce(id, '')" : "''::text"),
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
                .addAllIds(ids(row))
                .build(),
        sequence,
        limit);
  }

  /**
   * The next payments for a recovery to import, as far as each has all of its effects. The ledger
   * could never get one that a restore has yet to load.
   */
  List<Payment> wholePaymentsAfter(long sequence, int limit) {
    List<Payment> payments = paymentsAfter(sequence, limit);
    // It reads no column by name, since the table may lack this one.
    Set<List<Long>> counts =
        Set.copyOf(
            sql.query(
                """
                SELECT sequence, coalesce((to_jsonb(steps) ->> 'lines')::bigint, -1)
                FROM custody.steps WHERE sequence > ? ORDER BY sequence LIMIT ?
                """,
                row -> List.of(row.getLong(1), row.getLong(2)),
                sequence,
                limit));
    List<Payment> whole =
        payments.stream()
            .takeWhile(
                it -> counts.contains(List.of(it.getSequence(), (long) it.getEffectsCount())))
            .map(it -> it.toBuilder().setInDoubt(it.getWorker().isEmpty()).clearIds().build())
            .toList();
    if (whole.isEmpty() && !payments.isEmpty()) {
      throw new DatabaseFailure(
          ("its step of sequence %d cannot be imported until custody.payments has as many rows for it"
                  + " as its column lines says. Finish the restore, or put those rows back")
              .formatted(payments.getFirst().getSequence()));
    }
    return whole;
  }

  private static Payment withTag(Payment read) {
    Payment.Builder payment = read.toBuilder();
    if (read.getIdsCount() > 0 && !read.getIds(0).isEmpty()) {
      try {
        payment.setJobTag(PaymentIds.storedTag(read.getJob(), read.getIds(0)));
      } catch (IllegalArgumentException _) {
        throw new DatabaseFailure(
            "its step of sequence %d has a damaged id".formatted(read.getSequence()));
      }
    }
    return PaymentIds.addedTo(payment.build());
  }

  private static List<String> ids(ResultSet row) throws SQLException {
    return row.getArray("ids") == null
        ? List.of()
        : List.of((String[]) row.getArray("ids").getArray());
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

  /** The sequence before the first step in this range that is missing, or else its end. */
  long lastBeforeGap(long after, long through) {
    return sql.query(
            """
            SELECT coalesce(min(number) - 1, ?) FROM generate_series(?::bigint + 1, ?) AS number
            WHERE NOT EXISTS (
              SELECT FROM custody.steps WHERE sequence = number AND sequence > ? AND sequence <= ?)
            """,
            row -> row.getLong(1),
            through,
            after,
            through,
            after,
            through)
        .getFirst();
  }

  /**
   * Goes on from {@link Ends#whole} over the steps that have all their lines. Feeding those again
   * would need the archive, which may have lost them.
   */
  long lastCounted(Ends ends) {
    if (!hasLines()) {
      return ends.whole();
    }
    long through =
        Math.min(Math.min(ends.cursor().sequence(), ends.steps()), ends.whole() + MOST_COUNTED);
    return sql.query(
            """
            SELECT coalesce(min(number) - 1, ?) FROM generate_series(?::bigint + 1, ?) AS number
            WHERE (SELECT lines FROM custody.steps WHERE sequence = number)
              IS DISTINCT FROM (SELECT count(*) FROM custody.payments WHERE sequence = number)
            """,
            row -> row.getLong(1),
            through,
            ends.whole(),
            through)
        .getFirst();
  }

  /** Those of these payments that lack a row. */
  List<Payment> lacking(List<Payment> payments) {
    var paid = new ColumnArrays<>(payments);
    return sql.query(
        """
        SELECT place FROM unnest(?::bigint[], ?::bigint[]) WITH ORDINALITY AS paid (number, effects, place)
        WHERE (SELECT count(*) FROM custody.steps WHERE sequence = number) = 0
          OR (SELECT count(*) FROM custody.payments WHERE sequence = number) < effects
        ORDER BY place
        """,
        row -> payments.get(row.getInt(1) - 1),
        paid.numbers(Payment::getSequence),
        paid.numbers(Payment::getEffectsCount));
  }

  /** The sequence before the first step in this range whose lines are null, or else its end. */
  long lastBeforeUncounted(long after, long through) {
    return sql.query(
            """
            SELECT coalesce(min(sequence) - 1, ?) FROM custody.steps
            WHERE sequence > ? AND sequence <= ? AND lines IS NULL
            """,
            row -> row.getLong(1),
            through,
            after,
            through)
        .getFirst();
  }

  /** Completes the steps that an earlier release fed. Takes payments that follow one another. */
  void countLines(List<Payment> payments) {
    var paid = new ColumnArrays<>(payments);
    sql.execute(
        """
        UPDATE custody.steps SET lines = effects
        FROM unnest(?::bigint[], ?::bigint[]) AS paid (number, effects)
        WHERE sequence = number AND lines IS NULL AND sequence BETWEEN ? AND ?
        """,
        paid.numbers(Payment::getSequence),
        paid.numbers(Payment::getEffectsCount),
        payments.getFirst().getSequence(),
        payments.getLast().getSequence());
  }

  /** Rows that are there already stay, but a step whose lines are null gets their number. */
  void addPayments(Collection<Payment> payments) {
    boolean counts = hasLines();
    var steps = new ColumnArrays<>(payments);
    sql.execute(
        """
        INSERT INTO custody.steps (sequence, previous_sequence, job, step, epoch, zone, worker, %1$s paid_at)
        SELECT sequence, previous, job, step, epoch, zone, worker, %1$s
          to_timestamp(0) + ms * interval '1 millisecond'
        FROM unnest(?::bigint[], ?::bigint[], ?::text[], ?::bigint[], ?::bigint[],
          ?::text[], ?::text[], ?::bigint[], ?::bigint[])
          AS paid (sequence, previous, job, step, epoch, zone, worker, lines, ms)
        ON CONFLICT (sequence) DO %2$s
        """
            .formatted(
                counts ? "lines," : "",
                counts ? "UPDATE SET lines = excluded.lines WHERE steps.lines IS NULL" : "NOTHING"),
        steps.numbers(Payment::getSequence),
        steps.numbers(Payment::getPreviousSequence),
        steps.text(Payment::getJob),
        steps.numbers(Payment::getStep),
        steps.numbers(Payment::getEpoch),
        steps.text(Payment::getZone),
        steps.text(Payment::getWorker),
        steps.numbers(Payment::getEffectsCount),
        steps.numbers(Payment::getTimeMs));
    boolean hasIds = hasIds() || mustAddIds(payments);
    var lines = new ColumnArrays<>(linesOf(payments));
    sql.execute(
        """
        INSERT INTO custody.payments (sequence, line, job, step, payer, payee, amount, currency, reference %1$s)
        SELECT sequence, line, job, step, payer, payee, amount, currency, reference %1$s
        FROM unnest(?::bigint[], ?::bigint[], ?::text[], ?::bigint[],
          ?::text[], ?::text[], ?::bigint[], ?::text[], ?::text[], ?::text[])
          AS paid (sequence, line, job, step, payer, payee, amount, currency, reference, id)
        ON CONFLICT (sequence, line) DO NOTHING
        """
            .formatted(hasIds ? ", id" : ""),
        lines.numbers(line -> line.payment().getSequence()),
        lines.numbers(Line::number),
        lines.text(line -> line.payment().getJob()),
        lines.numbers(line -> line.payment().getStep()),
        lines.text(line -> line.effect().getPayer()),
        lines.text(line -> line.effect().getPayee()),
        lines.numbers(line -> line.effect().getAmount()),
        lines.text(line -> line.effect().getCurrency()),
        lines.text(line -> line.effect().getReference()),
        lines.text(Line::id));
  }

  /**
   * Adds the column if some payment has a tag, and says whether one has. An import could not work
   * that tag out from the rest of its row, and would give the payment another id.
   */
  private boolean mustAddIds(Collection<Payment> payments) {
    boolean isNeeded = payments.stream().anyMatch(it -> !it.getJobTag().isEmpty());
    if (isNeeded && !tryToAddIds(LineCounter.LONG_WAIT_MS)) {
      throw new DatabaseFailure(
          "custody.payments needs the column id, which cannot be added while a dump or a long query runs");
    }
    return isNeeded;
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
