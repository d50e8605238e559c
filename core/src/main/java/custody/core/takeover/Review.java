package custody.core.takeover;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import custody.api.Absence;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.Envelopes;
import custody.api.GetTakenRecordsRequest;
import custody.api.Head;
import custody.api.Parcel;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Request;
import custody.api.ReviewMoves;
import custody.api.SinkJob;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.TakeoverRule;
import custody.core.log.TakenOverJobs;
import custody.core.log.TakeoverStep;
import custody.core.log.WriteTakeovers;
import custody.core.moves.Arrivals;
import custody.core.moves.Moves;
import custody.core.peers.Neighbours;
import custody.core.peers.SinkLink;
import custody.core.rows.CopyRow;
import custody.core.rows.Episode;
import custody.core.rows.JobRow;
import custody.core.rows.Place;
import custody.core.standby.ForeignCopies;
import custody.core.takeover.Verdict.NotNow;
import custody.core.term.Term;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.ChainEnd;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Does what the sink's heads of some jobs call for in this zone. It is used once. */
final class Review {
  /**
   * What all reviews of one shard's jobs share.
   *
   * @param proposed the jobs whose Takeovers are on their way to the log
   */
  record Context(
      Term term,
      SinkLink shard,
      Judge judge,
      Neighbours neighbours,
      ShardCalls calls,
      TakeoverLog log,
      Moves moves,
      Arrivals arrivals,
      Set<String> proposed) {}

  /** The jobs that this zone may take over, and has no state of. */
  final List<String> lacking = new ArrayList<>();

  /** By zone, the jobs whose moves with an absent zone wait for it. */
  final Map<String, ReviewMoves.Builder> ofOthers = new TreeMap<>();

  /** Whether it found anything to log or to send. */
  boolean hasActed;

  /** T10: why one of the jobs that a write-off would strand may yet be saved, if one may. */
  @Nullable NotNow holdsUp;

  private final Context context;
  private final ZoneState zone;
  private final TakeoverRule rule;
  private final WriteTakeovers.Builder takeovers = WriteTakeovers.newBuilder();
  private final TakenOverJobs.Builder takenOver = TakenOverJobs.newBuilder();
  private final List<Transfer> passed = new ArrayList<>();
  private final List<Place> verdicts = new ArrayList<>();
  private final Set<ByteString> toReclaim = new HashSet<>();
  private final Map<String, HashedRecord> seals = new HashMap<>();

  /** The jobs whose Seals were read, and are certified by keys that still count. */
  private final Set<String> certified = new HashSet<>();

  private final Set<String> lostZones;

  Review(Context context) {
    this.context = context;
    this.zone = context.term().state();
    this.lostZones = Set.copyOf(context.shard().declaredLost());
    this.rule =
        new TakeoverRule(context.shard()::absenceOf, context.shard().declaredLost()::contains);
  }

  /** Runs {@code done} once what it has decided is in the log. */
  void run(List<SinkJob> jobs, Runnable done) {
    List<SinkJob> heads = jobs.stream().filter(SinkJob::hasHead).toList();
    var wanted = GetTakenRecordsRequest.newBuilder();
    for (Head head : Lists.transform(heads, SinkJob::getHead)) {
      if (head.getType() == RecordType.ABORT
          || isSealFromAbsentZone(head)
          || isSealFromLostZone(head)) {
        wanted
            .addRecordsBuilder()
            .setJob(head.getJob())
            .setPosition(head.getPosition() - (head.getType() == RecordType.ABORT ? 1 : 0));
      }
    }
    if (wanted.getRecordsCount() == 0) {
      decide(heads, RecordsReply.getDefaultInstance(), done);
    } else {
      context
          .calls()
          .ask(
              Request.newBuilder().setGetTakenRecords(wanted),
              reply -> {
                // A Seal that it could not read this time may yet save its job.
                if (reply.getGetTakenRecords().getNextIndex() < wanted.getRecordsCount()) {
                  hasActed = true;
                  heads.forEach(job -> holdUp(job.getHead(), underWay()));
                }
                decide(heads, reply.getGetTakenRecords(), done);
              });
    }
  }

