package custody.core.peers;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import custody.api.Advanced;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.api.RecoveringZone.Stage;
import custody.api.Reply;
import custody.api.ReportStepsRequest;
import custody.api.Request;
import custody.core.rows.Place;
import custody.core.term.Term;
import custody.core.zone.History;
import custody.core.zone.ZoneArchive;
import custody.lineage.HashedRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Offers a recovered shard the zone's records from a leaf on, until it has judged each.
 *
 * <p>A record may follow one that another zone has yet to bring. So those that the shard cannot
 * take yet are offered again, in rounds, with this zone's copies of the records that they follow.
 */
final class RecordsLostAtShard {
  private static final int RECORDS_IN_CALL = 512;

  /** Each may need a peer's bundle to be read and hashed. */
  private static final int REPEATS_IN_CALL = 64;

  private static final int CALLS_IN_FLIGHT = 16;
  private static final int ROUND_EVERY_MS = 5000;

  /** A record, and the verdicts and endings of two epochs around it. */
  private static final int NEARBY_EPISODES = 8;

  private record Own(long leaf, String job, long epoch) {}

  private final Term term;
  private final ZoneArchive archive;
  private final SinkLink sink;
  private final Predicate<String> isOfShard;
  private final Queue<Own> thisRound = new ArrayDeque<>();
  private final List<Own> nextRound = new ArrayList<>();
  private final long endLeaf;
  private long leaf;
  private int inFlight;

  /**
   * How many records the shard had before this round. The first has no copies, and does not count.
   */
  private long recordsBeforeRound = -1;

  /** The same for the last round that has ended. What that showed holds while it is repeated. */
  private long recordsBeforeLastRound = -1;

  private long workedMs;

  RecordsLostAtShard(Term term, SinkLink sink, Predicate<String> isOfShard, long fromLeaf) {
    this.term = term;
    this.archive = term.state().archive();
    this.sink = sink;
    this.isOfShard = isOfShard;
    this.leaf = fromLeaf;
    this.endLeaf = archive.tree().size();
  }

  /** Whether it has finished a round that had its copies too. */
  boolean hasOfferedAll() {
    return recordsBeforeLastRound >= 0;
  }

  /** Whether the shard has judged them all. */
  boolean isDone() {
    return isRoundOver() && nextRound.isEmpty();
  }

  private boolean isRoundOver() {
    return inFlight == 0 && thisRound.isEmpty() && leaf >= endLeaf;
  }

  /** Sends the next call, given how many records the shard has, and reports how far it has got. */
  void send(int forRecovery, long recordsAtShard, ReportStepsRequest.Builder report) {
    if (isRoundOver()) {
      recordsBeforeLastRound = recordsBeforeRound;
    }
    if (isDone()) {
      report.setStage(Stage.DONE);
      return;
    } else if (hasOfferedAll()) {
      report.setRefusedSince(recordsBeforeLastRound);
    }
    if (isRoundOver()) {
      if (recordsAtShard == recordsBeforeRound && term.nowMs() - workedMs < ROUND_EVERY_MS) {
        return;
      }
      nextRound.sort(Comparator.comparingLong(Own::leaf));
      thisRound.addAll(nextRound);
      nextRound.clear();
      recordsBeforeRound = recordsAtShard;
    }
    workedMs = term.nowMs();
    Certificate certificate = term.certifier().newest();
    if (certificate != null && certificate.getSize() >= endLeaf && inFlight < CALLS_IN_FLIGHT) {
      sendNext(forRecovery, certificate);
    }
  }

