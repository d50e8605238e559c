package custody.core;

import static com.google.common.base.Verify.verify;

import custody.api.Calls;
import custody.api.Reply;
import custody.api.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A leader's unanswered calls that change something, within one budget. A copy of such a call joins
 * it, so that neither can act once the other has been answered.
 */
public final class OpenCalls {
  /** Room for 250,000 ordinary moves, spread over five destinations. */
  private static final long FIRSTS_BYTES = 360 << 20;

  private static final long COPIES_BYTES = 64 << 20;
  private static final int MAX_COPIES = 1000;
  private static final int BYTES_BESIDE_COPY = 300;

  private final Allowance<String> firsts = new Allowance<>(FIRSTS_BYTES, "calls are unanswered");
  private final Map<Request, Callers> byContent = new HashMap<>();
  private final SequencedSet<Copy> copies = new LinkedHashSet<>();
  private final Deque<Turn> turns = new ArrayDeque<>();
  private boolean isTakingTurns;

  /** Of the copies. */
  private long copiesBytes;

  private record Turn(Request request, Runnable start) {}

  private static final class Copy {
    final Queue<Copy> fellows;
    final Answer answer;
    final long bytes;

    Copy(Queue<Copy> fellows, Answer answer, long bytes) {
      this.fellows = fellows;
      this.answer = answer;
      this.bytes = bytes;
    }
  }

  /** Those who wait for one call: its first copy, and any that have joined it. */
  public final class Callers {
    private final Answer first;
    private @Nullable Queue<Copy> joined;

    public Callers(Answer first) {
      this.first = first;
    }

    /** If there is no room, the oldest copies make way, since their callers have mostly gone. */
    public void join(int requestBytes, Answer answer) {
      joined = joined == null ? new ArrayDeque<>(2) : joined;
      if (1 + joined.size() >= MAX_COPIES) {
        throw tooManyCopies();
      }
      var copy = new Copy(joined, answer, BYTES_BESIDE_COPY + heapBytes(requestBytes));
      joined.add(copy);
      copies.add(copy);
      copiesBytes += copy.bytes;
      while (copiesBytes > COPIES_BYTES) {
        answerOldest(copies.getFirst().fellows, tooManyCopies().reply());
      }
    }

    /** Whether none of them waits any longer. */
    public boolean haveExpired() {
      return first.hasExpired()
          && (joined == null || joined.stream().allMatch(copy -> copy.answer.hasExpired()));
    }

    public void answer(Reply.Builder reply) {
      answer(reply, UnaryOperator.identity());
    }

    private void answer(Reply.Builder reply, UnaryOperator<Reply.Builder> forCopy) {
      first.send(reply);
      while (joined != null && !joined.isEmpty()) {
        answerOldest(joined, forCopy.apply(reply));
      }
    }
  }

  private static Refused tooManyCopies() {
    return Refused.overloaded("copies are waiting for this call's outcome, and it goes on");
  }

  private void answerOldest(Queue<Copy> fellows, Reply.Builder reply) {
    Copy copy = fellows.remove();
    copies.remove(copy);
    copiesBytes -= copy.bytes;
    copy.answer.send(reply);
  }

  /** Text can take twice its size on the wire. */
  private static int heapBytes(int requestBytes) {
    return 2 * requestBytes;
  }

  /**
   * Counts a call until the returned answer is sent, or throws {@link Refused}.
   *
   * @param owner what it waits for, so that one stall leaves room for other calls
   */
  public Answer count(String owner, int requestBytes, Answer answer) {
    return firsts.take(owner, heapBytes(requestBytes), answer);
  }

  /** Joins the request to an open one that is the same, or else starts it. */
  public void joinOrStart(String owner, Request request, Answer answer, Consumer<Answer> start) {
    Callers first = byContent.get(Calls.contentOf(request));
    if (first == null) {
      start(owner, request, answer, start);
    } else {
      first.join(request.getSerializedSize(), answer);
    }
  }

  /**
   * Like {@link #joinOrStart}, for calls that overwrite each other. Each starts once those before
   * it have been answered.
   */
  public void joinOrLineUp(String owner, Request request, Answer answer, Consumer<Answer> start) {
    Request content = Calls.contentOf(request);
    Callers same = byContent.get(content);
    if (same != null
        && same.first.id() != request.getId()
        && !turns.getLast().request().equals(content)) {
      // It may be a late copy, which must not act last, or a new call, which must. Only the caller
      // of a new one will send it again.
      throw Refused.unavailable("the same change is under way, with another behind it; try again");
    }
    joinOrStart(owner, request, answer, toAll -> lineUp(content, toAll, start));
  }

  private void lineUp(Request content, Answer toAll, Consumer<Answer> start) {
    var thenNext =
        toAll.through(reply -> {
          toAll.caller().accept(reply);
          turns.remove();
          takeTurns();
        });
    turns.add(new Turn(content, () -> thenNext.attempt(() -> start.accept(thenNext))));
    if (turns.size() == 1) {
      takeTurns();
    }
  }

  /** A loop, since any number of calls in a row may be refused at once. */
  private void takeTurns() {
    if (!isTakingTurns) {
      isTakingTurns = true;
      for (Turn begun = null; !turns.isEmpty() && !turns.element().equals(begun); ) {
        begun = turns.element();
        begun.start().run();
      }
      isTakingTurns = false;
    }
  }

  /** Starts the request, even beside one that is the same. Later copies join the newest. */
  public void start(String owner, Request request, Answer answer, Consumer<Answer> start) {
    Request content = Calls.contentOf(request);
    var call = new Callers(count(owner, request.getSerializedSize(), answer));
    byContent.put(content, call);
    var toAll =
        new Answer(
            answer.id(),
            reply -> {
              byContent.remove(content, call);
              call.answer(reply.toBuilder(), first -> forCopy(content, first));
            },
            call::haveExpired);
    toAll.attempt(() -> start.accept(toAll));
  }

  /** What a repeat would hear after the first. */
  private static Reply.Builder forCopy(Request request, Reply.Builder reply) {
    if (reply.hasRetireJob()) {
      reply.getRetireJobBuilder().setAlready(reply.getRetireJob().getRetired());
    } else if (reply.hasCreateJob() && request.getCreateJob().getRequestId().isEmpty()) {
      reply.getCreateJobBuilder().setCreated(false);
    }
    return reply;
  }

  public void checkInvariants() {
    long bytes = 0;
    for (Copy copy : copies) {
      bytes += copy.bytes;
    }
    verify(bytes == copiesBytes, "the copies' bytes equal the joined copies");
  }
}
