package custody.core.queries;

import custody.api.Caller;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Host;
import custody.core.Refused;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Shares the time that moves leave over. Each turn of the loop ends with one slice, so a message of
 * a move waits for a millisecond of queries at most, however many there are.
 */
final class Turns {
  /** One caller's queries of one kind, served in order. Its dry run delays none of its listings. */
  record Line(Caller caller, Request.CallCase call) {}

  private record Query(Answer answer, Work work) {}

  private final Host host;
  private final SequencedMap<Line, Queue<Query>> lines = new LinkedHashMap<>();

  Turns(Host host) {
    this.host = host;
  }

  /** The answer gets the work's refusal, if it has one. */
  void add(Line line, Answer answer, Work work) {
    lines.computeIfAbsent(line, _ -> new ArrayDeque<>()).add(new Query(answer, work));
  }

  /** Works until the clock's next millisecond. */
  void runSlice() {
    if (lines.isEmpty()) {
      return;
    }
    long beganMs = host.monotonicMs();
    do {
      var next = lines.firstEntry();
      Queue<Query> queries = next.getValue();
      if (finish(queries.element(), beganMs)) {
        queries.remove();
      }
      if (queries.isEmpty()) {
        lines.remove(next.getKey());
      } else {
        lines.putLast(next.getKey(), queries);
      }
    } while (!lines.isEmpty() && host.monotonicMs() == beganMs);
    // Also after the last step, which may have left something to propose.
    host.askForTurn();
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
