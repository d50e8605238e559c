package custody.core;

import custody.core.log.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Packs waiting commands into log entries, and tells each proposer its result.
 *
 * @param <R> the result of applying a command
 */
public final class Proposals<R> {
  private static final int ENTRIES_IN_FLIGHT = 3;
  private static final int ENTRY_BYTES = 256 << 10;
  private static final int BACKLOG_BYTES = 32 << 20;

  /** How long an unhurried command waits for an entry to ride in. */
  private static final int LINGER_MS = 200;

  private record Proposal<R>(Command command, Consumer<R> applied) {}

  private final Host host;
  private final Queue<Proposal<R>> waiting = new ArrayDeque<>();
  private final Queue<Consumer<R>> proposed = new ArrayDeque<>();
  private long waitingBytes;
  private long dueMs = Long.MAX_VALUE;
  private int entriesInFlight;

  public Proposals(Host host) {
    this.host = host;
  }

  public void submit(Command.Builder command, Consumer<R> applied) {
    enqueue(command, applied, 0);
  }

  public void submit(Command.Builder command) {
    submit(command, _ -> {});
  }

  /** Submits a command that nobody is waiting for. It keeps its place in the order. */
  public void submitUnhurried(Command.Builder command, Consumer<R> applied) {
    enqueue(command, applied, LINGER_MS);
  }

  /** Whether so much is waiting that new work should be refused. */
  public boolean isBacklogged() {
    return waitingBytes > BACKLOG_BYTES;
  }

  /** Whether a command submitted now would go into the next entry. */
  public boolean hasRoom() {
    return entriesInFlight < ENTRIES_IN_FLIGHT && waitingBytes < ENTRY_BYTES;
  }

  public void flush() {
    while (!waiting.isEmpty()
        && entriesInFlight < ENTRIES_IN_FLIGHT
        && (dueMs <= host.monotonicMs() || waitingBytes >= ENTRY_BYTES)) {
      var commands = new ArrayList<Command>();
      for (long bytes = 0; bytes < ENTRY_BYTES && !waiting.isEmpty(); ) {
        Proposal<R> next = waiting.remove();
        commands.add(next.command());
        proposed.add(next.applied());
        bytes += next.command().getSerializedSize();
        waitingBytes -= next.command().getSerializedSize();
      }
      entriesInFlight++;
      host.propose(Committed.entry(host.wallMs(), commands));
    }
    if (waiting.isEmpty()) {
      dueMs = Long.MAX_VALUE;
    }
  }

  /** Takes the results of the oldest entry in flight, in the order of its commands. */
  public void onApplied(List<R> results) {
    entriesInFlight--;
    for (R result : results) {
      proposed.remove().accept(result);
    }
  }

  private void enqueue(Command.Builder builder, Consumer<R> applied, int lingerMs) {
    Command command = builder.build();
    waiting.add(new Proposal<>(command, applied));
    waitingBytes += command.getSerializedSize();
    dueMs = Math.min(dueMs, host.monotonicMs() + lingerMs);
  }
}
