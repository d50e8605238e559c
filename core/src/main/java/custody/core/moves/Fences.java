package custody.core.moves;

import custody.api.PeerAnswer;
import custody.core.Refused;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;

/** Answers a peer's fence once every call that came before it has been answered. */
public final class Fences {
  private static final int MAX_WAITING = 10_000;

  private record Fenced(long number, Arrivals.Answerer answerer) {}

  private final SequencedSet<Long> unanswered = new LinkedHashSet<>();
  private final Queue<Fenced> fences = new ArrayDeque<>();
  private long calls;

  /** Returns the number of a call that has arrived. */
  public long onCall() {
    unanswered.add(++calls);
    return calls;
  }

  public void onAnswered(long number) {
    unanswered.remove(number);
    answer();
  }

  public void add(Arrivals.Answerer answerer) {
    if (fences.size() < MAX_WAITING) {
      fences.add(new Fenced(calls, answerer));
      answer();
    } else {
      answerer.refuse(Refused.overloaded("fences are waiting"));
    }
  }

  private void answer() {
    while (!fences.isEmpty()
        && (unanswered.isEmpty() || unanswered.getFirst() > fences.element().number())) {
      fences.remove().answerer().send(PeerAnswer.newBuilder());
    }
  }
}
