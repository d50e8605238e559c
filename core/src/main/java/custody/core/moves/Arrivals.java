package custody.core.moves;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import custody.api.AbortCause;
import custody.api.Bundle;
import custody.api.Envelopes;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.core.Committed;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.peers.SinkLinks;
import custody.core.term.Logged;
import custody.core.term.Rulings;
import custody.core.term.Term;
import custody.core.zone.Applied;
import custody.core.zone.Restoration;
import custody.lineage.OpenBundle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Takes peers' runs into the log, and answers each with its verdicts or with a refusal. */
public final class Arrivals {
  private static final int URGENT_BYTES = 96 << 10;
  private static final int LONE_URGENT_BYTES = 320 << 10;

  private static final int MAX_AWAITING_CERTIFICATE = 10_000;

  /** Each Seal costs two rules' evaluation. A sender's calls hold about a thousand at most. */
  private static final int MAX_SEALS = 2048;

  private static final int MAX_HELD_BYTES = 32 << 20;
  private static final int BYTES_BESIDE_HELD = 4 << 10;

  private record Held(int bytes, Runnable action) {}

  /** A peer's call, numbered in order of arrival. */
  private record Call(
      long number, String zone, Envelopes envelopes, Rulings rulings, Answerer answerer) {
    int bytes() {
      return envelopes.getSerializedSize() + BYTES_BESIDE_HELD;
    }
  }

  /** The way back to a peer. */
  public interface Answerer {
    void send(PeerAnswer.Builder answer);

    default void refuse(Refused why) {
      send(PeerAnswer.newBuilder().setRefusal(why.reply().getRefusal()));
    }
  }

  /** It learns a verdict only if it comes back and asks. */
  private record AbsentSender() implements Answerer {
    @Override
    public void send(PeerAnswer.Builder answer) {}
  }

  private final Term term;
  private final SinkLinks sink;
  private final Fences fences = new Fences();
  private final Queue<Held> held = new ArrayDeque<>();
  private final Multiset<String> bigProposalsByZone = HashMultiset.create();
  private long heldBytes;
  private boolean holding;
  private long putOffBytes;

  public Arrivals(Term term, SinkLinks sink) {
    this.sink = sink;
    this.term = term;
  }

  /**
   * Whether a command may overtake backlogs on its way to the log. One with a medium state may, if
   * it is the only one from its source, and so is no part of a backlog itself.
   */
  static boolean isUrgent(int bytes, boolean isAlone) {
    return bytes <= (isAlone ? LONE_URGENT_BYTES : URGENT_BYTES);
  }

  /**
   * T7: takes the sink's copies of an absent zone's Seals as a reclaim, even if that zone is lost.
   */
  public void reclaimFor(String absentZone, Envelopes envelopes) {
    receive(absentZone, envelopes, new AbsentSender());
  }

  public void receive(String zone, Envelopes envelopes, Answerer answerer) {
    if (!envelopes.getSeals().getCertificate().getZone().equals(zone)
        || envelopes.getSerializedSize() > Limits.REQUEST_BYTES
        || envelopes.getSeals().getRecordsCount() > MAX_SEALS) {
      answerer.refuse(malformed());
    } else if (sink.haveCompared()) {
      accept(zone, envelopes, answerer);
    } else {
      acceptCompared(zone, envelopes, answerer);
    }
  }

  /** Z2: gives verdicts only for the shards that it has compared with. The rest are sent again. */
  private void acceptCompared(String zone, Envelopes envelopes, Answerer answerer) {
    OpenBundle seals = Committed.tryOpen(envelopes.getSeals());
    if (seals == null || seals.records().size() != envelopes.getParcelsCount()) {
      answerer.refuse(malformed());
      return;
    }
    int[] offsets =
        IntStream.range(0, seals.records().size())
            .filter(i -> sink.of(seals.records().get(i).record().getJob()).hasCompared())
            .toArray();
    if (offsets.length == 0) {
      answerer.refuse(Refused.unavailable(Restoration.notCompared(term.state().name())));
      return;
    }
    Envelopes.Builder part = envelopes.toBuilder().setSeals(seals.select(offsets)).clearParcels();
    Arrays.stream(offsets).mapToObj(envelopes::getParcels).forEach(part::addParcels);
    BitSet paying = BitSet.valueOf(envelopes.getPaying().asReadOnlyByteBuffer());
    var payingInPart = new BitSet();
    IntStream.range(0, offsets.length)
        .filter(i -> paying.get(offsets[i]))
        .forEach(payingInPart::set);
    accept(zone, part.setPaying(ByteString.copyFrom(payingInPart.toByteArray())).build(), answerer);
  }

