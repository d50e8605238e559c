package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import custody.api.AheadKey;
import custody.api.CustodyRecord;
import custody.api.Parcel;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.AheadRow;
import custody.core.log.StoreAhead;
import custody.core.rows.StoredState;
import custody.lineage.Hashes;
import custody.lineage.StateCipher;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The states that other zones have sent ahead of their Seals (A3). They wait as ciphertext, until
 * an Admit claims one as its job's state, or they are erased (A6).
 */
public final class AheadStates {
  /** Batches also stay in memory for a moment, so that checking a Seal need not read the disk. */
  private static final int MOST_RECENT_BYTES = 64 << 20;

  private static final int RECENT_MS = 3000;

  private record Id(String sender, long batch) {}

  private static final class Batch {
    final AheadRow.Builder row;
    int unclaimed;
    int recentBytes;

    /** Empty once they are only on disk. */
    volatile List<ByteString> recent = List.of();

    Batch(AheadRow.Builder row) {
      this.row = row;
    }
  }

  /** What a parcel's key made of its ciphertext. The state is null if the Seal names another. */
  static final class Opened {
    private final Batch batch;
    private final @Nullable ByteString state;

    private Opened(Batch batch, ByteString ciphertext, CustodyRecord seal, Parcel parcel) {
      ByteString text = StateCipher.decrypt(parcel.getAhead().getKey(), ciphertext);
      this.batch = batch;
      this.state = Hashes.state(parcel.getSalt(), text).equals(seal.getStateHash()) ? text : null;
    }
  }

  private final ZoneState zone;

  /** The thread that reads ahead uses it too. */
  private final Map<Id, Batch> byId = new ConcurrentHashMap<>();

  private final SequencedSet<Batch> oldestFirst = new LinkedHashSet<>();
  private final Queue<Batch> recent = new ArrayDeque<>();
  private final Multiset<String> bytesBySender = HashMultiset.create();
  private long recentBytes;

  AheadStates(ZoneState zone) {
    this.zone = zone;
    zone.store().forEach(Key.of(Keys.AHEAD), AheadRow.parser(), (_, row) -> add(row.toBuilder()));
  }

  private Batch add(AheadRow.Builder row) {
    var batch = new Batch(row);
    for (int bytes : row.getBytesList()) {
      batch.unclaimed += bytes == 0 ? 0 : 1;
      bytesBySender.add(row.getSender(), bytes);
    }
    byId.put(new Id(row.getSender(), row.getBatch()), batch);
    oldestFirst.add(batch);
    return batch;
  }

  public int bytesFrom(String sender) {
    return bytesBySender.count(sender);
  }

  /** Oldest first. */
  public Iterable<AheadRow> waiting() {
    return () -> oldestFirst.stream().map(batch -> batch.row.build()).iterator();
  }

  /** The size of the parcel's state, or 0 if no such state waits. */
  public int bytesOf(CustodyRecord seal, AheadKey key) {
    Batch batch = find(seal, key);
    return batch == null || key.getIndex() < 0 || key.getIndex() >= batch.row.getBytesCount()
        ? 0
        : batch.row.getBytes(key.getIndex());
  }

  /** A5: whether the sender must send this state after all. A Seal with a verdict needs none. */
  public boolean lacks(CustodyRecord seal, AheadKey key) {
    return bytesOf(seal, key) == 0
        && zone.jobs().find(seal.getJob()).judgedEpoch() < seal.getEpoch();
  }

  private @Nullable Batch find(CustodyRecord seal, AheadKey key) {
    return byId.get(new Id(seal.getZone(), key.getBatch()));
  }

  void store(StoreAhead command, long timeMs) {
    zone.checkDecidedBy(command.getPolicyVersion(), !zone.isClosed());
    if (byId.containsKey(new Id(command.getSender(), command.getBatch()))) {
      return;
    }
    var row =
        AheadRow.newBuilder()
            .setSender(command.getSender())
            .setBatch(command.getBatch())
            .setStoredMs(timeMs);
    for (ByteString ciphertext : command.getCiphertextsList()) {
      long number = zone.states().put(ciphertext).getNumber();
      row.setFirstNumber(number - row.getBytesCount()).addBytes(ciphertext.size());
    }
    Batch batch = add(row);
    save(batch);
    keepRecent(batch, command);
  }

