package custody.server.postgres;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import custody.api.Effect;
import custody.api.Payment;
import custody.api.PaymentIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares the database's rows with the ledger, column by column. It only reads, and trusts none of
 * the tables' keys or constraints, since whoever changed a row could have dropped those.
 */
public final class TableCheck {
  private static final String CONNECTION_NAME = "custody check";

  /** Bounds the memory that rows which the ledger lacks can take. */
  private static final int MOST_EXTRA_ROWS = 1000;

  /**
   * One row that is not as the ledger has it.
   *
   * @param line 0 for a row of {@code steps}
   */
  public record Difference(long sequence, long line, String table, String problem) {}

  private record Place(long sequence, long line) {}

  /** By column, as text. A null is left out. */
  private record Row(Place place, Map<String, String> cells) {}

  private final Sql sql;
  private final SqlTables tables;

  public TableCheck(Sql sql) {
    this.sql = sql;
    this.tables = new SqlTables(sql);
  }

  /** The highest sequence, up to this one, that any row has or that the sink has noted as fed. */
  public long lastSequence(long most) {
    sql.begin(CONNECTION_NAME);
    long last =
        sql.query(
                """
                SELECT greatest(0, (SELECT max(sequence) FROM custody.feed WHERE sequence <= ?),
                  (SELECT max(sequence) FROM custody.steps WHERE sequence <= ?),
                  (SELECT max(sequence) FROM custody.payments WHERE sequence <= ?))
                """,
                row -> row.getLong(1),
                most,
                most,
                most)
            .getFirst();
    sql.commit();
    return last;
  }

  /**
   * Returns how the rows from one sequence through another differ, in order.
   *
   * @param ledger all of the ledger's steps in that range
   */
  public List<Difference> compare(long from, long through, List<Payment> ledger) {
    var steps = new ArrayList<Row>();
    var payments = new ArrayList<Row>();
    for (Payment step : ledger) {
      steps.add(rowOf(step));
      for (int line = 1; line <= step.getEffectsCount(); line++) {
        payments.add(rowOf(step, line));
      }
    }
    sql.begin(CONNECTION_NAME);
    String ofSteps =
        "0 AS line, previous_sequence, job, step, epoch, zone, worker,"
            + " round(extract(epoch FROM paid_at) * 1000) AS paid_at"
            + (tables.hasLines() ? ", lines" : "");
    String ofPayments =
        "line, job, step, payer, payee, amount, currency, reference"
            + (tables.hasIds() ? ", id" : "");
    var found = new ArrayList<Difference>();
    compare("steps", ofSteps, from, through, steps, found);
    compare("payments", ofPayments, from, through, payments, found);
    sql.commit();
    found.sort(Comparator.comparingLong(Difference::sequence).thenComparingLong(Difference::line));
    return found;
  }

  private void compare(
      String table,
      String columns,
      long from,
      long through,
      List<Row> due,
      List<Difference> found) {
    ListMultimap<Place, Row> rows = ArrayListMultimap.create();
    read(table, columns, from, through, due.size() + MOST_EXTRA_ROWS)
        .forEach(row -> rows.put(row.place(), row));
    for (Row wanted : due) {
      String problem = problemOf(wanted, rows.removeAll(wanted.place()));
      if (problem != null) {
        found.add(difference(wanted.place(), table, problem));
      }
    }
    rows.keySet().forEach(it -> found.add(difference(it, table, "the ledger has no such row")));
  }

  private static Difference difference(Place place, String table, String problem) {
    return new Difference(place.sequence(), place.line(), table, problem);
  }

  private static @Nullable String problemOf(Row wanted, List<Row> rows) {
    if (rows.size() != 1) {
      return rows.isEmpty() ? "the row is missing" : "the row is there " + rows.size() + " times";
    }
    var problems = new ArrayList<String>();
    wanted
        .cells()
        .forEach((column, value) -> {
          String stored = rows.getFirst().cells().get(column);
          if (!value.equals(stored) && !(stored == null && mayBeNull(column, wanted))) {
            problems.add(
                "%s is %s, and not %s"
                    .formatted(column, Objects.requireNonNullElse(stored, "null"), value));
          }
        });
    return problems.isEmpty() ? null : String.join("; ", problems);
  }

  /** An earlier release may have written the row, unless its job has a tag of format 7. */
  private static boolean mayBeNull(String column, Row wanted) {
    Map<String, String> cells = wanted.cells();
    return column.equals("lines")
        || (column.equals("id")
            && PaymentIds.storedTag(cells.getOrDefault("job", ""), cells.getOrDefault("id", ""))
                .isEmpty());
  }

  private List<Row> read(String table, String columns, long from, long through, int limit) {
    return sql.query(
        "SELECT sequence, %s FROM custody.%s WHERE sequence BETWEEN ? AND ? ORDER BY 1, 2 LIMIT ?"
            .formatted(columns, table),
        row -> {
          var cells = new HashMap<String, String>();
          for (int i = 3; i <= row.getMetaData().getColumnCount(); i++) {
            String cell = row.getString(i);
            if (cell != null) {
              cells.put(row.getMetaData().getColumnLabel(i), cell);
            }
          }
          return new Row(new Place(row.getLong(1), row.getLong(2)), cells);
        },
        from,
        through,
        limit);
  }

  private static Row rowOf(Payment step) {
    Map<String, String> cells = jobAndStep(step);
    cells.put("previous_sequence", Long.toString(step.getPreviousSequence()));
    cells.put("epoch", Long.toString(step.getEpoch()));
    cells.put("zone", step.getZone());
    cells.put("worker", step.getWorker());
    cells.put("lines", Long.toString(step.getEffectsCount()));
    cells.put("paid_at", Long.toString(step.getTimeMs()));
    return new Row(new Place(step.getSequence(), 0), cells);
  }

  private static Row rowOf(Payment step, int line) {
    Effect effect = step.getEffects(line - 1);
    Map<String, String> cells = jobAndStep(step);
    cells.put("payer", effect.getPayer());
    cells.put("payee", effect.getPayee());
    cells.put("amount", Long.toString(effect.getAmount()));
    cells.put("currency", effect.getCurrency());
    cells.put("reference", effect.getReference());
    String tag = PaymentIds.tag(step.getJob(), step.getJobTag());
    cells.put("id", PaymentIds.of(tag, step.getStep(), line));
    return new Row(new Place(step.getSequence(), line), cells);
  }

  private static Map<String, String> jobAndStep(Payment step) {
    var cells = new LinkedHashMap<String, String>();
    cells.put("job", step.getJob());
    cells.put("step", Long.toString(step.getStep()));
    return cells;
  }
}
