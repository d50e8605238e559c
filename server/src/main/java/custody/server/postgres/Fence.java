package custody.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import custody.core.log.LedgerMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Begins and ends one leader's transactions. Each holds the lock on the ledger's one row, so they
 * run one at a time among all processes, and each proves that nothing was written or lost since the
 * one before. A database that must not be used gets an {@link IllegalStateException}.
 */
final class Fence {
  private static final int FORMAT = 1;

  private record Row(int format, @Nullable String sink, long term, long commits, boolean fsync) {}

  private final long term;

  /** The newest transaction that is known to have committed. */
  private LedgerMark floor;

  /** How many transactions had committed when the open one began. */
  private long commits;

  Fence(LedgerMark floor, long term) {
    this.floor = floor;
    this.term = term;
  }

  /** Begins a connection's first transaction, whoever wrote last. */
  void takeOver(Sql sql) {
    configure(sql);
    evictEarlierConnections(sql);
    if (sql.query("SELECT WHERE to_regclass('custody.ledger') IS NOT NULL", _ -> true).isEmpty()) {
      create(sql);
    }
    commits = lock(sql).commits();
  }

  /** Begins a transaction that follows this leader's last one directly. */
  void begin(Sql sql) {
    if (lock(sql).commits() != commits) {
      throw new DatabaseFailure("another process has written to the ledger");
    }
  }

  /**
   * Writes even if the transaction only read. What it read may have been visible before a standby
   * had it, and only a commit that writes waits for the standby.
   */
  LedgerMark commit(Sql sql) {
    sql.execute(
        "UPDATE custody.ledger SET sink = ?, term = ?, commits = ?",
        floor.getSink(),
        term,
        commits + 1);
    sql.commit();
    floor = floor.toBuilder().setTerm(term).setCommits(++commits).build();
    return floor;
  }

  private void configure(Sql sql) {
    String encoding = sql.query("SHOW server_encoding", row -> row.getString(1)).getFirst();
    if (!encoding.equals("UTF8")) {
      throw new IllegalStateException(
          "the ledger's database is encoded in " + encoding + "; create one with ENCODING 'UTF8'");
    }
    // Plans are cached, and one made while a table was empty must not scan it once it is large.
    sql.execute(
        """
        SELECT set_config('application_name', ?, false),
          set_config('synchronous_commit', CASE current_setting('synchronous_commit')
            WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, false),
          set_config('client_min_messages', 'warning', false),
          set_config('enable_seqscan', 'off', false),
          set_config('jit', 'off', false)
        """,
        connectionName(term));
  }

  /** A paused or cut-off process may hold the lock. This only saves time: {@link #lock} decides. */
  private void evictEarlierConnections(Sql sql) {
    sql.execute(
        """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE application_name COLLATE "C" BETWEEN ? AND ?
          AND datname = current_database() AND usename = session_user AND pid <> pg_backend_pid()
        """,
        connectionName(0),
        connectionName(term));
  }

  /** Sorts by term, and fits the 63 bytes that PostgreSQL keeps. */
  private String connectionName(long term) {
    return String.format(Locale.ROOT, "custody %s %016x", floor.getSink(), term);
  }

  private void create(Sql sql) {
    if (floor.getCommits() > 0) {
      throw new IllegalStateException(
          "this sink has a ledger, but the database has none; set ledger to the database that it used");
    }
    try {
      sql.execute(Resources.toString(Resources.getResource(Fence.class, "schema.sql"), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Row lock(Sql sql) {
    Row row =
        sql.query(
                "SELECT format, sink, term, commits, current_setting('fsync')::boolean"
                    + " FROM custody.ledger FOR UPDATE",
                r ->
                    new Row(
                        r.getInt(1), r.getString(2), r.getLong(3), r.getLong(4), r.getBoolean(5)))
            .getFirst();
    if (row.format() != FORMAT) {
      throw new IllegalStateException(
          "the ledger has format " + row.format() + "; run a newer release");
    }
    if (row.sink() != null && !row.sink().equals(floor.getSink())) {
      throw new IllegalStateException(
          "the database holds the ledger of another sink; give each sink a database of its own");
    }
    if (!row.fsync()) {
      throw new IllegalStateException(
          "the database runs with fsync off, so a crash could lose payments; turn it on");
    }
    // By term first, or a deposed leader could count a restored database up past the floor.
    if (row.term() < floor.getTerm()
        || (row.term() == floor.getTerm() && row.commits() < floor.getCommits())) {
      throw new IllegalStateException(
          "the database has lost commits: it is at %d of term %d, and the sink has seen %d of term %d; recover it to the end of its write-ahead log"
              .formatted(row.commits(), row.term(), floor.getCommits(), floor.getTerm()));
    }
    if (row.term() > term) {
      throw new DatabaseFailure("the leader of term " + row.term() + " has taken over the ledger");
    }
    return row;
  }
}
