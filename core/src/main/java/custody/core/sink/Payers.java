package custody.core.sink;

import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Barriers;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Queues workers' writes behind every other call. A job's first payment ends its blackout, so those
 * have a line of their own, and the two lines take turns.
 *
 * <p>A worker resends whatever is slow, so a resend shares the answer of the request that is still
 * waiting: otherwise a backlog would feed itself.
 */
final class Payers {
  private static final int MAX_COPIES = 16;
  private static final int LINE_BYTES = 24 << 20;
  private static final int TURN_BYTES = 128 << 10;

  /** Enough to keep the log busy. Nothing overtakes what has been submitted. */
  private static final int SUBMITTED_BYTES = 1 << 20;

  /** Cheaper to hash than the request, which is compared only if this matches. */
  private record Label(String zone, String worker, long id) {}

  private record Waiting(Label label, Request request, List<Answer> answers) {}

  private record Screened(Waiting waiting, Screening screening) {}

  private final Steps steps;
  private final Calendar calendar;
  private final ArchiveReader archive;
  private final Proposals<Reply.Builder> proposals;
  private final Barriers barriers;
  private final Host host;

  /** Requests with long replays, which take turns at a slice of the loop, and hold up no others. */
  private final Queue<Screened> slow = new ArrayDeque<>();

  private final Queue<Screened> awaitingClocks = new ArrayDeque<>();
  private final Map<Label, Waiting> waiting = new HashMap<>();
  private final Line arrivals = new Line();
  private final Line periodic = new Line();
  private long submittedBytes;
  private long slowBytes;

  Payers(
      Steps steps,
      Calendar calendar,
      ArchiveReader archive,
      Proposals<Reply.Builder> proposals,
      Barriers barriers,
      Host host) {
    this.host = host;
    this.steps = steps;
    this.calendar = calendar;
    this.archive = archive;
    this.proposals = proposals;
    this.barriers = barriers;
  }

  void queue(String zone, Request request, Answer answer) {
    var label = new Label(zone, request.getWrite().getWorker(), request.getId());
    Waiting earlier = waiting.get(label);
    boolean resent = earlier != null && earlier.request().equals(request);
    Line line = request.getWrite().getArrivals() ? arrivals : periodic;
    if (earlier != null && resent && earlier.answers().size() < MAX_COPIES) {
      earlier.answers().add(answer);
    } else if (resent || line.bytes + slowBytes > LINE_BYTES) {
      throw Refused.overloaded("payments are waiting at the sink");
    } else {
      line.add(new Waiting(label, request, new ArrayList<>(List.of(answer))));
    }
  }

  void flush() {
    int slowBefore = slow.size();
    while (submittedBytes < SUBMITTED_BYTES
        && arrivals.bytes + periodic.bytes > 0
        && slow.size() == slowBefore) {
      arrivals.takeTurn();
      periodic.takeTurn();
    }
    if (slowBefore > 0) {
      Screened next = slow.remove();
      slowBytes -= next.waiting().request().getSerializedSize();
      screen(next);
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
            next, new Screening(steps, calendar, archive, next.label().zone(), next.request())));
  }

  private void screen(Screened screened) {
    int bytes = screened.waiting().request().getSerializedSize();
    if (!screened.screening().screenSome()) {
      slow.add(screened);
      slowBytes += bytes;
      return;
    }
    submittedBytes += bytes;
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
    Waiting done = screened.waiting();
    submittedBytes -= done.request().getSerializedSize();
    waiting.remove(done.label());
    Reply.Builder reply =
        ofLogged.hasRefusal()
            ? ofLogged
            : screened.screening().reply(ofLogged.getWrite().getResultsList());
    done.answers().forEach(each -> each.send(reply));
  }

  private final class Line {
    final Queue<Waiting> queue = new ArrayDeque<>();
    long bytes;

    void add(Waiting next) {
      waiting.put(next.label(), next);
      queue.add(next);
      bytes += next.request().getSerializedSize();
    }

    void takeTurn() {
      long rest = Math.max(0, bytes - TURN_BYTES);
      while (bytes > rest) {
        Waiting next = queue.remove();
        bytes -= next.request().getSerializedSize();
        submit(next);
      }
    }
  }
}