  private void keepRecent(Batch batch, StoreAhead command) {
    while (!recent.isEmpty()
        && Math.abs(batch.row.getStoredMs() - recent.element().row.getStoredMs()) > RECENT_MS) {
      forgetRecent(recent.remove());
    }
    if (recentBytes < MOST_RECENT_BYTES) {
      batch.recent = command.getCiphertextsList();
      batch.recentBytes = command.getSerializedSize();
      recentBytes += batch.recentBytes;
      recent.add(batch);
    }
  }

  private void forgetRecent(Batch batch) {
    recentBytes -= batch.recentBytes;
    batch.recentBytes = 0;
    batch.recent = List.of();
  }

  /** Decrypts and hashes, on any one thread, those of these Seals' states that are in memory. */
  void openAhead(Collection<PreparedSeals> runs) {
    for (PreparedSeals run : runs) {
      for (Arrival arrival : run.arrivals) {
        Parcel parcel = run.parcel(arrival);
        CustodyRecord seal = arrival.seal().record();
        Batch batch =
            parcel.hasAhead() && arrival.admit() != null ? find(seal, parcel.getAhead()) : null;
        List<ByteString> texts = batch == null ? List.of() : batch.recent;
        int index = parcel.getAhead().getIndex();
        if (batch != null && index >= 0 && index < texts.size()) {
          run.opened.put(arrival.offset(), new Opened(batch, texts.get(index), seal, parcel));
        }
      }
    }
  }

  /** A4: if the parcel's key opens the very state that was sealed, the caller now owns that. */
  @Nullable StoredState claim(PreparedSeals run, Arrival arrival) {
    Parcel parcel = run.parcel(arrival);
    CustodyRecord seal = arrival.seal().record();
    AheadKey key = parcel.getAhead();
    if (bytesOf(seal, key) == 0) {
      return null;
    }
    Batch batch = requireNonNull(find(seal, key));
    StoredState ciphertext = stored(batch, key.getIndex());
    Opened opened = run.opened.remove(arrival.offset());
    if (opened == null || !opened.batch.equals(batch)) {
      opened = new Opened(batch, zone.states().get(ciphertext), seal, parcel);
    }
    if (opened.state == null) {
      return null;
    }
    strikeOut(batch, key.getIndex());
    save(batch);
    zone.states().onDecrypted(ciphertext, opened.state);
    return ciphertext.toBuilder().setKey(key.getKey()).build();
  }

  /** A leader is about to start the jobs that it admits, and should not decrypt them again. */
  public void keepDecrypted(boolean isLeading) {
    zone.states().keepDecrypted(isLeading);
  }

  void eraseThrough(long firstNumber) {
    while (!oldestFirst.isEmpty() && oldestFirst.getFirst().row.getFirstNumber() <= firstNumber) {
      Batch batch = oldestFirst.getFirst();
      for (int index = 0; batch.unclaimed > 0; index++) {
        if (batch.row.getBytes(index) > 0) {
          zone.states().erase(stored(batch, index));
          strikeOut(batch, index);
        }
      }
      save(batch);
    }
  }

  private void strikeOut(Batch batch, int index) {
    bytesBySender.remove(batch.row.getSender(), batch.row.getBytes(index));
    batch.row.setBytes(index, 0);
    batch.unclaimed--;
  }

  private void save(Batch batch) {
    ByteString key = Key.of(Keys.AHEAD, batch.row.getFirstNumber());
    if (batch.unclaimed > 0) {
      zone.store().put(key, batch.row.build());
      return;
    }
    zone.store().delete(key);
    byId.remove(new Id(batch.row.getSender(), batch.row.getBatch()));
    oldestFirst.remove(batch);
    forgetRecent(batch);
  }

  /** Each is at least {@link Store#LEAST_LARGE_BYTES}. */
  private static StoredState stored(Batch batch, int index) {
    return StoredState.newBuilder()
        .setNumber(batch.row.getFirstNumber() + index)
        .setBytes(batch.row.getBytes(index))
        .setLarge(true)
        .build();
  }
}
