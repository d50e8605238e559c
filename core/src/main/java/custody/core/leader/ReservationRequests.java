package custody.core.leader;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import custody.api.AdvanceReply;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ReserveRequest;
import custody.core.peers.Outbox;
import custody.core.peers.SinkLink;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** R8: has a shard name the one zone that may start each chain, and gives unused ids back. */
final class ReservationRequests {
  private static final int SERIAL_BITS_PER_TERM = 36;

  /** The serials of later terms would overflow, so those go only by what the shard has seen. */
  private static final long LAST_COUNTED_TERM = 1L << 26;

  /** A deposed leader has fewer requests than this on their way. */
  private static final long UNSEEN_REQUESTS = 1L << 16;

  /** How long to wait for another zone to use an id that it has reserved, or give it back. */
  private static final int RIVAL_PATIENCE_MS = 5000;

  /** The zone that has reserved an id, and whether the sink has its Create and its Retire. */
  record Owner(String zone, boolean hasCreated, boolean hasRetired) {
    /** The answer to a release, and to any request of a zone that is declared lost. */
    static final Owner NONE = new Owner("", false, false);
  }

  private record Ask(String job, boolean release, long askedMs, Consumer<Owner> onOwner) {}

  private final Term term;
  private final Outbox<Ask, Request, SinkLink.Said> outbox;
  private final SinkLink sink;

  /** How many Creates of each id may yet be logged. */
  private final Map<String, Integer> inUse = new HashMap<>();

  private final ListMultimap<String, Runnable> awaitingUse = ArrayListMultimap.create();

  private long serial;

  /** The newest stream to the shard, and the newest since which a barrier has passed. */
  private long stream = 1;

  private long ledStream;
  private boolean isConfirming;

  ReservationRequests(Term term, SinkLink sink) {
    this.term = term;
    this.sink = sink;
    this.outbox = new Outbox<>(term.host(), sink::direct, this::pack);
    this.serial = Math.min(term.number(), LAST_COUNTED_TERM) << SERIAL_BITS_PER_TERM;
    sink.onProbed(this::onProbed);
  }

  /** Tells the listener whose the id is. The caller then owes a call of {@link #onUsed}. */
  void reserve(String job, Consumer<Owner> onOwner) {
    inUse.merge(job, 1, Integer::sum);
    outbox.add(new Ask(job, false, term.nowMs(), onOwner));
  }

  /** The Create has been applied or refused, or will not be proposed. */
  void onUsed(String job) {
    inUse.computeIfPresent(job, (_, count) -> count == 1 ? null : count - 1);
    if (!inUse.containsKey(job)) {
      awaitingUse.removeAll(job).forEach(Runnable::run);
    }
  }

  /**
   * Runs the first action once the id is free for other zones. If another Create has it in hand, or
   * has used it, runs the second once that is over.
   */
  void release(String job, Runnable released, Runnable overtaken) {
    Consumer<Owner> next =
        _ -> {
          if (inUse.containsKey(job)) {
            awaitingUse.put(job, overtaken);
          } else if (isUsed(job)) {
            overtaken.run();
          } else {
            released.run();
          }
        };
    outbox.add(new Ask(job, true, term.nowMs(), next));
  }

  void onConnected() {
    stream++;
  }

  void flush() {
    if (sink.isReachable() && sink.hasCompared()) {
      outbox.flush();
    }
  }

  /**
   * Only the shard's leader that took a release knows of it. So a deposed leader must ask nothing
   * of one that it reached after its successor may have released an id. One that still leads
   * outbids every serial there, since a run on a backup may have had a higher term.
   */
  private void onProbed(AdvanceReply news) {
    long probedStream = stream;
    boolean mustOutbid = ledStream != stream || news.getReserveSerial() > serial;
    if (isConfirming || !(mustOutbid || news.getWantedIdsCount() > 0)) {
      return;
    }
    isConfirming = true;
    term.barriers()
        .after(() -> {
          isConfirming = false;
          ledStream = probedStream;
          if (mustOutbid) {
            serial = Math.max(serial, news.getReserveSerial() + term.number() * UNSEEN_REQUESTS);
          }
          news.getWantedIdsList().forEach(this::releaseIfUnused);
        });
  }

  /** An earlier leader may have reserved it, for a create that nobody has repeated. */
  private void releaseIfUnused(String job) {
    if (mayRelease(job)) {
      outbox.add(new Ask(job, true, term.nowMs(), _ -> {}));
    }
  }

  /** Z2: the true disks of a restored zone may have the id's Create. */
  private boolean mayRelease(String job) {
    return !inUse.containsKey(job) && !isUsed(job) && sink.maySign();
  }

  private boolean isUsed(String id) {
    ZoneJob job = term.state().jobs().find(id);
    return job.hasHead() && !job.hasOnlyVoidRecords();
  }

  private Outbox.@Nullable Letter<Ask, Request, SinkLink.Said> pack(SequencedCollection<Ask> line) {
    if (ledStream != stream) {
      return null;
    }
    var call = new Call();
    while (!line.isEmpty() && call.asks.size() < Limits.PAGE_ITEMS) {
      call.add(line.removeFirst());
    }
    Request request = Request.newBuilder().setReserve(call.request.setSerial(++serial)).build();
    return new Outbox.Letter<>(request, call.asks, said -> call.onReply(said.reply()));
  }

  private final class Call {
    final List<Ask> asks = new ArrayList<>();
    final ReserveRequest.Builder request = ReserveRequest.newBuilder();

    /** A Create that begins after a release reserves under a higher serial, which outranks it. */
    void add(Ask ask) {
      asks.add(ask);
      if (!ask.release()) {
        request.addJobs(ask.job());
      } else if (mayRelease(ask.job())) {
        request.addReleased(ask.job());
      }
    }

    boolean onReply(Reply reply) {
      if (reply.hasRefusal() && sink.hasGivenUp(term.state().name())) {
        asks.forEach(ask -> ask.onOwner().accept(Owner.NONE));
        return true;
      }
      List<String> owners = reply.getReserve().getZonesList();
      if (!reply.hasReserve()
          || owners.size() != request.getJobsCount()
          || owners.size() != reply.getReserve().getCreatedCount()
          || owners.size() != reply.getReserve().getRetiredCount()
          || owners.contains("")) {
        return false;
      }
      int next = 0;
      for (Ask ask : asks) {
        if (ask.release()) {
          ask.onOwner().accept(Owner.NONE);
        } else {
          answer(
              ask,
              new Owner(
                  owners.get(next),
                  reply.getReserve().getCreated(next),
                  reply.getReserve().getRetired(next)));
          next++;
        }
      }
      return true;
    }

    private void answer(Ask ask, Owner owner) {
      boolean isSettled = owner.hasCreated() || owner.zone().equals(term.state().name());
      if (isSettled || term.nowMs() - ask.askedMs() > RIVAL_PATIENCE_MS) {
        ask.onOwner().accept(owner);
      } else {
        outbox.addLater(ask);
      }
    }
  }
}
