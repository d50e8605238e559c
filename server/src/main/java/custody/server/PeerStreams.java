package custody.server;

import custody.api.PeerAnswer;
import custody.api.PeerCall;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The streams that other zones have open to this leader. Used on the loop.
 *
 * <p>A sender replaces a stream that is slow to answer, and sends everything again. If the verdicts
 * owed to the old stream were dropped, a busy zone would work off one copy of its backlog after
 * another and never be heard. So they go down that zone's newest stream.
 */
final class PeerStreams {
  interface Receiver {
    void onCall(String zone, PeerCall call, Consumer<PeerAnswer> reply);
  }

  private final Receiver receiver;
  private final Map<String, SequencedSet<Consumer<PeerAnswer>>> byZone = new HashMap<>();

  PeerStreams(Receiver receiver) {
    this.receiver = receiver;
  }

  /** A follower holds a stream in silence, so one counts only from its first message. */
  Inbound.Handler<PeerCall> open(
      String zone, Consumer<PeerAnswer> stream, Runnable onFirstMessage) {
    SequencedSet<Consumer<PeerAnswer>> open =
        byZone.computeIfAbsent(zone, _ -> new LinkedHashSet<>());
    Consumer<PeerAnswer> reply =
        answer -> {
          if (open.contains(stream)) {
            stream.accept(answer);
          } else if (answer.hasVerdicts() && !open.isEmpty()) {
            open.getLast().accept(answer);
          }
        };
    return new Inbound.Handler<>() {
      @Override
      public void onMessage(PeerCall call) {
        if (open.add(stream)) {
          if (call.hasAhead()) {
            // It may be a bulk socket, which takes only short answers.
            open.addFirst(stream);
          }
          onFirstMessage.run();
        }
        receiver.onCall(zone, call, reply);
      }

      @Override
      public void onClosed() {
        open.remove(stream);
      }
    };
  }
}
