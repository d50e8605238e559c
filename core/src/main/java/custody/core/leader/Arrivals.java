package custody.core.leader;

import custody.api.AdvanceReply;
import custody.api.Envelopes;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.Ping;
import custody.api.Pong;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.zone.Applied;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Takes peers' envelopes into the log, and answers with the verdicts. What cannot be taken now is
 * dropped: the peer sends it again.
 */
final class Arrivals {
  private static final int URGENT_BYTES = 96 << 10;
  private static final int MAX_AWAITING_CERTIFICATE = 10_000;

  /** Each Seal costs two rules' evaluation. A sender's batches hold under a thousand. */
  private static final int MAX_SEALS = 2048;

  private static final int MAX_HELD_BYTES = 32 << 20;
  private static final int BYTES_BESIDE_HELD = 4 << 10;

  private record Held(int bytes, Runnable action) {}

  private final Term term;
  private final Queue<Held> held = new ArrayDeque<>();
  private long heldBytes;
  private boolean holding;

  Arrivals(Term term) {
    this.term = term;
  }

  void receive(String zone, Envelopes envelopes, Consumer<PeerAnswer> reply) {
    int bytes = envelopes.getSerializedSize();
    if (envelopes.getSeals().getCertificate().getZone().equals(zone)
        && bytes <= Limits.REQUEST_BYTES
        && envelopes.getSeals().getRecordsCount() <= MAX_SEALS) {
      var _ = inTurn(bytes, () -> propose(zone, envelopes, reply));
    }
  }

  /** Follows the envelopes through the log and the signing. */
  void fence(Ping ping, Consumer<PeerAnswer> reply) {
    if (term.proposals().isBacklogged() || isCrowded()) {
      return;
    }
    PeerAnswer answer =
        PeerAnswer.newBuilder()
            .setPong(Pong.newBuilder().setSentMs(ping.getSentMs()).setFence(true))
            .build();
    Runnable certify = () -> term.certifier().whenCertified(_ -> reply.accept(answer));
    var _ = inTurn(0, () -> afterProposals(certify));
  }

  /**
   * Runs a change of policy once every envelope that the old one judged is in the log, and holds
   * back the rest until the change says to resume. So no state enters the log after a rule that
   * refuses it.
   */
  void whileHeld(Consumer<Runnable> change) {
    Runnable hold =
        () -> {
          holding = true;
          afterProposals(() -> change.accept(this::resume));
        };
    if (term.proposals().isBacklogged() || !inTurn(0, hold)) {
      throw Refused.overloaded("commands are waiting");
    }
  }

  private void resume() {
    holding = false;
    while (!holding && !held.isEmpty()) {
      Held next = held.remove();
      heldBytes -= next.bytes();
      next.action().run();
    }
  }

  /** Returns false if it is dropped. */
  private boolean inTurn(int bytes, Runnable action) {
    if (!holding) {
      action.run();
    } else if (heldBytes < MAX_HELD_BYTES) {
      held.add(new Held(bytes + BYTES_BESIDE_HELD, action));
      heldBytes += bytes + BYTES_BESIDE_HELD;
    } else {
      return false;
    }
    return true;
  }

  /** Runs the action once all that is now in either of the log's queues has been applied. */
  private void afterProposals(Runnable action) {
    var nothing = Command.newBuilder().setConfirm(AdvanceReply.getDefaultInstance());
    term.proposals().submit(nothing, _ -> term.proposals().submitBulk(nothing, _ -> action.run()));
  }

  private void propose(String zone, Envelopes envelopes, Consumer<PeerAnswer> reply) {
    Proposals<Applied> proposals = term.proposals();
    boolean urgent = envelopes.getSerializedSize() <= URGENT_BYTES;
    if (isCrowded() || (urgent ? proposals.isBacklogged() : proposals.isBulkBacklogged())) {
      return;
    }
    Command.Builder command = term.decide().receive(envelopes);
    if (command == null) {
      return;
    }
    Consumer<Applied> onApplied =
        applied -> {
          if (applied.isOutdated()) {
            receive(zone, envelopes, reply);
          } else {
            answer(applied.leaves(), reply);
          }
        };
    if (urgent) {
      proposals.submit(command, onApplied);
    } else {
      proposals.submitBulk(command, onApplied);
    }
  }

  private boolean isCrowded() {
    return term.certifier().waiting() > MAX_AWAITING_CERTIFICATE;
  }

  private void answer(List<Long> verdicts, Consumer<PeerAnswer> reply) {
    long[] leaves = verdicts.stream().mapToLong(Long::longValue).sorted().distinct().toArray();
    if (leaves.length > 0) {
      term.certifier()
          .whenCertified(certificate ->
              reply.accept(
                  PeerAnswer.newBuilder()
                      .setVerdicts(term.state().archive().prove(certificate, leaves))
                      .build()));
    }
  }
}
