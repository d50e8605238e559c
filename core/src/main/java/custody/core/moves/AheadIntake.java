package custody.core.moves;

import custody.api.Head;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.StatesAhead;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.AheadRow;
import custody.core.log.Command;
import custody.core.log.StoreAhead;
import custody.core.term.Term;
import custody.core.zone.Applied;
import custody.lineage.Labels;
import org.jspecify.annotations.Nullable;

/** The receiver's side of sending ahead: it stores ciphertexts, and erases those that are left. */
public final class AheadIntake {
  /** A6. Seals come within seconds. One that a longer cut has held up brings its state. */
  public static final int LIFE_MS = 30_000;

  /** Of one sender, on disk. Most of a second of 10 Gbit/s. */
  static final int MOST_WAITING_BYTES = 1 << 30;

  /** Of all senders, on their way to the log. They are on the heap. */
  private static final int MOST_ARRIVING_BYTES = 64 << 20;

  private final Term term;
  private final Arrivals arrivals;
  private long arrivingBytes;
  private boolean isErasing;

  private final class Call {
    final String zone;
    final StatesAhead states;
    final Arrivals.Answerer answerer;
    final long number = arrivals.fences().onCall();
    long policyVersion;
    int judged;

    Call(String zone, StatesAhead states, Arrivals.Answerer answerer) {
      this.zone = zone;
      this.states = states;
      this.answerer = answerer;
    }

    void judgeInTurn() {
      arrivals.betweenPolicies(this::judge);
    }

    /** A1: no ciphertext enters the log unless the policy now in force would admit its job. */
    private void judge() {
      if (policyVersion != term.state().policy().getVersion()) {
        policyVersion = term.state().policy().getVersion();
        judged = 0;
      }
      String objection = objectionTo(zone);
      while (objection == null && judged < states.getKindsCount() && !term.ruleTime().isUp()) {
        Head job =
            Head.newBuilder()
                .setKind(states.getKinds(judged))
                .setLabels(states.getLabels(judged++))
                .build();
        objection = term.ruleTime().spend(() -> term.state().routing().objectionToEntry(job, zone));
      }
      if (objection == null) {
        objection =
            term.state()
                .room()
                .lackForCopies(states.getCiphertextsCount(), states.getSerializedSize());
      }
      if (objection != null) {
        end(Refused.notNow(objection));
      } else if (judged < states.getKindsCount()) {
        term.ruleTime().later(this::judgeInTurn);
      } else {
        var store =
            StoreAhead.newBuilder()
                .setSender(zone)
                .setBatch(states.getBatch())
                .setPolicyVersion(policyVersion)
                .addAllCiphertexts(states.getCiphertextsList());
        term.proposals().submitBulk(Command.newBuilder().setStoreAhead(store), this::onApplied);
      }
    }

    private void onApplied(Applied applied) {
      end(applied.refusal());
    }

    private void end(@Nullable Refused refusal) {
      arrivingBytes -= states.getSerializedSize();
      if (refusal == null) {
        answerer.send(PeerAnswer.newBuilder());
      } else {
        answerer.refuse(refusal);
      }
      arrivals.fences().onAnswered(number);
    }
  }

  public AheadIntake(Term term, Arrivals arrivals) {
    this.term = term;
    this.arrivals = arrivals;
    term.state().aheadStates().keepDecrypted(true);
  }

  public void receive(String zone, StatesAhead states, Arrivals.Answerer answerer) {
    if (!isWellFormed(states)) {
      answerer.refuse(Refused.invalid("these are not states that may be sent ahead"));
    } else if (arrivingBytes >= MOST_ARRIVING_BYTES
        || term.state().aheadStates().bytesFrom(zone) >= MOST_WAITING_BYTES) {
      answerer.refuse(Refused.overloaded("states that were sent ahead are waiting"));
    } else {
      arrivingBytes += states.getSerializedSize();
      // A deposed leader would write them to its disk by a policy that may have been replaced.
      term.barriers().afterConfirmation(new Call(zone, states, answerer)::judgeInTurn);
    }
  }

  private static boolean isWellFormed(StatesAhead states) {
    return states.getSerializedSize() <= Limits.REQUEST_BYTES
        && states.getCiphertextsCount() <= Run.MAX_JOBS
        && states.getKindsCount() > 0
        && states.getKindsCount() <= states.getCiphertextsCount()
        && states.getKindsCount() == states.getLabelsCount()
        && states.getKindsList().stream().allMatch(kind -> kind.length() <= Limits.NAME_CHARS)
        && states.getLabelsList().stream().allMatch(AheadIntake::areLabels)
        && states.getCiphertextsList().stream()
            .allMatch(
                it -> it.size() >= Store.LEAST_LARGE_BYTES && it.size() <= Limits.STATE_BYTES);
  }

  private static boolean areLabels(String encoded) {
    try {
      var _ = Labels.decode(encoded);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private @Nullable String objectionTo(String sender) {
    if (!term.state().format().has(Feature.STATES_AHEAD)) {
      return term.state().name() + " is not finalized";
    } else if (term.state().restoration().isRestored()) {
      return term.state().restoration().objection();
    } else if (term.state().trust().isWrittenOff(sender)) {
      return sender + " is written off";
    }
    return term.state().routing().objectionToArrival(sender, /* reclaimed= */ false);
  }

  /** A6: the dates are logged, so no election renews one. A clock that was set errs on erasing. */
  public void tick() {
    long through = 0;
    for (AheadRow batch : term.state().aheadStates().waiting()) {
      if (isErasing || Math.abs(term.host().wallMs() - batch.getStoredMs()) < LIFE_MS) {
        break;
      }
      through = batch.getFirstNumber();
    }
    if (through > 0) {
      isErasing = true;
      term.proposals().submit(Command.newBuilder().setEraseAhead(through), _ -> isErasing = false);
    }
  }

  public void close() {
    term.state().aheadStates().keepDecrypted(false);
  }
}