  private void decide(List<SinkJob> heads, RecordsReply fetched, Runnable done) {
    List<OpenBundle> bundles =
        fetched.getBundlesList().stream()
            .flatMap(it -> Stream.ofNullable(Committed.tryOpen(it)))
            .toList();
    bundles.stream()
        .flatMap(it -> it.records().stream())
        .forEach(seal -> seals.put(seal.record().getJob(), seal));
    bundles.stream()
        .filter(bundle -> !lostZones.isEmpty() && rosterOf(bundle, fetched).isPresent())
        .flatMap(it -> it.records().stream())
        .forEach(seal -> certified.add(seal.record().getJob()));
    heads.forEach(this::decide);
    bundles.forEach(bundle -> reclaim(bundle, fetched));
    bringVerdicts();
    context.moves().closeEnded(context.shard(), passed);
    hasActed |= takeovers.getJobsCount() + verdicts.size() > 0;
    if (takenOver.getJobsCount() > 0) {
      context.log().add(TakeoverStep.newBuilder().setTakenOver(takenOver), () -> {});
    } else if (takeovers.getJobsCount() == 0) {
      done.run();
      return;
    }
    takeovers.setPolicyVersion(zone.policy().getVersion());
    context
        .log()
        .add(
            TakeoverStep.newBuilder().setWrite(takeovers),
            () -> {
              takeovers
                  .getJobsList()
                  .forEach(it -> context.proposed().remove(it.getCited().getJob()));
              done.run();
            });
  }

  private void decide(SinkJob atSink) {
    Head head = atSink.getHead();
    String id = head.getJob();
    if (context.proposed().contains(id)) {
      holdUp(head, underWay());
      return;
    }
    // A pending Takeover may need a verdict that has since been lost with the sink.
    boolean isPending = zone.takeovers().isPending(id);
    ZoneJob job = zone.jobs().findActive(id);
    long lastTakeover = Succession.lastTakeoverEpoch(head.getEpoch());
    if (!isPending && job != null && hasWorkBefore(lastTakeover, job)) {
      if (job.standing() == JobRow.Standing.SEALED && !zone.restoration().isRestored()) {
        // The receiver may have admitted the job before the Takeover, and then the move counts.
        passed.addAll(job.transfers());
      } else {
        takenOver.addJobs(id).addEpochs(lastTakeover);
      }
      if (rule.permitting(zone.name(), new ChainEnd.Of(head)) != null
          || head.getType() == RecordType.SEAL) {
        holdUp(head, underWay());
      }
      return;
    }
    Absence absence = rule.permitting(zone.name(), new ChainEnd.Of(head));
    // A Takeover follows the Seal and never its Abort, which may yet be replaced (Z1).
    Head cited = head.getType() == RecordType.ABORT ? sealOf(id) : head;
    if ((absence == null || isPending) && cited != null) {
      // Z4: a receiver that was restored may have forgotten its Admit.
      addAdmitOf(cited);
    }
    if (absence != null && cited != null) {
      takeOver(cited, absence, atSink);
    } else if (isSealFromAbsentZone(head)) {
      reclaimOrBringVerdict(head);
    } else if (head.getType() == RecordType.SEAL) {
      Stream.of(head.getZone(), head.getPeer())
          .filter(end -> !end.equals(zone.name()) && context.shard().absenceOf(end) == null)
          .filter(end -> !context.shard().hasGivenUp(end))
          .forEach(end -> remind(end, head));
    }
  }

  /** Only the move's other end can take the job back, or give the verdict that frees it. */
  private void remind(String end, Head seal) {
    ofOthers.computeIfAbsent(end, _ -> ReviewMoves.newBuilder()).addJobs(seal.getJob());
    boolean isTooOld =
        !context.neighbours().get(end).isSilent()
            && !zone.peers().format(end).has(Feature.TAKEOVERS);
    if (!isTooOld && (end.equals(seal.getZone()) || certified.contains(seal.getJob()))) {
      holdUp(
          seal,
          new NotNow(
              "%s needs %s to end the move of %s".formatted(zone.name(), end, seal.getJob()),
              "If that lasts, see `custody status %s`, and mend that zone and its links"
                  .formatted(end)));
    }
  }

  private void holdUp(Head head, NotNow wait) {
    if (!lostZones.isEmpty() && Succession.involves(head, lostZones)) {
      holdsUp = NotNow.worse(holdsUp, wait);
    }
  }

  private NotNow underWay() {
    return context.judge().underWay();
  }

  private static boolean hasWorkBefore(long epoch, ZoneJob job) {
    return (job.hasHead() && job.epoch() < epoch && job.standing() != JobRow.Standing.TAKEN_OVER)
        || job.transfers().stream().anyMatch(transfer -> transfer.epoch() < epoch);
  }

