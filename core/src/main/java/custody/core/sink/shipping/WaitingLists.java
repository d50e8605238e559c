package custody.core.sink.shipping;

import custody.api.Caller;
import custody.core.Host;
import custody.core.Refused;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Holds lists back for the off-site log. A list must have no payment that the log lacks. Nor may it
 * lack what the log has, as it would if another copy of the shard had gone on.
 */
public final class WaitingLists {
  /** Many times the usual lag, and well within a client's deadline. */
  private static final int PATIENCE_MS = 2000;

  /** A zone calls at least twice a second. */
  private static final int ALONE_MS = 5000;

  private record Waiting(long owed, long look, Consumer<Boolean> next, long untilMs) {}

  private final Shipper shipper;
  private final Host host;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long zoneCalledMs;

  /**
   * Looks at the log's end are numbered from 1. One is open at a time, and serves all that waited.
   */
  private long lastLook;

  private long endedLook;
  private long provenLook;
  private long lookedMs;

  public WaitingLists(Shipper shipper, Host host) {
    this.shipper = shipper;
    this.host = host;
    zoneCalledMs = host.monotonicMs();
  }

  public void hear(Caller caller) {
    if (caller.role() == Caller.Role.PEER) {
      zoneCalledMs = host.monotonicMs();
    }
  }

  /**
   * For a look-up of heads. Moves need those, so they cannot wait for the log. But a zone that has
   * used another copy would halt this one, and if no zone calls, no move could end anyway.
   */
  public void requireAWitness() {
    if (host.monotonicMs() - zoneCalledMs >= ALONE_MS && !shipper.problem().isEmpty()) {
      throw notCurrent();
    }
  }

  /**
   * Goes on once the log has the payment that is owed, and has shown that this copy is current, or
   * else after some patience. It passes on whether the second is so. The caller bounds how many
   * wait.
   */
  public void add(long owed, Consumer<Boolean> next) {
    waiting.add(new Waiting(owed, lastLook + 1, next, host.monotonicMs() + PATIENCE_MS));
    host.askForTurn();
  }

  public void flush() {
    while (!waiting.isEmpty() && isOver(waiting.element())) {
      Waiting first = waiting.remove();
      first.next().accept(isCurrent(first));
    }
    boolean mayLook =
        provenLook == lastLook
            || (endedLook == lastLook && host.monotonicMs() - lookedMs >= Shipper.RETRY_MS);
    if (mayLook && !waiting.isEmpty() && !isCurrent(waiting.getLast())) {
      lastLook++;
      lookedMs = host.monotonicMs();
      shipper.lookAtEnd(isCurrent -> {
        endedLook = lastLook;
        provenLook = isCurrent ? lastLook : provenLook;
      });
    }
  }

  private boolean isCurrent(Waiting list) {
    return !shipper.hasLog() || list.look() <= provenLook;
  }

  /** A list outwaits storage that is only slow, since a repeat would need a look of its own. */
  private boolean isOver(Waiting list) {
    boolean isLate = list.untilMs() <= host.monotonicMs();
    if (isCurrent(list)) {
      return isLate || list.owed() <= shipper.lastPayment();
    }
    boolean isSilent = endedLook < lastLook && host.monotonicMs() - lookedMs >= Shipper.SILENT_MS;
    return isLate && (isSilent || provenLook < endedLook);
  }

  public Refused notShipped() {
    return refusal(
        "the next payments are not in the off-site log yet, and are listed once they are");
  }

  public Refused notCurrent() {
    return refusal(
        "the answer could be short, since the off-site log has yet to show that no other copy of"
            + " the sink has gone on");
  }

  private Refused refusal(String why) {
    String problem = shipper.problem();
    return Refused.unavailable(problem.isEmpty() ? why : why + ": " + problem);
  }
}
