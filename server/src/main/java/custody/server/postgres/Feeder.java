package custody.server.postgres;

import custody.api.DatabaseInfo;
import custody.api.Limits;
import custody.api.Payment;
import custody.core.Refused;
import custody.core.sink.SinkLeader;
import custody.core.sink.shipping.Feed;
import custody.core.sink.shipping.Feed.Cursor;
import custody.core.sink.shipping.Feed.Page;
import custody.server.postgres.SqlTables.Ends;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Copies committed payments to the database for one term. Each transaction checks that the tables
 * end where the last one left them. If not it starts again from the rows that are there, so
 * whatever a failover or a restore lost is simply fed again.
 */
final class Feeder implements AutoCloseable {
  private static final String CONNECTION_NAME = "custody feed";

  /** After so few, the next transaction waits for more: a commit costs the same at any size. */
  private static final int FEW_PAYMENTS = 100;

  private static final int IDLE_MS = 50;

  private interface Turn {
    void take(SqlTables tables, long fed) throws InterruptedException;
  }

  private final Feed feed;
  private final DatabaseTask task;
  private final Mender mender;
  private final LineCounter counter;
  private final TransactionSize size = new TransactionSize(1 << 20);
  private volatile long sequence;
  private @Nullable Ends left;

  Feeder(Connector connector, SinkLeader leader, Executor loop) {
    task = new DatabaseTask(connector, loop, this::run);
    feed = leader.feed(() -> task.problem().isEmpty() ? sequence : 0);
    mender = new Mender(feed, task);
    counter = new LineCounter(feed, task, Mender.STEPS_AT_ONCE);
    task.start();
  }

  DatabaseInfo info() {
    String failure = task.problem();
    String problem = failure.isEmpty() ? mender.problem() : failure;
    return DatabaseInfo.newBuilder().setSequence(sequence).setProblem(problem).build();
  }

  DatabaseTask task() {
    return task;
  }

  @Override
  public void close() {
    task.close();
  }

  private void run(Sql sql) throws InterruptedException {
    configure(sql);
    var tables = new SqlTables(sql);
    tables.createIfAbsent();
    importLaterPayments(sql, tables);
    for (boolean first = true; ; first = false) {
      tables.hold();
      Ends found = tables.ends();
      boolean changed = !found.equals(left);
      if (changed) {
        left = null;
        sequence = found.whole();
      }
      if (first || changed) {
        requireOwn(tables, found);
        sql.evict(CONNECTION_NAME);
      }
      tables.holdForWriting();
      if (changed) {
        sequence = tables.lastCounted(found);
        counter.startOver();
      }
      var payments = new ArrayList<Payment>();
      var from = new Cursor(sequence, found.cursor().mark());
      Cursor to = gather(from, payments);
      Ends leaving = to.equals(from) ? found : append(tables, found.cursor(), payments, to);
      sql.commit();
      left = leaving;
      sequence = to.sequence();
      if (mender.isDue()) {
        mend(sql, tables, leaving, mender::takeTurn);
      }
      if (counter.isDue()) {
        mend(sql, tables, leaving, counter::takeTurn);
      }
      task.onProgress();
      if (payments.size() < FEW_PAYMENTS) {
        Thread.sleep(IDLE_MS);
      }
      configure(sql);
    }
  }

  /** It has a transaction of its own, so that its failure keeps no new payment out. */
  private void mend(Sql sql, SqlTables tables, Ends expected, Turn turn)
      throws InterruptedException {
    configure(sql);
    tables.hold();
    tables.holdForWriting();
    if (tables.ends().equals(expected)) {
      turn.take(tables, sequence);
    }
    sql.commit();
  }

  private void importLaterPayments(Sql sql, SqlTables tables) throws InterruptedException {
    while (true) {
      OptionalLong after = task.onLoop(done -> done.accept(feed.importsAfter()));
      if (after.isEmpty()) {
        return;
      }
      tables.hold();
      Cursor cursor = tables.ends().cursor();
      List<Payment> next = tables.wholePaymentsAfter(after.getAsLong(), Limits.PAGE_ITEMS);
      sql.commit();
      Optional<Refused> failure = task.onLoop(done -> feed.importRows(cursor, next, done));
      if (failure.isPresent()) {
        throw failure.get();
      }
      configure(sql);
    }
  }

  /** Refuses another sink's database, before any of its connections is ended. */
  private void requireOwn(SqlTables tables, Ends found) throws InterruptedException {
    Cursor cursor = found.cursor();
    task.<Boolean>onLoop(done -> {
      feed.requireOwn(cursor);
      done.accept(true);
    });
    if (found.steps() > (cursor.mark().getPosition() == 0 ? 0 : cursor.sequence())) {
      checkLast(tables.paymentsAfter(found.steps() - 1, 1));
    }
    task.<Boolean>onLoop(done -> {
      feed.onCompared();
      done.accept(true);
    });
  }

  private Ends append(SqlTables tables, Cursor stored, List<Payment> payments, Cursor to) {
    size.measure(payments, () -> tables.append(stored, payments, to));
    return tables.ends();
  }

  private void checkLast(List<Payment> last) throws InterruptedException {
    for (Payment payment : last) {
      Optional<Refused> failure = prepare(payment.getSequence() - 1);
      if (failure.isPresent()) {
        throw failure.get();
      }
    }
    task.<Boolean>onLoop(done -> {
      last.forEach(feed::requireOwn);
      done.accept(true);
    });
  }

  /** What a standby misses is fed again, so waiting for one would only hold readers up. */
  private static void configure(Sql sql) {
    sql.begin(CONNECTION_NAME);
    sql.execute(
        "SET LOCAL synchronous_commit = local; SET LOCAL idle_in_transaction_session_timeout = '10s'");
  }

  /** A page at a time, so that the loop takes turns with other work. */
  private Cursor gather(Cursor from, List<Payment> payments) throws InterruptedException {
    Cursor to = from;
    int bytes = 0;
    while (true) {
      Page page = pageAfter(to);
      for (Payment payment : page.payments()) {
        bytes += TransactionSize.bytesOf(payment);
        if (!size.allows(payments.size() + 1, bytes)) {
          return new Cursor(payments.getLast().getSequence(), page.next().mark());
        }
        payments.add(payment);
      }
      to = page.next();
      if (page.payments().isEmpty()) {
        return to;
      }
    }
  }

  private Page pageAfter(Cursor cursor) throws InterruptedException {
    Optional<Refused> failure = prepare(cursor.sequence());
    if (failure.isEmpty()) {
      return task.onLoop(done -> done.accept(feed.after(cursor)));
    }
    Cursor next = task.onLoop(done -> done.accept(feed.skipLost(cursor)));
    if (next.equals(cursor)) {
      throw failure.get();
    }
    return new Page(List.of(), next);
  }

  private Optional<Refused> prepare(long after) throws InterruptedException {
    return task.onLoop(done -> feed.prepare(after, done));
  }
}
