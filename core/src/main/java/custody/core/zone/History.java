package custody.core.zone;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.api.CustodyRecord;
import custody.core.Fields;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.Episode;
import custody.core.rows.JobRow;
import custody.lineage.HashedRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where each job's records are, by epoch. Nearly every episode is a {@link Hop} that is later than
 * the job's others. Those gather in the job's row, newest first, and are stored as a page when
 * there are enough. Any other episode has a row of its own.
 */
public final class History {
  /** About ten hops. Part of the stored format, in that all replicas must agree on it. */
  private static final int PAGE_BYTES = 96;

  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final Store store;
  private final Fields scratch = new Fields();

  public History(Store store) {
    this.store = store;
  }

  /** Returns false, having kept nothing, unless the hop is the job's latest. */
  boolean add(ZoneJob job, Hop hop) {
    long latest = Hop.firstRank(job.hops);
    if (hop.rank() <= latest) {
      return false;
    }
    if (job.hops.length >= PAGE_BYTES) {
      store.put(
          Key.of(Keys.HOPS, job.id, latest / 2), BytesValue.of(ByteString.copyFrom(job.hops)));
      job.hops = new byte[0];
    }
    job.hops = hop.before(job.hops, scratch);
    return true;
  }

  void putEnding(ZoneJob job, long epoch, Episode episode) {
    store.put(Keys.ending(job.id, epoch), episode);
  }

  /** How an epoch that this zone held was ended. Null while its transfer is unsettled. */
  public @Nullable Episode ending(ZoneJob job, long epoch) {
    Episode other = store.get(Keys.ending(job.id, epoch), Episode.parser());
    Hop hop = hop(job, Hop.rank(epoch, true));
    // A peer that lies can make the zone end one epoch twice.
    return hop == null || (other != null && other.getRecords(0).getIndex() > hop.leaf())
        ? other
        : hop.episode();
  }

  /** The leaf of the zone's verdict on the job's Seal, or -1 if it has given none. */
  public long verdictOn(ZoneJob job, HashedRecord seal, ZoneArchive archive) {
    return verdictOn(job, seal.record().getEpoch(), seal.hash(), archive);
  }

  /** The same, given only the epoch that the Seal ended and its hash. */
  public long verdictOn(ZoneJob job, long epoch, ByteString sealHash, ZoneArchive archive) {
    // This is the usual case, and needs no read from the disk.
    if (epoch > job.judgedEpoch) {
      return -1;
    }
    Hop hop = hop(job, Hop.rank(epoch, false));
    if (hop != null && archive.record(hop.leaf()).getPrevious().equals(sealHash)) {
      return hop.leaf();
    }
    Episode stored = store.get(Keys.verdict(job.id, epoch, sealHash), Episode.parser());
    return stored == null ? -1 : stored.getRecords(0).getIndex();
  }

  /** Whether the stay in which the job had this epoch began at or after the leaf. */
  boolean arrivedSince(ZoneJob job, long epoch, long leaf) {
    long opening = epoch - 1;
    while (opening > 0 && ending(job, opening) != null) {
      opening--;
    }
    List<Episode> openings = openings(job, opening);
    return !openings.isEmpty()
        && openings.stream().allMatch(it -> it.getRecords(0).getIndex() >= leaf);
  }

  /** The Create or Admit after an epoch. A peer that lies can make the zone judge one twice. */
  private List<Episode> openings(ZoneJob job, long epoch) {
    var openings = new ArrayList<Episode>();
    store.forEach(Keys.ending(job.id, epoch), Episode.parser(), (_, it) -> openings.add(it));
    Stream.ofNullable(hop(job, Hop.rank(epoch, false))).map(Hop::episode).forEach(openings::add);
    return openings;
  }

  /** The Admit by which the job's stay began and its Seal, or null if it began otherwise. */
  @Nullable Episode arrivalOf(ZoneJob job, ZoneArchive archive) {
    for (Hop hop : Hop.unpack(ByteString.copyFrom(job.hops))) {
      if (hop.leaf() == job.arrival) {
        return hop.episode();
      }
    }
    CustodyRecord first = job.judgedEpoch == 0 ? null : archive.arrivalOf(job);
    if (first == null) {
      return null;
    }
    // Reassigns push it onto a page, and releases up to 0.2.0 gave every verdict a row of its own.
    return openings(job, first.getEpoch() - 1).stream()
        .filter(it -> it.getRecordsCount() > 1 && it.getRecords(0).getIndex() == job.arrival)
        .findFirst()
        .orElse(null);
  }

  @Nullable Hop hop(ZoneJob job, long rank) {
    List<Hop> hops = Hop.unpack(ByteString.copyFrom(job.hops));
    if (!hops.isEmpty() && rank < hops.getLast().rank()) {
      hops = paged(job.id, Key.of(Keys.HOPS, job.id, rank / 2), 1);
    }
    return hops.stream().filter(hop -> hop.rank() == rank).findAny().orElse(null);
  }

  /** What every key that {@link #episodes} returns for the job begins with. */
  public static ByteString episodesOf(String job) {
    return Key.of(Keys.EPISODES, job);
  }

  /** A key to go on after, which lies between the episodes of an epoch and of the one before. */
  public static ByteString beforeEpoch(String job, long epoch) {
    return epoch == 0 ? episodesOf(job) : Keys.afterVerdicts(job, epoch - 1);
  }

  /** Visits a page of the job's episodes. Returns the key to go on after, if there are more. */
  public @Nullable ByteString episodes(
      String job, JobRow row, ByteString after, int limit, Consumer<Episode> visitor) {
    ByteString prefix = episodesOf(job);
    ByteString from = after.startsWith(prefix) ? after : prefix;
    var next = new TreeMap<ByteString, Episode>(KEY_ORDER);
    var _ = store.page(prefix, from, limit + 1, Episode.parser(), next::put);
    ByteString epoch = from.substring(prefix.size(), Math.min(from.size(), prefix.size() + 8));
    List<Hop> hops = Hop.unpack(row.getHops());
    if (!hops.isEmpty()) {
      hops.addAll(paged(job, Key.of(Keys.HOPS, job).concat(epoch), limit + 1));
    }
    for (Hop hop : hops) {
      ByteString key = Key.of(Keys.EPISODES, job, hop.epoch(), hop.rank());
      if (KEY_ORDER.compare(key, from) > 0) {
        next.put(key, hop.episode());
      }
    }
    List<Map.Entry<ByteString, Episode>> page = next.entrySet().stream().limit(limit).toList();
    page.forEach(episode -> visitor.accept(episode.getValue()));
    return next.size() > limit ? page.getLast().getKey() : null;
  }

  /** The hops of the page at or after the key, and at least so many later ones if there are. */
  private List<Hop> paged(String job, ByteString from, int later) {
    var hops = new ArrayList<Hop>();
    var first = new int[1];
    store.scan(
        Key.of(Keys.HOPS, job),
        from,
        BytesValue.parser(),
        (_, page) -> {
          hops.addAll(Hop.unpack(page.getValue()));
          first[0] = first[0] == 0 ? hops.size() : first[0];
          return hops.size() - first[0] < later;
        });
    return hops;
  }
}