  private void accept(String zone, Envelopes envelopes, Answerer answerer) {
    var rulings = new Rulings(term.state(), envelopes);
    var call = new Call(fences.onCall(), zone, envelopes, rulings, answerer);
    // A deposed leader would write the states to its disk by a policy that may have been replaced.
    putOff(call, term.barriers()::afterConfirmation);
  }

  /** Takes the call when the occasion comes, if there is room for it to wait. */
  private void putOff(Call call, Consumer<Runnable> occasion) {
    if (putOffBytes >= MAX_HELD_BYTES) {
      refuse(call, busy());
      return;
    }
    putOffBytes += call.bytes();
    occasion.accept(() -> {
      putOffBytes -= call.bytes();
      take(call);
    });
  }

  private void take(Call call) {
    if (!inTurn(call.envelopes().getSerializedSize(), () -> propose(call))) {
      refuse(call, busy());
    }
  }

  public Fences fences() {
    return fences;
  }

  /**
   * Runs a change of policy once every envelope that the old one judged is in the log, and holds
   * back the rest until the change says to resume. So no state enters the log after a rule that
   * refuses it.
   */
  public void whileHeld(Consumer<Runnable> change) {
    Runnable hold =
        () -> {
          holding = true;
          afterProposals(() -> change.accept(this::resume));
        };
    if (term.proposals().isBacklogged() || !inTurn(0, hold)) {
      throw Refused.overloaded("commands are waiting");
    }
  }

  /** Runs an action that logs a state, but not during such a change. Its caller bounds these. */
  public void betweenPolicies(Runnable action) {
    if (holding) {
      held.add(new Held(0, action));
    } else {
      action.run();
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

  /** Returns false if there is no room for it. */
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
    var nothing = Logged.nothing();
    term.proposals().submit(nothing, _ -> term.proposals().submitBulk(nothing, _ -> action.run()));
  }

  private void propose(Call call) {
    if (term.state().restoration().isRestored()) {
      // Z2: it may have forgotten its verdict, so it gives none. Even an Abort could be a second.
      refuse(call, Refused.unavailable(term.state().restoration().objection()));
      return;
    }
    if (term.state().trust().isWrittenOff(call.zone())
        && !(call.answerer() instanceof AbsentSender)) {
      // The sink may have been told that this zone has no more jobs from there.
      refuse(call, Refused.denied(call.zone() + " is written off"));
      return;
    }
    if (!call.rulings().advance(term.ruleTime())) {
      putOff(call, term.ruleTime()::later);
      return;
    }
    Proposals<Applied> proposals = term.proposals();
    int bytes = call.envelopes().getSerializedSize();
    boolean urgent = isUrgent(bytes, !bigProposalsByZone.contains(call.zone()));
    if (term.certifier().waiting() > MAX_AWAITING_CERTIFICATE
        || (urgent ? proposals.isBacklogged() : proposals.isBulkBacklogged())) {
      refuse(call, busy());
      return;
    }
    var causes = new HashMap<String, AbortCause>();
    Command.Builder command;
    try {
      command = term.decide().receive(call.envelopes(), call.rulings(), causes);
    } catch (Refused notYet) {
      refuse(call, notYet);
      return;
    }
    if (command == null) {
      refuse(call, malformed());
      return;
    }
    if (call.answerer() instanceof AbsentSender) {
      command.getReceiveBuilder().setForAbsentSender(true);
    }
    int big = bytes > URGENT_BYTES ? 1 : 0;
    bigProposalsByZone.add(call.zone(), big);
    Consumer<Applied> then =
        applied -> {
          bigProposalsByZone.remove(call.zone(), big);
          onApplied(call, applied, causes);
        };
    if (urgent) {
      proposals.submit(command, then);
    } else {
      proposals.submitBulk(command, then);
    }
  }

  private void onApplied(Call call, Applied applied, Map<String, AbortCause> causes) {
    long[] leaves = Places.ascending(applied.leaves(), applied.leaves().length);
    if (applied.isOutdated()) {
      take(call);
    } else if (leaves.length == 0) {
      refuse(call, Objects.requireNonNullElseGet(applied.refusal(), Arrivals::malformed));
    } else {
      term.decide().onReceived(call.envelopes());
      term.certifier()
          .whenCertified(certificate -> {
            Bundle verdicts = term.state().archive().prove(certificate, leaves);
            call.answerer()
                .send(PeerAnswer.newBuilder().setVerdicts(verdicts).putAllAbortCauses(causes));
            end(call);
          });
    }
  }

  private void refuse(Call call, Refused why) {
    call.answerer().refuse(why);
    end(call);
  }

  private void end(Call call) {
    fences.onAnswered(call.number());
  }

  private static Refused busy() {
    return Refused.overloaded("envelopes are waiting");
  }

  private static Refused malformed() {
    return Refused.invalid("these are not the caller's Seals to this zone, each with its parcel");
  }
}
