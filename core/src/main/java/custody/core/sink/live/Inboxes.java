package custody.core.sink.live;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.EncryptedInstruction;
import custody.api.Limits;
import custody.api.LiveState;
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

  private static final char WOKEN = Tables.WOKEN_JOBS;

  private final Store store;
  private final BankAnswers answers;
  private final NavigableSet<String> woken = new TreeSet<>();

  public Inboxes(Store store) {
    this.store = store;
    this.answers = new BankAnswers(store);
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
  public void onChanged(LedgerJob job) {
    String id = job.id();
    if (job.isWoken() && woken.add(id)) {
      store.put(Key.of(WOKEN, id), LiveState.newBuilder().setWakes(true).build());
    } else if (!job.isWoken() && woken.remove(id)) {
      store.delete(Key.of(WOKEN, id));
    }
    if (job.isRetired() && job.live().getConsumed() < job.live().getAccepted()) {
      answers.onRetired(id);
    }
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
    store.put(Key.of(INSTRUCTIONS, job, number), instruction);
    store.put(
        keyOf(job, instruction),
        InstructionKey.newBuilder().setNumber(number).setCallId(callId).build());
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
      if (each.hasAnswer()) {
        answers.onConsumed(job, each.getAnswer().getId());
      }
      store.put(
          Key.of(INSTRUCTIONS, job, live.getConsumed()),
          EncryptedInstruction.newBuilder().setKeyHash(each.getKeyHash()).build());
    }
    boolean isEmpty = live.getConsumed() == live.getAccepted();
    live.setOldestMs(isEmpty ? 0 : get(job, live.getConsumed() + 1).getTimeMs());
  }

  EncryptedInstruction get(String job, long number) {
    return requireNonNull(
        store.get(Key.of(INSTRUCTIONS, job, number), EncryptedInstruction.parser()));
  }

  private static ByteString keyOf(String job, EncryptedInstruction instruction) {
    return Key.of(KEYS, job).concat(instruction.getKeyHash());
  }
}
