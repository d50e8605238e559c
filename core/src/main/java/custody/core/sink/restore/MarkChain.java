package custody.core.sink.restore;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import custody.api.Mark;
import custody.api.Marks;
import custody.core.Committed;
import custody.core.Key;
import custody.core.Pages;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.HistoryRow;
import custody.core.log.JudgeMark;
import custody.core.sink.ledger.HeldRow;
import custody.core.sink.ledger.Tables;
import custody.lineage.Hashes;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * A hash chain over a shard's entries, by which it knows the marks that it gave (R14). The chain
 * begins at the entry that brings its key, so it is the same whatever a replica had applied before.
 */
public final class MarkChain {
  public static final ByteString END = Key.of(Tables.HISTORY_END);
  private static final char HASHES = Tables.HISTORY_HASHES;

  /** Two histories differ by accident, not by an enemy's choice, and a tag is tried only online. */
  private static final int BYTES = 16;

  private static final int IN_PAGE = 256;

  private final HistoryRow.Builder end = HistoryRow.newBuilder();
  private final HeldRow<HistoryRow> storedEnd;
  private final Pages hashes;
  private @Nullable HashFunction tagger;
  private @Nullable Mark newest;

  public MarkChain(Store store) {
    storedEnd = new HeldRow<>(store, END, end::build);
    end.mergeFrom(storedEnd.read(HistoryRow.getDefaultInstance()));
    hashes = new Pages(store, HASHES, IN_PAGE, end.getPosition());
  }

  public boolean hasBegun() {
    return !end.getKey().isEmpty();
  }

  /** Why the shard has halted, or empty. */
  public String halted() {
    return end.getHalted();
  }

  /** The refusal asks for a retry, so jobs go on by themselves if the lost data comes back. */
  public void requireRunning() {
    if (!halted().isEmpty()) {
      throw Refused.unavailable("the sink has halted: " + halted());
    }
  }

  /**
   * Of the last entry that decided something, and only once it {@link #hasBegun}. So a restored
   * shard that has only held elections gives no mark that would halt the true data.
   */
  public Mark newest() {
    if (newest == null) {
      newest = markAt(lastDecided());
    }
    return newest;
  }

  public Mark markAt(long position) {
    return mark(tagger(), end.getRecoveries(), position, hashes.get(position - 1));
  }

  /** The mark of the entry that begins the next recovery, for one who has only the key. */
  static Mark markOfClaim(ByteString key, Mark last, Committed entry) {
    return mark(
        Hashing.hmacSha256(key.toByteArray()),
        Marks.recovery(last) + 1,
        Marks.entries(last) + 1,
        hashAfter(last.getHash(), entry));
  }

  private static Mark mark(HashFunction tagger, int recovery, long entries, ByteString hash) {
    var mark = Mark.newBuilder().setPosition(Marks.position(recovery, entries)).setHash(hash);
    return mark.setTag(tag(tagger, mark.build())).build();
  }

  private static ByteString hashAfter(ByteString before, Committed entry) {
    return Hashes.sha256(before.concat(entry.hash())).substring(0, BYTES);
  }

  /** Call it while applying the entry that begins this recovery. */
  void onRecovery(int number) {
    end.setRecoveries(number);
  }

  public int recoveries() {
    return end.getRecoveries();
  }

  public boolean wasRecovered() {
    return end.getRecoveries() > 0;
  }

  /** Whether the mark was given before the latest recovery, which may have lost its entry. */
  public boolean predatesRecovery(Mark mark) {
    return Marks.recovery(mark) < end.getRecoveries();
  }

  /** How many entries the chain has. */
  public long position() {
    return end.getPosition();
  }

  /** The position of the last entry that decided something. */
  public long lastDecided() {
    return end.getPosition() - end.getIdle();
  }

  public boolean contains(Mark mark) {
    long index = Marks.entries(mark) - 1;
    return index >= 0 && index < end.getPosition() && hashes.get(index).equals(mark.getHash());
  }

  public boolean gave(Mark mark) {
    return hasBegun()
        && MessageDigest.isEqual(tag(tagger(), mark).toByteArray(), mark.getTag().toByteArray());
  }

  /** Applies the command if it is one of its own, and says whether it was. */
  public boolean apply(Command command) {
    if (command.hasStartMarks() && !hasBegun()) {
      end.setKey(command.getStartMarks());
    } else if (command.hasJudgeMark()) {
      judge(command.getJudgeMark());
    }
    return command.hasStartMarks() || command.hasJudgeMark();
  }

  /** Call once the entry's commands have been applied. */
  public void add(Committed entry, boolean decided) {
    if (hasBegun()) {
      end.setIdle(decided || end.getPosition() == 0 ? 0 : end.getIdle() + 1)
          .setPosition(end.getPosition() + 1)
          .setHash(hashAfter(end.getHash(), entry));
      hashes.append(end.getHash());
      storedEnd.onChanged();
      newest = null;
    }
  }

  private void judge(JudgeMark shown) {
    Mark mark = shown.getMark();
    if (!halted().isEmpty() || !gave(mark) || contains(mark)) {
      return;
    }
    if (Marks.recovery(mark) > end.getRecoveries()) {
      end.setHalted(
          "it has been recovered on other replicas, as %s shows. Stop these for good"
              .formatted(shown.getShownBy()));
    } else {
      end.setHalted(
          ("it has lost decisions that it confirmed, as after a restore from a backup: %s has seen"
                  + " an entry %d that is not among its %d. See \"The sink has halted\" in the runbook")
              .formatted(shown.getShownBy(), Marks.entries(mark), end.getPosition()));
    }
  }

  private HashFunction tagger() {
    if (tagger == null) {
      tagger = Hashing.hmacSha256(end.getKey().toByteArray());
    }
    return tagger;
  }

  private static ByteString tag(HashFunction tagger, Mark mark) {
    byte[] tag =
        tagger
            .newHasher()
            .putBytes(Longs.toByteArray(mark.getPosition()))
            .putBytes(mark.getHash().toByteArray())
            .hash()
            .asBytes();
    return ByteString.copyFrom(tag, 0, BYTES);
  }
}
