package custody.core.sink;

import custody.api.Reply;
import custody.api.Request;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Barriers;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.sink.archive.ArchiveReader;
import custody.core.sink.ledger.Steps;
import custody.core.sink.restore.ReplayDemands;
import custody.core.sink.shipping.Shipper;
import custody.core.sink.time.Calendar;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Queues workers' writes behind every other call. Each zone has a line for periodic payments, and
 * one for first payments, which end a blackout. The lines get equal shares of the log.
 *
 * <p>A worker resends whatever is slow, so a resend shares the answer of the request that is still
 * waiting: otherwise a backlog would feed itself.
 */
final class WriteQueues {
  private static final int MAX_COPIES = 16;
  private static final String WAITING = "payments are waiting at the sink";

  /** A line takes no more while its oldest request has waited this long. */
  static final int LONGEST_WAIT_MS = 2000;

  /** Further entries in flight would only be smaller, and each costs a sync. */
  private static final int MS_BETWEEN_ENTRIES = 3;

  /** S9: other jobs' answers wait too, so a slow storage must not hold a reply for long. */
  private static final int LONGEST_WAIT_FOR_SHIPPING_MS = 50;

  private record Unshipped(long payment, long untilMs, Runnable answer) {}

  private record Line(String zone, boolean isOfArrivals) {}

  /** Cheaper to hash than the request, which is compared only if this matches. */
  private record Label(String zone, String worker, long id) {}

  private record Waiting(Label label, Request request, List<Answer> answers, long sinceMs) {}

  private record Screened(Waiting waiting, Screening screening) {
    int bytes() {
      return waiting.request().getSerializedSize();
    }
  }

  private final Steps steps;
  private final Calendar calendar;
  private final ArchiveReader archive;
  private final Shipper shipper;
  private final ReplayDemands replays;
  private final Proposals<Reply.Builder> proposals;
  private final Barriers barriers;
  private final Host host;

  /** Requests with long replays, which take turns at a slice of the loop, and hold up no others. */
  private final Queue<Screened> slow = new ArrayDeque<>();

  private final Queue<Screened> awaitingClocks = new ArrayDeque<>();
  private final Queue<Unshipped> unshipped = new ArrayDeque<>();
  private final Map<Label, Waiting> waiting = new HashMap<>();
  private final FairQueue<Line, Waiting> queue = new FairQueue<>();
  private final Allowance<Line> allowance = new Allowance<>(48 << 20, WAITING);
  private final LogWindow window = new LogWindow();

  WriteQueues(
      Steps steps,
      Calendar calendar,
      ArchiveReader archive,
      Shipper shipper,
      Proposals<Reply.Builder> proposals,
      Barriers barriers,
      Host host) {
    this.host = host;
    this.steps = steps;
    this.calendar = calendar;
    this.archive = archive;
    this.shipper = shipper;
    this.replays = new ReplayDemands(steps);
    this.proposals = proposals;
    this.barriers = barriers;
  }

  void queue(String zone, Request request, Answer answer) {
    var label = new Label(zone, request.getWrite().getWorker(), request.getId());
    Waiting earlier = waiting.get(label);
    boolean resent = earlier != null && earlier.request().equals(request);
    var line = new Line(zone, request.getWrite().getArrivals());
    Waiting oldest = queue.oldestOf(line);
    long nowMs = host.monotonicMs();
    if (earlier != null && resent && earlier.answers().size() < MAX_COPIES) {
      earlier.answers().add(answer);
    } else if (resent || (oldest != null && nowMs - oldest.sinceMs() >= LONGEST_WAIT_MS)) {
      throw Refused.overloaded(WAITING);
    } else {
      Answer counted = allowance.take(line, request.getSerializedSize(), answer);
      var next = new Waiting(label, request, new ArrayList<>(List.of(counted)), nowMs);
      waiting.put(label, next);
      queue.add(line, next, request.getSerializedSize());
    }
  }

  void flush() {
    while (!unshipped.isEmpty() && isOver(unshipped.element())) {
      unshipped.remove().answer().run();
    }
    int slowBefore = slow.size();
    long roundTripMs = calendar.roundTripMs();
    proposals.setEntriesInFlight(roundTripMs / MS_BETWEEN_ENTRIES);
    while (!queue.isEmpty()
        && window.hasRoom(queue.next().request().getSerializedSize(), roundTripMs)
        && slow.size() == slowBefore) {
      submit(queue.remove());
    }
    if (slowBefore > 0) {
      screen(slow.remove());
    }
    if (!slow.isEmpty() || slowBefore > 0) {
      host.askForTurn();
    }
    calendar.flush();
    while (!awaitingClocks.isEmpty() && isReady(awaitingClocks.element())) {
      decide(awaitingClocks.remove());
    }
  }

  private void submit(Waiting next) {
    screen(
        new Screened(
            next,
            new Screening(
                steps, calendar, archive, shipper, replays, next.label().zone(), next.request())));
  }

  private void screen(Screened screened) {
    if (!screened.screening().screenSome()) {
      slow.add(screened);
      return;
    }
    window.take(screened.bytes());
    if (isReady(screened)) {
      decide(screened);
    } else {
      awaitingClocks.add(screened);
    }
  }

  private boolean isReady(Screened screened) {
    return screened.screening().isReady() || calendar.isUnknown();
  }

  private void decide(Screened screened) {
    if (calendar.isUnknown()) {
      answer(screened, Refused.unavailable(Calendar.UNKNOWN).reply());
      return;
    }
    Command.Builder command = screened.screening().decide();
    if (command == null) {
      // A deposed leader would confirm a repeat in an epoch that has ended.
      barriers.after(() -> answer(screened, Reply.newBuilder()));
    } else {
      proposals.submitBulk(command, reply -> answer(screened, reply));
    }
  }

  private void answer(Screened screened, Reply.Builder ofLogged) {
    window.release(screened.bytes());
    if (screened.screening().awaitsShipping() && shipper.isAboutToShipPayments()) {
      // S9: answering now would cost the worker a round trip, to ask again.
      var _ = shipper.hurry();
      long untilMs = host.monotonicMs() + LONGEST_WAIT_FOR_SHIPPING_MS;
      unshipped.add(new Unshipped(steps.countPayments(), untilMs, () -> send(screened, ofLogged)));
    } else {
      send(screened, ofLogged);
    }
  }

  private boolean isOver(Unshipped wait) {
    return wait.payment() <= shipper.lastPayment() || wait.untilMs() <= host.monotonicMs();
  }

  private void send(Screened screened, Reply.Builder ofLogged) {
    Waiting done = screened.waiting();
    waiting.remove(done.label());
    Reply.Builder reply =
        ofLogged.hasRefusal()
            ? ofLogged
            : screened.screening().reply(ofLogged.getWrite().getResultsList());
    done.answers().forEach(each -> each.send(reply));
  }
}
