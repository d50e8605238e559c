package custody.core.standby;

import com.google.common.base.Suppliers;
import custody.api.CopyPosition;
import custody.api.Head;
import custody.api.JobCopy;
import custody.api.Limits;
import custody.core.Sidework;
import custody.core.SpareWork;
import custody.core.log.Command;
import custody.core.log.StoreCopies;
import custody.core.moves.Arrivals;
import custody.core.term.Term;
import custody.core.zone.Routing;
import custody.lineage.Hashes;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes checked copies into the log, a few calls at a time, so that moves never queue behind many.
 */
final class CopyLog {
  private static final int PROPOSED_BYTES = 1 << 20;

  /** A copy, and the sink's head of its job with the holder for its zone. */
  record Checked(JobCopy copy, Head head) {}

  private final Term term;
  private final Arrivals arrivals;
  private final Queue<Batch> waiting = new ArrayDeque<>();
  private final Supplier<Long> leader;
  private final SpareWork proposing;
  private long proposedBytes;

  private final class Batch {
    final String holder;
    final List<Checked> copies;
    final Consumer<Set<String>> onStored;
    final StoreCopies.Builder command = StoreCopies.newBuilder();
    int judged;
    long acceptedBytes;

    Batch(String holder, List<Checked> copies, Consumer<Set<String>> onStored) {
      this.holder = holder;
      this.copies = copies;
      this.onStored = onStored;
    }

    long bytes() {
      return copies.stream().mapToLong(it -> it.copy().getSerializedSize()).sum();
    }

    void judgeInTurn() {
      arrivals.betweenPolicies(this::judge);
    }

    /**
     * T3: no state enters the log unless the policy now in force allows it. So must the holder's,
     * as this zone has heard it, since a takeover goes by that.
     */
    private void judge() {
      long policyVersion = term.state().policy().getVersion();
      if (command.getPolicyVersion() != policyVersion) {
        command.clear().setPolicyVersion(policyVersion);
        judged = 0;
        acceptedBytes = 0;
      }
      for (; judged < copies.size() && !term.ruleTime().isUp(); judged++) {
        Head head = copies.get(judged).head();
        long bytes = acceptedBytes + copies.get(judged).copy().getState().size();
        if (!term.state().room().mayStore(head.getJob(), command.getCopiesCount() + 1L, bytes)) {
          continue;
        }
        Routing routing = term.state().routing();
        String name = term.state().name();
        // Z4: a job that is this zone's already does not enter it.
        if (head.getZone().equals(name)
            || term.ruleTime().spend(() -> routing.objectionToCopy(head, head.getZone(), name))
                == null) {
          acceptedBytes = bytes;
          command
              .addCopies(copies.get(judged).copy())
              .addKinds(head.getKind())
              .addLabels(head.getLabels());
        }
      }
      if (judged < copies.size()) {
        term.ruleTime().later(this::judgeInTurn);
      } else if (command.getCopiesCount() == 0) {
        end(new long[0]);
      } else {
        term.proposals()
            .submitBulk(
                Command.newBuilder()
                    .setStoreCopies(command.setHolder(holder).setLeader(leader.get())),
                applied -> end(applied.leaves()));
      }
    }

    private void end(long[] places) {
      proposedBytes -= bytes();
      var stored = new HashSet<String>();
      for (long place : places) {
        stored.add(command.getCopies((int) place).getJob());
      }
      onStored.accept(stored);
    }
  }

  CopyLog(Term term, Arrivals arrivals) {
    this.term = term;
    this.arrivals = arrivals;
    this.proposing = new SpareWork(term.host(), this::proposeSome);
    this.leader =
        Suppliers.memoize(
            () -> term.host().randomBytes(Long.BYTES).asReadOnlyByteBuffer().getLong());
  }

  /** It covers every copy that this leader has stored. */
  CopyPosition position() {
    return CopyPosition.newBuilder()
        .setLeader(leader.get())
        .setSerial(term.state().copies().serialReachedBy(leader.get()))
        .build();
  }

  /**
   * Stores the copies that are whole, fit and are allowed by the zone's rules, and tells the
   * listener their jobs. The caller bounds what waits.
   *
   * @param holder as in a CopyRow
   */
  void store(String holder, List<Checked> copies, Consumer<Set<String>> onStored) {
    long bytes = copies.stream().mapToLong(it -> it.copy().getState().size()).sum();
    term.sidework()
        .run(
            copies.size() + (int) (bytes / Sidework.BYTES_LIKE_A_JOB),
            () -> copies.stream().filter(it -> isWhole(it.copy())).toList(),
            // A deposed leader would log the states by a policy that may have been replaced.
            whole -> term.barriers().after(() -> waiting.add(new Batch(holder, whole, onStored))));
  }

  private static boolean isWhole(JobCopy copy) {
    return copy.getState().size() <= Limits.STATE_BYTES
        && copy.getStep() >= 0
        && (copy.getSalt().isEmpty() || copy.getSalt().size() == Hashes.SALT_BYTES)
        && Hashes.state(copy.getSalt(), copy.getState()).equals(copy.getStateHash());
  }

  void flush() {
    if (mayPropose()) {
      proposing.request();
    }
  }

  private boolean mayPropose() {
    return !waiting.isEmpty() && proposedBytes < PROPOSED_BYTES;
  }

  private void proposeSome() {
    while (mayPropose()) {
      Batch batch = waiting.remove();
      proposedBytes += batch.bytes();
      batch.judgeInTurn();
    }
  }
}
