package custody.server.postgres;

import static java.util.Objects.requireNonNull;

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
import custody.core.sink.Shard;
import custody.core.sink.StoredLedger;
import custody.server.Machine;
import java.util.ArrayList;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of a sink hold when its ledger is in PostgreSQL: a copy of the sites, which
 * followers need for TLS, and a mark by which a wrong or restored database is known.
 */
public final class PostgresSink implements Machine {
  private static final char SITES = 's';

  private final Connector connector;
  private final Shard shard;
  private final Federation federation;
  private @Nullable Store store;
  private @Nullable Trust trust;

  /**
   * Tries the database once.
   *
   * @throws IllegalArgumentException if the URL, or the role or database that it names, is wrong
   */
  public PostgresSink(String url, Shard shard, Federation federation) {
    connector = new Connector(url);
    connector.check();
    this.shard = shard;
    this.federation = federation;
  }

  @Override
  public void load(Store store) {
    if (StoredLedger.isIn(store)) {
      throw embedded();
    }
    this.store = store;
    var sites = new ArrayList<TrustRow>();
    store.forEach(Key.of(SITES), TrustRow.parser(), (_, row) -> sites.add(row));
    trust = new Trust(sites, row -> store.put(Key.of(SITES, row.getSite().getName()), row));
  }

  @Override
  public Trust trust() {
    return requireNonNull(trust);
  }

  @Override
  public void follow(Committed entry) {
    for (Command command : entry.commands()) {
      if (command.hasLedgerMark()) {
        requireNonNull(store).put(StoredLedger.MARK, command.getLedgerMark());
      } else if (command.hasLearnSite()) {
        trust().learn(command.getLearnSite());
      } else {
        throw embedded();
      }
    }
  }

  @Override
  public Leader lead(long term, Host host, Executor loop) {
    LedgerMark mark = requireNonNull(store).get(StoredLedger.MARK, LedgerMark.parser());
    LedgerMark floor =
        mark != null ? mark : LedgerMark.newBuilder().setSink(UUID.randomUUID().toString()).build();
    return new PostgresLeader(
        shard,
        this,
        floor,
        host,
        loop,
        onCommitted ->
            new Teller(connector, new Fence(floor, term), shard, federation, host, onCommitted));
  }

  private static IllegalStateException embedded() {
    return new IllegalStateException(
        "this sink stores its own ledger, and a database would not know what it has paid; remove the setting ledger");
  }
}
