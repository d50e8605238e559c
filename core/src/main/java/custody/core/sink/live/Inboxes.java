package custody.core.sink.live;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Decision;
import custody.api.EncryptedInstruction;
import custody.api.Limits;
import custody.api.LiveState;
import custody.api.LiveStateOrBuilder;
import custody.api.NumberedInstruction;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.InstructionKey;
import custody.core.sink.delivery.BankAnswers;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * J1: the rows of live jobs' inboxes. An instruction stays here until a step consumes it, and is
 * then part of that step's payment. Only the hash of its key remains.
 */
public final class Inboxes {
  /** By job and number. */
  private static final char INSTRUCTIONS = Tables.INSTRUCTIONS;

  /** By job and key hash: the instruction's number. */
  private static final char KEYS = Tables.INSTRUCTION_KEYS;

  /** By job and number: each that an operator has skipped, for the record. */
  private static final char SKIPPED = Tables.SKIPPED_INSTRUCTIONS;

  private static final char WOKEN = Tables.WOKEN_JOBS;

  private final Store store;
  private final BankAnswers answers;
  private final NavigableSet<String> woken = new TreeSet<>();
  private final WaitingBytes waitingBytes;

  public Inboxes(Store store) {
    this.store = store;
    this.answers = new BankAnswers(store);
    this.waitingBytes = new WaitingBytes(store);
    store.forEach(Key.of(WOKEN), LiveState.parser(), (key, _) -> woken.add(Key.name(key)));
  }

  public BankAnswers answers() {
    return answers;
  }

  /** The jobs that an instruction has woken, and that have yet to step. */
  NavigableSet<String> woken() {
    return woken;
  }

  /** Call it whenever a live job changes. */
  public void onChanged(LedgerJob job, boolean storesSize) {
    String id = job.id();
    if (job.isWoken() && woken.add(id)) {
      store.put(Key.of(WOKEN, id), LiveState.newBuilder().setWakes(true).build());
    } else if (!job.isWoken() && woken.remove(id)) {
      store.delete(Key.of(WOKEN, id));
    }
    if (job.isRetired()) {
      answers.keepInboxOf(job);
    }
    waitingBytes.onChanged(job, storesSize);
  }

  public WaitingBytes waitingBytes() {
    return waitingBytes;
  }

  public boolean hasHadKey(String job, EncryptedInstruction instruction) {
    return findKey(job, instruction) != null;
  }

  /** What the instruction takes of an inbox, and of a step. */
  static int bytesOf(EncryptedInstruction instruction) {
    return instruction.getCiphertext().size() + instruction.getAnswer().getSerializedSize();
  }

  /** Null unless the job has had an instruction with this one's key. */
  @Nullable InstructionKey findKey(String job, EncryptedInstruction instruction) {
    return store.get(keyOf(job, instruction), InstructionKey.parser());
  }

  /** Returns the instruction's number. */
  long add(String job, LiveState.Builder live, EncryptedInstruction instruction, long callId) {
    long number = live.getAccepted() + 1;
    store.put(Key.of(INSTRUCTIONS, job, number), instruction.toBuilder().clearBodyHash().build());
    store.put(
        keyOf(job, instruction),
        InstructionKey.newBuilder()
            .setNumber(number)
            .setCallId(callId)
            .setBodyHash(instruction.getBodyHash())
            .build());
    if (number > Limits.REMEMBERED_KEYS) {
      store.delete(keyOf(job, get(job, number - Limits.REMEMBERED_KEYS)));
      store.delete(Key.of(INSTRUCTIONS, job, number - Limits.REMEMBERED_KEYS));
    }
    if (live.getConsumed() == live.getAccepted()) {
      live.setOldestMs(instruction.getTimeMs());
    }
    live.setAccepted(number)
        .setNewestMs(instruction.getTimeMs())
        .setInboxBytes(live.getInboxBytes() + bytesOf(instruction));
    return number;
  }

