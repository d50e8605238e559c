package custody.server.postgres;

import custody.api.DatabaseInfo;
import custody.api.Payment;
import custody.core.Refused;
import custody.core.sink.Feed;
import custody.core.sink.Feed.Cursor;
import custody.core.sink.Feed.Page;
import custody.core.sink.SinkLeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * Copies committed payments to the database for one term. It remembers nothing: each transaction
 * starts from the cursor that is stored with the rows, so lost commits are simply made again.
 */
final class Feeder implements AutoCloseable {
  private static final String CONNECTION_NAME = "custody feed";

  /** After so few, the next transaction waits for more: a commit costs the same at any size. */
  private static final int FEW_PAYMENTS = 100;

  private static final int IDLE_MS = 50;

  /** A second or so of a slow database's work, well within its timeout. */
  private static final int TRANSACTION_BYTES = 1 << 20;

  private final Feed feed;
  private final Errand errand;
  private volatile long sequence;

  Feeder(Connector connector, SinkLeader leader, Executor loop) {
    feed = leader.feed(() -> sequence);
    errand = new Errand(connector, loop, this::run);
    errand.start();
  }

  DatabaseInfo info() {
    return DatabaseInfo.newBuilder().setSequence(sequence).setProblem(errand.problem()).build();
  }

  @Override
  public void close() {
    errand.close();
  }

  private void run(Sql sql) throws InterruptedException {
    configure(sql);
    var tables = new Tables(sql);
    tables.createIfAbsent();
    Cursor found = tables.cursor();
    if (found.mark().getPosition() == 0 && found.sequence() > 0) {
      checkLast(tables.paymentsAfter(found.sequence() - 1, 1));
    }
    // Refuses another sink's database before any of its connections is ended.
    pageAfter(found);
    evictEarlierLeaders(sql);
    while (true) {
      Cursor from = tables.cursor();
      sequence = from.sequence();
      var payments = new ArrayList<Payment>();
      Cursor to = gather(from, payments);
      if (!to.equals(from)) {
        tables.append(from, payments, to);
      }
      sql.commit();
      sequence = to.sequence();
      errand.onProgress();
      if (payments.size() < FEW_PAYMENTS) {
        Thread.sleep(IDLE_MS);
      }
      configure(sql);
    }
  }

  private void checkLast(List<Payment> last) throws InterruptedException {
    for (Payment payment : last) {
      prepare(payment.getSequence() - 1);
    }
    errand.<Boolean>onLoop(done -> {
      last.forEach(feed::requireOwn);
      done.accept(true);
    });
  }

  /**
   * What a standby misses is fed again, so waiting for one would only hold readers up. The settings
   * end with the transaction, since a pooler may give the session to another program.
   */
  private static void configure(Sql sql) {
    sql.execute(
        """
        SELECT set_config('synchronous_commit', 'local', true),
          set_config('application_name', ?, true),
          set_config('idle_in_transaction_session_timeout', '10s', true),
          set_config('client_min_messages', 'warning', true)
        """,
        CONNECTION_NAME);
  }

  /** One that was paused or cut off in the middle of a statement would hold its locks for ever. */
  private static void evictEarlierLeaders(Sql sql) {
    sql.execute(
        """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE application_name = ? AND datname = current_database() AND usename = session_user
          AND pid <> pg_backend_pid()
        """,
        CONNECTION_NAME);
  }

  /** A page at a time, so that the loop takes turns with other work. */
  private Cursor gather(Cursor from, List<Payment> payments) throws InterruptedException {
    Cursor to = from;
    for (int bytes = 0; bytes < TRANSACTION_BYTES; ) {
      Page page = pageAfter(to);
      to = page.next();
      payments.addAll(page.payments());
      bytes += page.payments().stream().mapToInt(Payment::getSerializedSize).sum();
      if (page.payments().isEmpty()) {
        break;
      }
    }
    return to;
  }

  private Page pageAfter(Cursor cursor) throws InterruptedException {
    prepare(cursor.sequence());
    return errand.onLoop(done -> done.accept(feed.after(cursor)));
  }

  private void prepare(long after) throws InterruptedException {
    Optional<Refused> failure = errand.onLoop(done -> feed.prepare(after, done));
    if (failure.isPresent()) {
      throw failure.get();
    }
  }
}
