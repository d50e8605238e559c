package custody.server.migration;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.log.CopiedHash;
import custody.core.log.LedgerMark;
import custody.core.rows.TrustRow;
import custody.server.postgres.DatabaseFailure;
import custody.server.postgres.Sql;
import java.util.List;

/** The tables that only 0.2.0 wrote. */
record OldTables(Sql sql) {
  /** Above every term of 0.2.0, so once it is the floor only a frozen database reaches it. */
  private static final long FROZEN_TERM = Long.MAX_VALUE;

  /**
   * Checks that the database has all that the sink acknowledged, and shuts 0.2.0 out of it. The
   * commit waits for a synchronous standby, so a failover cannot change what is being copied.
   */
  LedgerMark freeze(LedgerMark floor) {
    sql.evict(connectionName(floor));
    LedgerMark found =
        sql.query(
                "SELECT coalesce(sink, ?), term, commits FROM custody.ledger FOR UPDATE",
                row ->
                    LedgerMark.newBuilder()
                        .setSink(row.getString(1))
                        .setTerm(row.getLong(2))
                        .setCommits(row.getLong(3))
                        .build(),
                floor.getSink())
            .getFirst();
    if (!found.getSink().equals(floor.getSink())) {
      throw new DatabaseFailure("it holds the ledger of another sink; correct the setting ledger");
    }
    if (found.getTerm() < floor.getTerm() || found.getCommits() < floor.getCommits()) {
      throw new DatabaseFailure(
          "it has lost commits that the sink acknowledged; recover it to the end of its write-ahead log");
    }
    sql.execute("SET LOCAL synchronous_commit = on");
    sql.execute("UPDATE custody.ledger SET format = 2, term = ?", FROZEN_TERM);
    sql.commit();
    return found.toBuilder().setTerm(FROZEN_TERM).build();
  }

  /** As 0.2.0's began. It has the sink's id, so it is never that of another sink's connection. */
  static String connectionName(LedgerMark floor) {
    return "custody " + floor.getSink() + " ";
  }

  List<SinkJob> jobsAfter(String id, int limit) {
    return sql.query(
        """
        SELECT job, reserved_by, last_step, head, last_sequence, reserve_serial, released
        FROM custody.jobs WHERE job > ? ORDER BY job LIMIT ?
        """,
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
        id,
        limit);
  }

  List<CopiedHash> hashesAfter(CopiedHash last, int limit) {
    return sql.query(
        """
        SELECT job, position, hash FROM custody.records
        WHERE (job, position) > (?, ?) ORDER BY job, position LIMIT ?
        """,
        row ->
            CopiedHash.newBuilder()
                .setJob(row.getString(1))
                .setPosition(row.getLong(2))
                .setHash(ByteString.copyFrom(row.getBytes(3)))
                .build(),
        last.getJob(),
        last.getPosition(),
        limit);
  }

  List<TrustRow> sites() {
    return sql.query("SELECT trust FROM custody.sites", row -> TrustRow.parseFrom(row.getBytes(1)));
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
}
