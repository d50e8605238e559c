package custody.core.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.Committed;
import custody.core.Key;
import custody.core.KnownSites;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.CopiedHash;
import custody.core.log.CopiedRows;
import custody.core.log.LedgerMark;
import custody.core.rows.TrustRow;
import custody.core.sink.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of a sink that 0.2.0 founded on a database, until that has been copied. Its replicas
 * began with only the sites, and the number of the last transaction that the database must have.
 */
public final class LedgerCopy {
  private static final ByteString FLOOR = Key.of('m');
  private static final char SITES = 's';

  private final Store store;
  private final KnownSites trust;
  private final Supplier<Ledger> ledger;
  private @Nullable LedgerMark floor;
  private List<TrustRow> copiedSites = List.of();

  public LedgerCopy(Store store, long cacheBytes) {
    this.store = store;
    floor = store.get(FLOOR, LedgerMark.parser());
    var sites = new ArrayList<TrustRow>();
    store.forEach(Key.of(SITES), TrustRow.parser(), (_, row) -> sites.add(row));
    trust = new KnownSites(sites, row -> store.put(Key.of(SITES, row.getSite().getName()), row));
    // Most sinks never copy, and a ledger has a big cache.
    ledger =
        Suppliers.memoize(() ->
            new Ledger(store, cacheBytes) {
              // The sink starts while the last entry is being applied, when no rows may be scanned.
              @Override
              public List<TrustRow> trust() {
                return copiedSites;
              }
            });
  }

  public boolean isUnfinished() {
    return floor != null;
  }

  /** Such a sink's log begins with a floor, which is how an empty replica finds out. */
  public boolean takes(Committed entry) {
    return isUnfinished() || entry.commands().stream().anyMatch(Command::hasLedgerMark);
  }

  public LedgerMark floor() {
    return requireNonNull(floor);
  }

  public KnownSites trust() {
    return trust;
  }

  /** What has been copied so far. */
  public Ledger ledger() {
    return ledger.get();
  }

  public void apply(Committed entry) {
    for (Command command : entry.commands()) {
      if (command.hasLedgerMark()) {
        floor = command.getLedgerMark();
        store.put(FLOOR, floor);
      } else if (command.hasLearnSite()) {
        trust.learn(command.getLearnSite());
      } else {
        add(command.getCopyRows());
      }
    }
  }

  private void add(CopiedRows rows) {
    for (Payment payment : rows.getPaymentsList()) {
      ledger().addPayment(payment);
      ledger().putJob(CopyCheck.jobAfter(payment));
    }
    if (rows.getPaymentsCount() > 0) {
      long last = rows.getPaymentsList().getLast().getSequence();
      ledger().putTotals(SinkInfo.newBuilder().setPayments(last).build());
    }
    for (SinkJob job : rows.getJobsList()) {
      ledger().putJob(job);
    }
    for (CopiedHash row : rows.getHashesList()) {
      Format1Ledger.putRecordHash(store, row.getJob(), row.getPosition(), row.getHash());
    }
    if (rows.hasTotals()) {
      ledger().putTotals(rows.getTotals());
      copiedSites = rows.getSitesList();
      copiedSites.forEach(ledger()::putTrust);
      trust.sites().forEach(site -> store.delete(Key.of(SITES, site.getName())));
      store.delete(FLOOR);
      floor = null;
    }
  }
}
