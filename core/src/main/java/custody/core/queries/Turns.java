package custody.core.queries;

import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Barriers;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.Store;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Shares the time that moves leave over. Every second turn of the loop ends with a slice, so a
 * message of a move waits for a millisecond of queries at most, however many there are. Those that
 * need only stored rows go to a {@link Reader} instead.
 */
public final class Turns {
  static final int WAITING_BYTES = 8 << 20;
  static final String WAITING = "reads are waiting";
  private static final int REQUEST_BYTES = 1 << 20;

  /** A zone waits 5 s for heads, of which the link may take some. */
  private static final int ZONES_WAIT_MS = 3000;

  /** One caller's queries of one kind, served in order. Its dry run delays none of its listings. */
  record Line(Caller caller, Request.CallCase call) {}

  private record Query(Answer answer, Work work) {}

  private final Host host;
  private final Barriers barriers;
  private final Allowance<Line> allowance = new Allowance<>(WAITING_BYTES, WAITING);
  private final Lines<Query> lines = new Lines<>();
  private final Reader reader;
  private boolean hasJustWorked;

  public Turns(Host host, Barriers barriers, Store store) {
    this.reader = new Reader(host, store);
    this.host = host;
    this.barriers = barriers;
  }

  /** Answers a query of one step. */
  public void read(Caller caller, Request request, Answer answer, Supplier<Reply.Builder> result) {
    boolean isRepeated = caller.role() == Caller.Role.PEER && request.hasGetHeads();
    Supplier<Reply.Builder> step = isRepeated ? unlessGivenUp(result) : result;
    work(caller, request, answer, to -> Work.answering(to, step));
  }

  /**
   * A zone asks again for what is slow, and ignores the first answer. If each of its reads were
   * made, a backlog would feed itself and every answer would be too late.
   */
  private Supplier<Reply.Builder> unlessGivenUp(Supplier<Reply.Builder> result) {
    long askedMs = host.monotonicMs();
    return () -> {
      if (host.monotonicMs() - askedMs > ZONES_WAIT_MS) {
        throw Refused.overloaded(WAITING);
      }
      return result.get();
    };
  }

  /** The work is made once the leader is known to be current, and owes the answer that it gets. */
  public void work(Caller caller, Request request, Answer answer, Function<Answer, Work> work) {
    work(new Line(caller, request.getCallCase()), request.getSerializedSize(), answer, work);
  }

  void work(Line line, int bytes, Answer answer, Function<Answer, Work> work) {
    admit(line, bytes, answer, to -> add(line, to, work.apply(to)));
  }

  /**
   * Counts a query against its line, or throws {@link Refused}. Once the leader is known to be
   * current, it goes on with an answer that must be used in place of this one.
   */
  void admit(Line line, int bytes, Answer answer, Consumer<Answer> next) {
    Inputs.atMost("the request", bytes, REQUEST_BYTES, "bytes");
    Answer counted = allowance.take(line, bytes, answer);
    barriers.after(counted, () -> next.accept(counted));
  }

  /** The answer gets the work's refusal, if it has one. */
  void add(Line line, Answer answer, Work work) {
    lines.add(line, new Query(answer, work));
  }

  /** Answers a query on another thread, so it may touch nothing but the rows that it is given. */
  public void readAside(
      Caller caller,
      Request request,
      Answer answer,
      Supplier<Function<Store, Reply.Builder>> read) {
    var line = new Line(caller, request.getCallCase());
    admit(line, request.getSerializedSize(), answer, to -> addAside(line, to, read.get()));
  }

  /**
   * The same for a query that then goes on on the loop. It counts against its line until it
   * answers.
   */
  public void readAsideThen(
      Caller caller, Request request, Answer answer, Consumer<Store> read, Consumer<Answer> then) {
    var line = new Line(caller, request.getCallCase());
    Function<Store, Reply.Builder> firstPart =
        rows -> {
          read.accept(rows);
          return Reply.newBuilder();
        };
    admit(
        line,
        request.getSerializedSize(),
        answer,
        to -> addAside(line, to.through(_ -> then.accept(to)), firstPart));
  }

  void addAside(Line line, Answer answer, Function<Store, Reply.Builder> read) {
    boolean isRepeated =
        line.caller().role() == Caller.Role.PEER && line.call() == Request.CallCase.LIST_HEADS;
    reader.add(
        line, isRepeated ? host.monotonicMs() + ZONES_WAIT_MS : Long.MAX_VALUE, answer, read);
  }

  /** Works until the clock's next millisecond. Call it last in each flush. */
  public void runSlice() {
    reader.flush();
    // What arrived during a slice is answered in the next turn, and must not wait for a second.
    boolean rests = hasJustWorked;
    hasJustWorked = !rests && !lines.isEmpty();
    if (lines.isEmpty()) {
      return;
    }
    // Also before the last step, which may leave something to propose.
    host.askForTurn();
    if (rests) {
      return;
    }
    long beganMs = host.monotonicMs();
    do {
      lines.endTurn(finish(lines.next(), beganMs));
    } while (!lines.isEmpty() && host.monotonicMs() == beganMs);
  }

  /** Returns false if the slice ended first. */
  private boolean finish(Query query, long beganMs) {
    try {
      while (query.work().step()) {
        if (host.monotonicMs() != beganMs) {
          return false;
        }
      }
    } catch (Refused refused) {
      query.answer().send(refused.reply());
    }
    return true;
  }
}
