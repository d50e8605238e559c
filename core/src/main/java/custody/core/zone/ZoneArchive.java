package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.DatedStandbyNote;
import custody.api.RosterLeaf;
import custody.core.Key;
import custody.core.Lru;
import custody.core.Pages;
import custody.core.Store;
import custody.core.rows.Episode;
import custody.core.rows.Place;
import custody.core.rows.ZoneRow;
import custody.lineage.HashedRecord;
import custody.lineage.MerkleTree;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.StandbyNote;
import custody.lineage.TileStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The zone's history: its own records in a Merkle tree, and copies of its peers' with proofs. */
public final class ZoneArchive {
  private static final int CACHED_COPY_BYTES = 1 << 20;
  private static final int LEAVES_IN_PAGE = 16;

  private final Store store;
  private final MerkleTree tree;
  private final Pages leaves;
  private final Lru<Long, OpenBundle> recentCopies =
      new Lru<>(CACHED_COPY_BYTES, open -> open.bundle().getSerializedSize());
  private long copies;

  ZoneArchive(Store store, ZoneRow row) {
    this.store = store;
    this.tree = new MerkleTree(new Tiles(store), row.getTreeSize());
    this.leaves = new Pages(store, Keys.LEAVES, LEAVES_IN_PAGE, row.getTreeSize());
    this.copies = row.getCopies();
    store.holdBack(tree::flush);
    List.of(Keys.LEAVES, Keys.TILES, Keys.COPIES).forEach(store::onlyGrows);
  }

  /** The history that a certificate covers, for reading from shared rows. */
  public ZoneArchive(Store rows, Certificate certificate) {
    this(rows, ZoneRow.newBuilder().setTreeSize(certificate.getSize()).build());
  }

  /** The roster that signed a certificate which this zone made or keeps. */
  public @Nullable String rosterOf(Certificate certificate) {
    StringValue note =
        store.get(
            Key.of(Keys.ROSTERS, certificate.getZone(), certificate.getRosterVersion()),
            StringValue.parser());
    return note == null ? null : note.getValue();
  }

  /** Those that have been in force here for that zone, oldest first. */
  public List<String> rostersOf(String zone) {
    var notes = new ArrayList<String>();
    store.forEach(
        Key.of(Keys.ROSTERS, zone), StringValue.parser(), (_, note) -> notes.add(note.getValue()));
    return notes;
  }

  public MerkleTree tree() {
    return tree;
  }

  /** How many bundles of other zones it keeps. They are numbered from 1. */
  public long copies() {
    return copies;
  }

  public List<Place> placesInCopy(long number) {
    return IntStream.range(0, copy(number).records().size())
        .mapToObj(offset -> Place.newBuilder().setCopy(number).setIndex(offset).build())
        .toList();
  }

  /** Returns its leaf. */
  long append(ByteString record, ByteString hash) {
    leaves.append(record);
    return tree.append(hash);
  }

  /** A roster is a leaf too, but is kept elsewhere. */
  void append(Roster roster) {
    appendNote(roster.note());
  }

  /** So is a standby note. */
  void append(StandbyNote note, long timeMs, long sinkTimeMs) {
    long leaf = tree.size();
    store.put(
        Key.of(Keys.STANDBY_NOTES, leaf),
        DatedStandbyNote.newBuilder()
            .setNote(note.note())
            .setTimeMs(timeMs)
            .setSinkTimeMs(sinkTimeMs)
            .setLeaf(leaf)
            .build());
    appendNote(note.note());
  }

  private void appendNote(String note) {
    tree.append(Roster.leafHash(note));
    leaves.append(ByteString.EMPTY);
  }

  /** Each standby note that the zone has had, oldest first. */
  public List<DatedStandbyNote> standbyNotes() {
    var notes = new ArrayList<DatedStandbyNote>();
    store.forEach(Key.of(Keys.STANDBY_NOTES), DatedStandbyNote.parser(), (_, it) -> notes.add(it));
    return notes;
  }

  /** Keeps a peer's bundle, the first time that a place in it is asked for. */
  final class Copy {
    private final OpenBundle bundle;
    private long number;

    Copy(OpenBundle bundle) {
      this.bundle = bundle;
    }

    long number() {
      if (number == 0) {
        number = ++copies;
        store.put(Key.of(Keys.COPIES, number), bundle.bundle());
      }
      return number;
    }

    Place place(int offset) {
      return Place.newBuilder().setCopy(number()).setIndex(offset).build();
    }
  }

  /** S7: if their zone is lost with the sink, only these copies can bring those records back. */
  void noteCarried(long verdict, List<Place> records) {
    store.put(Key.of(Keys.CARRIED, verdict), Episode.newBuilder().addAllRecords(records).build());
  }

  /** The records that came with the Seal which this leaf judges. */
  public List<Place> carriedBefore(long leaf) {
    Episode carried = store.get(Key.of(Keys.CARRIED, leaf), Episode.parser());
    return carried == null ? List.of() : carried.getRecordsList();
  }

