package custody.core.queries;

import custody.api.Reply;
import custody.core.Answer;
import custody.core.Host;
import custody.core.Refused;
import custody.core.Store;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers, off the loop and one at a time, the queries that need only stored rows. */
final class Reader {
  private record Reading(
      long number, long givenUpMs, Answer answer, Function<Store, Reply.Builder> read) {}

  private final Host host;
  private final Store store;
  private final Lines<Reading> waiting = new Lines<>();
  private Store.@Nullable Shared shared;
  private long added;
  private long addedWhenShared;
  private boolean busy;

  Reader(Host host, Store store) {
    this.host = host;
    this.store = store;
  }

  /**
   * The rows that it reads will have all that has been applied so far. It is refused if it has not
   * begun by {@code givenUpMs}.
   */
  void add(Turns.Line line, long givenUpMs, Answer answer, Function<Store, Reply.Builder> read) {
    waiting.add(line, new Reading(++added, givenUpMs, answer, read));
  }

  void flush() {
    while (!busy && !waiting.isEmpty()) {
      Reading next = waiting.next();
      if (host.monotonicMs() > next.givenUpMs()) {
        waiting.endTurn(true);
        next.answer().send(Refused.overloaded(Turns.WAITING).reply());
        continue;
      }
      if (shared == null || next.number() > addedWhenShared) {
        shared = store.share();
        addedWhenShared = added;
      }
      Store.Shared rows = shared;
      if (rows == null) {
        return;
      }
      waiting.endTurn(true);
      busy = true;
      host.readAside(() -> read(next, rows));
    }
  }

  private Runnable read(Reading reading, Store.Shared rows) {
    try {
      return answering(reading, rows.read(reading.read()));
    } catch (Refused refused) {
      return answering(reading, refused.reply());
    }
  }

  private Runnable answering(Reading reading, Reply.Builder reply) {
    return () -> {
      busy = false;
      reading.answer().send(reply);
    };
  }
}
