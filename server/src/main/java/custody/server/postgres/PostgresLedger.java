package custody.server.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Payment;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.Committed;
import custody.core.Inputs;
import custody.core.log.Command;
import custody.core.rows.TrustRow;
import custody.core.sink.Ledger;
import custody.lineage.OpenBundle;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The ledger as one transaction sees it. Rows are read ahead and written back in bulk, since a
 * round trip for each would cost more than all the rest. No row is kept from one to the next.
 */
final class PostgresLedger implements Ledger {
  /** Bounds the memory that listing the largest payments takes. */
  private static final int PAYMENTS_AT_ONCE = 256;

  private final Tables tables;
  private final Map<String, Optional<SinkJob>> jobs = new HashMap<>();
  private final Map<Slot, ByteString> hashes = new HashMap<>();
  private final Map<Slot, Payment> payments = new HashMap<>();
  private final Map<String, SinkJob> changedJobs = new LinkedHashMap<>();
  private final Map<Slot, ByteString> newHashes = new LinkedHashMap<>();
  private final List<Payment> newPayments = new ArrayList<>();
  private SinkInfo savedTotals;
  private SinkInfo totals;

  PostgresLedger(Sql sql) {
    tables = new Tables(sql);
    totals = savedTotals = tables.totals();
  }

  /** Reads what applying the entry may ask for. Only speed depends on this. */
  void prefetch(Committed entry) {
    var ids = new ArrayList<String>();
    var records = new ArrayList<Slot>();
    var steps = new ArrayList<Slot>();
    for (Command command : entry.commands()) {
      Request request = command.getSinkCall().getRequest();
      ids.addAll(request.getReserve().getJobsList());
      ids.addAll(request.getReserve().getReleasedList());
      request.getWrite().getWritesList().forEach(w -> steps.add(new Slot(w.getJob(), w.getStep())));
      for (Bundle bundle : request.getAdvance().getBundlesList()) {
        OpenBundle open = entry.opened(bundle);
        if (open != null) {
          open.records()
              .forEach(r -> records.add(new Slot(r.record().getJob(), r.record().getPosition())));
        }
      }
    }
    records.forEach(slot -> ids.add(slot.job()));
    steps.forEach(slot -> ids.add(slot.job()));
    loadJobs(ids);
    loadHashes(only(records, slot -> slot.number() < known(slot).getHead().getPosition()));
    loadPayments(only(steps, slot -> slot.number() <= known(slot).getLastStep()));
  }

  void loadJobs(Collection<String> ids) {
    // What is not a name was never reserved, and might not even be text to PostgreSQL.
    List<String> wanted = only(ids, id -> Inputs.isName(id) && !jobs.containsKey(id));
    if (!wanted.isEmpty()) {
      wanted.forEach(id -> jobs.put(id, Optional.empty()));
      tables.jobs(wanted).forEach(job -> jobs.put(job.getJob(), Optional.of(job)));
    }
  }

  private void loadHashes(List<Slot> records) {
    List<Slot> wanted =
        only(records, slot -> Inputs.isName(slot.job()) && !hashes.containsKey(slot));
    if (!wanted.isEmpty()) {
      tables.hashes(wanted).forEach(found -> hashes.put(found.getKey(), found.getValue()));
    }
  }

  private void loadPayments(List<Slot> steps) {
    List<Slot> wanted =
        only(steps, slot -> Inputs.isName(slot.job()) && !payments.containsKey(slot));
    if (!wanted.isEmpty()) {
      tables.payments(wanted).forEach(payment -> payments.put(slotOf(payment), payment));
    }
  }

  /** Writes the changes into the open transaction. Lists show them only after this. */
  void save() {
    if (!changedJobs.isEmpty()) {
      tables.putJobs(changedJobs.values());
    }
    if (!newHashes.isEmpty()) {
      tables.addHashes(newHashes);
    }
    if (!newPayments.isEmpty()) {
      tables.addPayments(newPayments);
    }
    if (!totals.equals(savedTotals)) {
      tables.putTotals(totals);
      savedTotals = totals;
    }
    changedJobs.clear();
    newHashes.clear();
    newPayments.clear();
  }

  /** Drops the rows of a transaction that has ended. */
  void forget() {
    jobs.clear();
    hashes.clear();
    payments.clear();
  }

  @Override
  public List<TrustRow> trust() {
    return tables.sites();
  }

  @Override
  public void putTrust(TrustRow row) {
    tables.putSite(row);
  }

  @Override
  public SinkInfo totals() {
    return totals;
  }

  @Override
  public void putTotals(SinkInfo totals) {
    this.totals = totals;
  }

  @Override
  public @Nullable SinkJob job(String id) {
    if (!jobs.containsKey(id)) {
      loadJobs(List.of(id));
    }
    return jobs.getOrDefault(id, Optional.empty()).orElse(null);
  }

  @Override
  public void putJob(SinkJob job) {
    jobs.put(job.getJob(), Optional.of(job));
    changedJobs.put(job.getJob(), job);
  }

  @Override
  public ByteString recordHash(String job, long position) {
    var slot = new Slot(job, position);
    loadHashes(List.of(slot));
    return requireNonNull(hashes.get(slot), () -> "custody.records has lost " + slot);
  }

  @Override
  public void addRecordHash(String job, long position, ByteString hash) {
    var slot = new Slot(job, position);
    hashes.put(slot, hash);
    newHashes.put(slot, hash);
  }

  @Override
  public Payment payment(String job, long step) {
    var slot = new Slot(job, step);
    loadPayments(List.of(slot));
    return requireNonNull(payments.get(slot), () -> "custody.steps has lost " + slot);
  }

  @Override
  public void addPayment(Payment payment) {
    payments.put(slotOf(payment), payment);
    newPayments.add(payment);
  }

  @Override
  public List<SinkJob> jobsAfter(String id, int limit) {
    return tables.jobsAfter(id, limit);
  }

  @Override
  public void visitPayments(long afterSequence, Predicate<Payment> visitor) {
    visit(
        afterSequence,
        after -> tables.paymentsAfter(after, PAYMENTS_AT_ONCE),
        Payment::getSequence,
        visitor);
  }

  @Override
  public void visitPayments(String job, long afterStep, Predicate<Payment> visitor) {
    visit(
        afterStep,
        after -> tables.paymentsAfter(job, after, PAYMENTS_AT_ONCE),
        Payment::getStep,
        visitor);
  }

  private static void visit(
      long after,
      LongFunction<List<Payment>> fetch,
      ToLongFunction<Payment> place,
      Predicate<Payment> visitor) {
    List<Payment> some = fetch.apply(after);
    while (Iterables.all(some, visitor::test) && some.size() == PAYMENTS_AT_ONCE) {
      some = fetch.apply(place.applyAsLong(some.getLast()));
    }
  }

  private SinkJob known(Slot slot) {
    return jobs.getOrDefault(slot.job(), Optional.empty()).orElse(SinkJob.getDefaultInstance());
  }

  private static Slot slotOf(Payment payment) {
    return new Slot(payment.getJob(), payment.getStep());
  }

  private static <T> List<T> only(Collection<T> items, Predicate<T> wanted) {
    return items.stream().filter(wanted).toList();
  }
}