  void noteOverruled(long leaf) {
    store.put(Key.of(Keys.OVERRULED, leaf), Empty.getDefaultInstance());
  }

  /** Whether what the zone did on other disks has made this record void for good. */
  public boolean isOverruled(long leaf) {
    return store.get(Key.of(Keys.OVERRULED, leaf), Empty.parser()) != null;
  }

  /** The record at a leaf, or null if the leaf is a roster or a standby note. */
  public @Nullable ByteString leaf(long leaf) {
    ByteString bytes = leaves.get(leaf);
    return bytes.isEmpty() ? null : bytes;
  }

  /**
   * The record that began the job's stay. It has none if a recovery resumed it, or found it lost.
   */
  public @Nullable CustodyRecord arrivalOf(ZoneJob job) {
    ByteString bytes = leaf(job.arrival);
    CustodyRecord record = bytes == null ? null : HashedRecord.parse(bytes).record();
    return record != null && record.getJob().equals(job.id) ? record : null;
  }

  public CustodyRecord record(Place place) {
    return place.getCopy() == 0
        ? record(place.getIndex())
        : copy(place.getCopy()).records().get((int) place.getIndex()).record();
  }

  public CustodyRecord record(long leaf) {
    return HashedRecord.parse(requireNonNull(leaf(leaf))).record();
  }

  /** Certifies some of the zone's own records, all of which the certificate must cover. */
  public Bundle prove(Certificate certificate, long[] ascendingLeaves) {
    var bundle = Bundle.newBuilder().setCertificate(certificate);
    for (long leaf : ascendingLeaves) {
      bundle.addIndexes(leaf).addRecords(requireNonNull(leaf(leaf)));
    }
    return bundle.setProof(tree.prove(certificate.getSize(), ascendingLeaves)).build();
  }

  /** Certifies the zone's own roster or standby note at this leaf. */
  public RosterLeaf proveRoster(Certificate certificate, long leaf) {
    var proven = RosterLeaf.newBuilder().setIndex(leaf).setCertificate(certificate);
    for (String note : rostersOf(certificate.getZone())) {
      if (Roster.leafHash(note).equals(tree.leafHash(leaf))) {
        proven.setRoster(note);
      }
    }
    DatedStandbyNote standbys =
        store.get(Key.of(Keys.STANDBY_NOTES, leaf), DatedStandbyNote.parser());
    if (standbys != null) {
      proven.setStandbyNote(standbys.getNote());
    }
    return proven.addAllProof(tree.proveInclusion(leaf, certificate.getSize())).build();
  }

  /** Whether {@link #prove} can certify the record there, given this certificate of the zone's. */
  public static boolean covers(Certificate certificate, Place place) {
    return covers(certificate, place.getCopy(), place.getIndex());
  }

  public static boolean covers(Certificate certificate, Unconfirmed record) {
    return covers(certificate, record.copy(), record.index());
  }

  private static boolean covers(Certificate certificate, long copy, long index) {
    return copy != 0 || index < certificate.getSize();
  }

  /** Certifies records wherever they are kept: the zone's own by this certificate. */
  public List<Bundle> prove(Certificate certificate, Collection<Place> places) {
    var byCopy = new TreeMap<Long, LongStream.Builder>();
    for (Place place : places) {
      byCopy.computeIfAbsent(place.getCopy(), _ -> LongStream.builder()).add(place.getIndex());
    }
    var bundles = new ArrayList<Bundle>(byCopy.size());
    byCopy.forEach((number, unsorted) -> {
      long[] indexes = unsorted.build().sorted().distinct().toArray();
      bundles.add(number == 0 ? prove(certificate, indexes) : select(number, indexes));
    });
    return bundles;
  }

  /** A whole bundle, which is the usual case, need not be opened. */
  private Bundle select(long number, long[] offsets) {
    OpenBundle open = recentCopies.get(number);
    Bundle whole = open == null ? storedCopy(number) : open.bundle();
    return offsets.length == whole.getRecordsCount()
        ? whole
        : recentCopies
            .get(number, _ -> OpenBundle.open(whole))
            .select(Arrays.stream(offsets).mapToInt(Math::toIntExact).toArray());
  }

  private Bundle storedCopy(long number) {
    return requireNonNull(store.get(Key.of(Keys.COPIES, number), Bundle.parser()));
  }

  private OpenBundle copy(long number) {
    return recentCopies.get(number, _ -> OpenBundle.open(storedCopy(number)));
  }

  private record Tiles(Store store) implements TileStore {
    @Override
    public ByteString read(int level, long index) {
      BytesValue row = store.get(Key.of(Keys.TILES, level, index), BytesValue.parser());
      return row == null ? ByteString.EMPTY : row.getValue();
    }

    @Override
    public void write(int level, long index, ByteString hashes) {
      store.put(Key.of(Keys.TILES, level, index), BytesValue.of(hashes));
    }
  }
}
