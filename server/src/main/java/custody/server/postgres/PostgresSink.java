package custody.server.postgres;

import custody.api.Federation;
import custody.core.Committed;
import custody.core.Host;
import custody.core.Key;
import custody.core.Leader;
import custody.core.Store;
import custody.core.Trust;
import custody.core.log.Command;
import custody.core.log.LedgerMark;
import custody.core.rows.TrustRow;
import custody.core.sink.StoredLedger;
import java.util.ArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of a sink hold when its ledger is in PostgreSQL: a copy of the sites, which
 * followers need for TLS, and a mark by which a wrong or restored database is known.
 */
public final class PostgresSink {
  private static final char SITES = 's';

  private final Connector connector;
  private final Store store;
  private final Trust trust;

  public PostgresSink(Connector connector, Store store) {
    if (StoredLedger.isIn(store)) {
      throw embedded();
    }
    this.connector = connector;
    this.store = store;
    var sites = new ArrayList<TrustRow>();
    store.forEach(Key.of(SITES), TrustRow.parser(), (_, row) -> sites.add(row));
    trust = new Trust(sites, row -> store.put(Key.of(SITES, row.getSite().getName()), row));
  }

  public Trust trust() {
    return trust;
  }

  public void apply(Committed entry) {
    for (Command command : entry.commands()) {
      if (command.hasLedgerMark()) {
        store.put(StoredLedger.MARK, command.getLedgerMark());
      } else if (command.hasLearnSite()) {
        trust.learn(command.getLearnSite());
      } else {
        throw embedded();
      }
    }
  }

  /**
   * Starts a term of leadership.
   *
   * @param loop runs a task on the leader's thread and then flushes; a throw stops the replica
   */
  public Leader lead(Federation federation, Host host, long term, Executor loop) {
    return new PostgresLeader(
        this,
        loop,
        host,
        (mark, onCommitted) ->
            new Teller(connector, new Fence(mark, term), federation, host, onCommitted));
  }

  @Nullable LedgerMark mark() {
    return store.get(StoredLedger.MARK, LedgerMark.parser());
  }

  private static IllegalStateException embedded() {
    return new IllegalStateException(
        "this sink stores its own ledger, and a database would not know what it has paid; remove the setting ledger");
  }
}