  private void sendNext(int forRecovery, Certificate certificate) {
    var records = new ArrayList<Own>();
    var places = new ArrayList<Place>();
    while (!thisRound.isEmpty() && records.size() < REPEATS_IN_CALL) {
      records.add(thisRound.remove());
      places.addAll(archive.carriedBefore(records.getLast().leaf()));
      places.addAll(copiesBeside(records.getLast()));
    }
    for (long end = Math.min(endLeaf, leaf + RECORDS_IN_CALL);
        leaf < end && thisRound.isEmpty();
        leaf++) {
      CustodyRecord record = archive.leaf(leaf) == null ? null : archive.record(leaf);
      if (record != null && mayBeLost(record, leaf)) {
        records.add(new Own(leaf, record.getJob(), record.getEpoch()));
        if (record.getType() == RecordType.SEAL) {
          // The receiver may be lost with the shard, and the job may have gone on from there.
          copiesBeside(records.getLast()).stream()
              .filter(it -> archive.record(it).getType() == RecordType.ADMIT)
              .forEach(places::add);
        }
      }
    }
    if (records.isEmpty()) {
      return;
    }
    records.forEach(own -> places.add(placeOf(own)));
    List<Bundle> bundles = archive.prove(certificate, places);
    var advance = sink.emptyAdvance().setRecovery(forRecovery).addAllBundles(bundles);
    bundles.stream()
        .flatMap(bundle -> Stream.ofNullable(term.state().rosterOf(bundle.getCertificate())))
        .distinct()
        .forEach(advance::addOtherRosters);
    inFlight++;
    sink.ask(
        Request.newBuilder().setAdvance(advance).build(),
        reply -> onEnded(records, bundles, reply),
        () -> onEnded(records, bundles, Reply.getDefaultInstance()));
  }

  /**
   * The sink confirms a Takeover only once it is shipped, and one that it refused must stay void.
   * So must an overruled record, which could otherwise displace the branch that is running.
   */
  private boolean mayBeLost(CustodyRecord record, long itsLeaf) {
    return isOfShard.test(record.getJob())
        && record.getType() != RecordType.TAKEOVER
        && !archive.isOverruled(itsLeaf);
  }

  /** The peer's records of the same move. */
  private List<Place> copiesBeside(Own own) {
    var places = new ArrayList<Place>();
    var _ =
        term.state()
            .history()
            .episodes(
                own.job(),
                term.state().jobs().get(own.job()),
                History.beforeEpoch(own.job(), own.epoch() - 1),
                NEARBY_EPISODES,
                episode -> {
                  if (episode.getRecordsList().contains(placeOf(own))) {
                    episode.getRecordsList().stream()
                        .filter(it -> it.getCopy() != 0)
                        .forEach(places::add);
                  }
                });
    return places;
  }

  private static Place placeOf(Own own) {
    return Place.newBuilder().setIndex(own.leaf()).build();
  }

  private void onEnded(List<Own> sent, List<Bundle> bundles, Reply reply) {
    inFlight--;
    if (!reply.hasAdvance()) {
      thisRound.addAll(sent);
      return;
    }
    ListMultimap<String, Own> unjudged = LinkedListMultimap.create(Multimaps.index(sent, Own::job));
    var offered = Suppliers.memoize(() -> byJobInOrder(bundles));
    for (Advanced answer : reply.getAdvance().getJobsList()) {
      String job = answer.getJob();
      if (answer.getResult() == Advanced.Result.FORKED) {
        onRefused(unjudged.removeAll(job), offered.get().get(job), answer);
      } else if (answer.getResult() != Advanced.Result.BEHIND) {
        unjudged.removeAll(job);
      }
    }
    nextRound.addAll(unjudged.values());
  }

  private static ListMultimap<String, HashedRecord> byJobInOrder(List<Bundle> bundles) {
    return Multimaps.index(
        bundles.stream()
            .flatMap(bundle -> bundle.getRecordsList().stream())
            .map(HashedRecord::parse)
            .sorted(Comparator.comparingLong(it -> it.record().getPosition()))
            .toList(),
        it -> it.record().getJob());
  }

  /** The shard stops at a job's first refused record, so those of other branches are unjudged. */
  private void onRefused(List<Own> ofJob, List<HashedRecord> offered, Advanced answer) {
    var branch = new HashSet<>(Set.of(answer.getHash()));
    for (HashedRecord record : offered) {
      if (branch.contains(record.record().getPrevious())) {
        branch.add(record.hash());
      }
    }
    var others = new ArrayList<Own>();
    for (Own own : ofJob) {
      HashedRecord record = HashedRecord.parse(requireNonNull(archive.leaf(own.leaf())));
      if (record.record().getPosition() >= answer.getPosition()
          && !branch.contains(record.hash())) {
        others.add(own);
      }
    }
    if (others.size() < ofJob.size()) {
      thisRound.addAll(others);
    }
  }
}