  /** The inbox's first instructions, as many as one step may take, and none past that number. */
  List<EncryptedInstruction> batch(String job, LiveState live, long through) {
    var batch = new ArrayList<EncryptedInstruction>();
    long last = Math.min(through, live.getConsumed() + Limits.BATCH_INSTRUCTIONS);
    long bytes = 0;
    for (long number = live.getConsumed() + 1;
        number <= last && bytes < Limits.BATCH_INSTRUCTION_BYTES;
        number++) {
      batch.add(get(job, number));
      bytes += bytesOf(batch.getLast());
    }
    return batch;
  }

  /** Takes a batch out of the inbox. */
  void consume(String job, LiveState.Builder live, List<EncryptedInstruction> batch) {
    for (EncryptedInstruction each : batch) {
      live.setConsumed(live.getConsumed() + 1).setInboxBytes(live.getInboxBytes() - bytesOf(each));
      live.setSkippedInInbox(live.getSkippedInInbox() - (each.getSkipped() ? 1 : 0));
      if (each.hasAnswer()) {
        answers.onConsumed(job, each.getAnswer().getId());
      }
      store.put(
          Key.of(INSTRUCTIONS, job, live.getConsumed()),
          EncryptedInstruction.newBuilder().setKeyHash(each.getKeyHash()).build());
    }
    findOldest(job, live);
  }

  /**
   * An inbox never begins with a skipped instruction. That would wake the job with none, and the
   * job could take this for its deadline.
   */
  private void findOldest(String job, LiveState.Builder live) {
    live.clearOldestMs();
    for (; live.getConsumed() < live.getAccepted(); live.setConsumed(live.getConsumed() + 1)) {
      EncryptedInstruction next = get(job, live.getConsumed() + 1);
      if (!next.getSkipped()) {
        live.setOldestMs(next.getTimeMs());
        return;
      }
      live.setSkippedInInbox(live.getSkippedInInbox() - 1);
    }
  }

  @Nullable NumberedInstruction findSkipped(String job, long number) {
    return store.get(Key.of(SKIPPED, job, number), NumberedInstruction.parser());
  }

  /** Leaves a blank in its place, so that the others keep their numbers. */
  void skip(String job, LiveState.Builder live, long number, Decision decision) {
    EncryptedInstruction skipped = get(job, number);
    var record = NumberedInstruction.newBuilder().setNumber(number).setInstruction(skipped);
    store.put(Key.of(SKIPPED, job, number), record.setSkipped(decision).build());
    var blank = EncryptedInstruction.newBuilder().setSkipped(true).setKeyHash(skipped.getKeyHash());
    store.put(Key.of(INSTRUCTIONS, job, number), blank.setTimeMs(skipped.getTimeMs()).build());
    live.setInboxBytes(live.getInboxBytes() - bytesOf(skipped))
        .setSkippedInInbox(live.getSkippedInInbox() + 1);
    if (skipped.hasAnswer()) {
      answers.onSkipped(job, skipped.getAnswer().getId());
    }
    findOldest(job, live);
  }

  /** Visits those after a number that are skipped, or else that wait, until the visitor says no. */
  void visit(LedgerJob job, boolean skipped, long after, Predicate<NumberedInstruction> visitor) {
    String id = job.id();
    if (skipped) {
      store.scan(
          Key.of(SKIPPED, id),
          Key.of(SKIPPED, id, after + 1),
          NumberedInstruction.parser(),
          (_, each) -> visitor.test(each));
      return;
    }
    LiveState live = job.live();
    for (long number = Math.max(after, live.getConsumed()) + 1;
        number <= live.getAccepted();
        number++) {
      var each = NumberedInstruction.newBuilder().setNumber(number).setInstruction(get(id, number));
      if (!each.getInstruction().getSkipped() && !visitor.test(each.build())) {
        return;
      }
    }
  }

  EncryptedInstruction get(String job, long number) {
    return requireNonNull(
        store.get(Key.of(INSTRUCTIONS, job, number), EncryptedInstruction.parser()));
  }

  private static ByteString keyOf(String job, EncryptedInstruction instruction) {
    return Key.of(KEYS, job).concat(instruction.getKeyHash());
  }

  /** How many of its instructions a step has yet to see. */
  public static long countWaiting(LiveStateOrBuilder live) {
    return live.getAccepted() - live.getConsumed() - live.getSkippedInInbox();
  }
}
