package custody.server.migration;

import com.google.protobuf.MessageLite;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.core.Proposals;
import custody.core.log.Command;
import custody.core.log.CopiedHash;
import custody.core.log.CopiedRows;
import custody.core.log.LedgerMark;
import custody.core.migration.CopyCheck;
import custody.core.migration.LedgerCopy;
import custody.server.postgres.Connector;
import custody.server.postgres.DatabaseFailure;
import custody.server.postgres.DatabaseTask;
import custody.server.postgres.Sql;
import custody.server.postgres.SqlTables;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a 0.2.0 database into the sink's log, a checked page at a time. Another leader goes on from
 * the last payment copied, and reads the smaller tables again.
 */
final class DatabaseCopier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DatabaseCopier.class);
  private static final int FIRST_PAGE_ROWS = 16;
  private static final int PAGE_ROWS = 1000;
  private static final int PAGE_BYTES = 1 << 20;

  private final LedgerCopy copy;
  private final CopyCheck check;
  private final Proposals<Command> proposals;
  private final DatabaseTask task;
  private Payment lastPayment = Payment.getDefaultInstance();
  private String lastJob = "";
  private CopiedHash lastHash = CopiedHash.getDefaultInstance();

  DatabaseCopier(
      LedgerCopy copy, Proposals<Command> proposals, Connector connector, Executor loop) {
    this.copy = copy;
    this.proposals = proposals;
    check = new CopyCheck(copy.ledger());
    task = new DatabaseTask(connector, loop, this::run);
    task.start();
  }

  DatabaseTask task() {
    return task;
  }

  @Override
  public void close() {
    task.close();
  }

  private void run(Sql sql) throws InterruptedException {
    var tables = new SqlTables(sql);
    LedgerMark floor = task.onLoop(done -> done.accept(copy.floor()));
    sql.begin(OldTables.connectionName(floor));
    if (!tables.has("ledger")) {
      if (floor.getCommits() > 0) {
        throw new DatabaseFailure(
            "it has no ledger; set ledger to the database that the sink used");
      }
      log(CopiedRows.newBuilder().setTotals(SinkInfo.getDefaultInstance()));
      return;
    }
    var old = new OldTables(sql);
    var frozen = Command.newBuilder().setLedgerMark(old.freeze(floor));
    task.<Command>onLoop(done -> proposals.submit(frozen, done));
    sql.begin(OldTables.connectionName(floor));

    if (tables.has("feed")) {
      throw new DatabaseFailure(
          "this sink has copied it before, so the replicas were restored from before their upgrade."
              + " Leave the database as it is, and see \"The sink has halted\" in the runbook");
    }
    long last = task.onLoop(done -> done.accept(copy.ledger().totals().getPayments()));
    lastPayment = Payment.newBuilder().setSequence(last).build();
    copyAll(
        limit -> tables.paymentsAfter(lastPayment.getSequence(), limit),
        CopiedRows.Builder::addAllPayments,
        payment -> lastPayment = payment);
    copyAll(
        limit -> old.jobsAfter(lastJob, limit),
        CopiedRows.Builder::addAllJobs,
        job -> lastJob = job.getJob());
    copyAll(
        limit -> old.hashesAfter(lastHash, limit),
        CopiedRows.Builder::addAllHashes,
        hash -> lastHash = hash);
    log(CopiedRows.newBuilder().setTotals(old.totals()).addAllSites(old.sites()));
    LOG.info("Copied and checked the database's ledger of {} payments", lastPayment.getSequence());
  }

  /** Asks for as many rows as would fill an entry, going by the last ones, and logs all it gets. */
  private <T extends MessageLite> void copyAll(
      IntFunction<List<T>> next,
      BiFunction<CopiedRows.Builder, List<T>, CopiedRows.Builder> add,
      Consumer<T> onCopiedUpTo)
      throws InterruptedException {
    List<T> rows = next.apply(FIRST_PAGE_ROWS);
    while (!rows.isEmpty()) {
      for (int logged = 0; logged < rows.size(); ) {
        List<T> page = fit(rows.subList(logged, rows.size()));
        log(add.apply(CopiedRows.newBuilder(), page));
        onCopiedUpTo.accept(page.getLast());
        logged += page.size();
      }
      long bytes = 1L + rows.stream().mapToInt(MessageLite::getSerializedSize).sum();
      rows = next.apply(Math.clamp((long) rows.size() * PAGE_BYTES / bytes, 1, PAGE_ROWS));
    }
  }

  private void log(CopiedRows.Builder page) throws InterruptedException {
    CopiedRows rows = page.build();
    task.<Command>onLoop(done -> {
      check.check(rows);
      proposals.submit(Command.newBuilder().setCopyRows(rows), done);
    });
    task.onProgress();
  }

  /** The first of the rows, as many as suit one entry. */
  private static <T extends MessageLite> List<T> fit(List<T> rows) {
    int count = 0;
    for (int bytes = 0; count < rows.size() && bytes < PAGE_BYTES; count++) {
      bytes += rows.get(count).getSerializedSize();
    }
    return rows.subList(0, count);
  }
}
