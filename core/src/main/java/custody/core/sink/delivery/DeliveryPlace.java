package custody.core.sink.delivery;

import com.google.protobuf.ByteString;
import custody.api.DelayedJob;
import custody.api.DeliverRequest;
import custody.api.DeliveryInfo;
import custody.api.ListDelayedReply;
import custody.api.ListDelayedRequest;
import custody.api.SetDeliveryReply;
import custody.api.SetDeliveryRequest;
import custody.core.Key;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.DeliveryRow;
import custody.core.sink.Ledger;
import custody.core.sink.ledger.Tables;
import custody.core.sink.reads.TablePage;
import java.util.List;
import java.util.Objects;

/**
 * D2: how far a shard's payments have reached the bank.
 *
 * <p>The place is logged after the payments that it covers. So whatever end of the log a recovery
 * loses, the place that is left covers only payments that are left.
 */
public final class DeliveryPlace {
  private static final ByteString ROW = Key.of(Tables.DELIVERY);
  private static final char DELAYED = Tables.DELAYED_JOBS;

  private final Ledger ledger;
  private final Store store;
  private DeliveryRow row;

  public DeliveryPlace(Ledger ledger) {
    this.ledger = ledger;
    this.store = ledger.store();
    row =
        Objects.requireNonNullElse(
            store.get(ROW, DeliveryRow.parser()), DeliveryRow.getDefaultInstance());
  }

  public boolean hasBegun() {
    return row.getEndpointsCount() > 0;
  }

  long through() {
    return row.getThrough();
  }

  DeliveryInfo.Builder describe() {
    return DeliveryInfo.newBuilder().setThrough(through()).setDelayedJobs(row.getDelayedJobs());
  }

  SetDeliveryReply.Builder set(SetDeliveryRequest request, long releasedSteps) {
    if (request.getEndpointsCount() == 0) {
      if (row.getDelayedJobs() + releasedSteps > 0) {
        throw Refused.notNow(
            "the bank has yet to answer the payments of delayed jobs or released steps; see `custody delivery delayed` and `custody ledger in-doubt`");
      }
      save(row.toBuilder().clearEndpoints());
    } else if (!hasBegun()) {
      begin(request);
    } else if (request.hasAfter() && request.getAfter() != row.getBeganAfter()) {
      throw Refused.notNow(
          "delivery began after sequence %d and has reached %d, so leave --after out"
              .formatted(row.getBeganAfter(), through()));
    } else {
      save(row.toBuilder().clearEndpoints().addAllEndpoints(request.getEndpointsList()));
    }
    return SetDeliveryReply.newBuilder().setThrough(through());
  }

  private void begin(SetDeliveryRequest request) {
    long last = ledger.payments().last();
    if (!request.hasAfter() && last > 0) {
      throw Refused.notNow(
          ("the ledger has %d steps, and some other program may have paid them. Run `custody delivery"
                  + " set --to URL --after SEQUENCE` with the last that it paid, or with 0 to post them all")
              .formatted(last));
    } else if (Long.compareUnsigned(request.getAfter(), last) > 0) {
      throw Refused.outOfRange("the ledger ends at sequence %d, before --after".formatted(last));
    }
    save(
        DeliveryRow.newBuilder()
            .addAllEndpoints(request.getEndpointsList())
            .setBeganAfter(request.getAfter())
            .setThrough(request.getAfter()));
  }

  void onClaim(String endpoint) {
    requireEndpoint(endpoint);
    if (!hasBegun()) {
      begin(SetDeliveryRequest.newBuilder().addEndpoints(endpoint).build());
    }
  }

  /** A copy that posted elsewhere, as to a test's bank, would use up payments that are owed. */
  void requireEndpoint(String endpoint) {
    List<String> known = row.getEndpointsList();
    if (hasBegun() && !known.contains(endpoint)) {
      throw Refused.notNow(
          "payments go to %s. If %s reaches the same bank, name it with `custody delivery set --to`"
              .formatted(String.join(" or ", known), endpoint));
    }
  }

  void onNote(DeliverRequest.Note note, long timeMs) {
    DeliveryRow.Builder next = row.toBuilder().setThrough(Math.max(through(), note.getThrough()));
    for (DelayedJob job : note.getDelayedList()) {
      ByteString key = Key.of(DELAYED, job.getJob());
      DelayedJob before = store.get(key, DelayedJob.parser());
      if (job.getStep() > 0) {
        long sinceMs = before == null ? timeMs : before.getSinceMs();
        store.put(key, job.toBuilder().setSinceMs(sinceMs).build());
      } else if (before != null) {
        store.delete(key);
      }
      next.setDelayedJobs(
          next.getDelayedJobs() + (job.getStep() > 0 ? 1 : 0) - (before != null ? 1 : 0));
    }
    save(next);
  }

  ListDelayedReply.Builder listDelayed(ListDelayedRequest request) {
    var page = TablePage.of(store, DELAYED, request.getFrom(), DelayedJob.parser());
    var reply = ListDelayedReply.newBuilder().setNext(page.next());
    for (DelayedJob job : page.rows()) {
      reply.addJobs(job.toBuilder().setLastStep(ledger.find(job.getJob()).lastStep()));
    }
    return reply;
  }

  /** It is shipped like a payment, so that a recovery posts only a moment's payments again. */
  private void save(DeliveryRow.Builder next) {
    row = next.build();
    store.put(ROW, row);
    ledger.onDecided();
  }
}