  private void takeOver(Head cited, Absence absence, SinkJob atSink) {
    String id = cited.getJob();
    Verdict verdict = context.judge().judge(cited, atSink, context.proposed().size());
    if (cited.getZone().equals(zone.name()) && !(verdict instanceof NotNow)) {
      // T9: a sender that knows of an Admit brings that instead.
      addAdmitOf(cited);
      verdict = context.moves().isAdmitted(cited) ? underWay() : verdict;
    }
    switch (verdict) {
      case Verdict.Take take -> {
        holdUp(cited, underWay());
        context.proposed().add(id);
        takeovers
            .addJobsBuilder()
            .setCited(cited)
            .setAbsence(absence.getNumber())
            .setRequestedBy(
                context.term().state().format().has(Feature.NAMED_TAKEOVERS)
                    ? absence.getRequestedBy()
                    : "")
            .setReason(
                absence.getReason().isEmpty()
                    ? absence.getZone() + " is absent"
                    : absence.getReason())
            .setFootprintBytes(take.footprintBytes(context.term(), id));
      }
      case Verdict.Fetch fetch -> {
        holdUp(cited, context.judge().fetching(id));
        CopyRow foreign = fetch.foreignCopy();
        if (foreign == null) {
          lacking.add(id);
        } else {
          hasActed |= ForeignCopies.eraseIfForeign(context.term(), foreign, atSink);
        }
      }
      case NotNow wait -> holdUp(cited, wait);
      case Verdict.Never _ -> {}
    }
  }

  /** Does nothing unless the head is this zone's Seal, and the zone knows of its Admit. */
  private void addAdmitOf(Head head) {
    boolean isOwnSeal = head.getType() == RecordType.SEAL && head.getZone().equals(zone.name());
    Episode ending = isOwnSeal ? zone.ending(head.getJob(), head.getEpoch()) : null;
    if (ending != null && ending.getOutcome() == RecordType.ADMIT && ending.getRecordsCount() > 1) {
      verdicts.add(ending.getRecords(1));
      holdUp(head, underWay());
    }
  }

  private @Nullable Head sealOf(String job) {
    HashedRecord seal = seals.get(job);
    return seal == null ? null : Succession.headAfter(null, seal);
  }

  /** A receiver leaves some Aborts for the sender to bring, which an absent sender never does. */
  private void reclaimOrBringVerdict(Head head) {
    HashedRecord seal = seals.get(head.getJob());
    long leaf =
        seal == null
            ? -1
            : zone.history().verdictOn(zone.jobs().find(head.getJob()), seal, zone.archive());
    Certificate certificate = context.term().certifier().newest();
    if (leaf >= 0 && certificate != null && leaf < certificate.getSize()) {
      verdicts.add(Place.newBuilder().setIndex(leaf).build());
    } else {
      toReclaim.add(head.getHash());
    }
    if (leaf >= 0 || certified.contains(head.getJob())) {
      holdUp(head, underWay());
    }
  }

  private boolean isSealFromLostZone(Head head) {
    return head.getType() == RecordType.SEAL && lostZones.contains(head.getZone());
  }

  private boolean isSealFromAbsentZone(Head head) {
    return head.getType() == RecordType.SEAL
        && head.getPeer().equals(zone.name())
        && context.shard().absenceOf(head.getZone()) != null;
  }

  /**
   * T7: the receiver still decides, so it takes the sink's copy of a Seal as the sender's reclaim.
   * The sink has no copy from before format 7, and one under revoked keys proves nothing. Nobody
   * can save such a job, so a write-off does not wait for it.
   */
  private void reclaim(OpenBundle bundle, RecordsReply fetched) {
    int[] offsets =
        IntStream.range(0, bundle.records().size())
            .filter(i -> toReclaim.contains(bundle.records().get(i).hash()))
            .toArray();
    String sender = bundle.bundle().getCertificate().getZone();
    if (offsets.length == 0) {
      return;
    }
    var envelopes =
        Envelopes.newBuilder()
            .setSeals(bundle.select(offsets))
            .addAllParcels(Collections.nCopies(offsets.length, Parcel.getDefaultInstance()));
    rosterOf(bundle, fetched)
        .ifPresent(note -> {
          hasActed = true;
          context.arrivals().reclaimFor(sender, envelopes.setRoster(note).build());
        });
  }

  private Optional<String> rosterOf(OpenBundle bundle, RecordsReply fetched) {
    return fetched.getRostersList().stream()
        .filter(note -> zone.trust().certifiesUnder(note, bundle.bundle().getCertificate()))
        .findFirst();
  }

  /** A later round sends them again if the sink's head has not moved. */
  private void bringVerdicts() {
    Certificate certificate = context.term().certifier().newest();
    if (verdicts.isEmpty() || certificate == null) {
      return;
    }
    List<Bundle> bundles = zone.archive().prove(certificate, verdicts);
    var advance = context.shard().emptyAdvance().addAllBundles(bundles);
    bundles.stream()
        .flatMap(it -> Stream.ofNullable(zone.rosterOf(it.getCertificate())))
        .distinct()
        .forEach(advance::addOtherRosters);
    context.calls().ask(Request.newBuilder().setAdvance(advance), _ -> {});
  }
}
