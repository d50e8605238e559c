package custody.core.moves;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.Advanced;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.Shards;
import custody.api.TakenHeads;
import custody.core.Feature;
import custody.core.log.Command;
import custody.core.log.TakenLeaves;
import custody.core.log.TakenOverJobs;
import custody.core.log.TakeoverStep;
import custody.core.peers.Neighbours;
import custody.core.peers.Outbox;
import custody.core.peers.SinkLink;
import custody.core.term.JobView;
import custody.core.term.Term;
import custody.core.zone.Applied;
import custody.core.zone.Confirmations;
import custody.core.zone.Transfer;
import custody.core.zone.Transfers;
import custody.core.zone.Unconfirmed;
import custody.core.zone.ZoneArchive;
import custody.core.zone.ZoneJob;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes every record that one shard of the sink has not confirmed to it, until it has. */
public final class Advancer {
  private static final int STRANDED_SWEEP_MS = 1000;

  /**
   * An Admit waits this long for a Seal to travel with. They then share a request, an entry at the
   * sink and a certificate.
   */
  private static final int LINGER_MS = 200;

  /** Enough to linger, and then to reach the sink on a long link that loses packets. */
  private static final int NOT_DUE_FOR_MS = 2000;

  /**
   * A move with no verdict for this long is looked up at the sink. An admitted job's state is then
   * still erased within five minutes. A shorter wait would more often leave auditors no copy of the
   * Admit here.
   */
  private static final int OVERDUE_MS = 70_000;

  private static final int OVERDUE_SWEEP_MS = 5000;

  /**
   * A command of this many jobs is part of a backlog, whose advances go apart from the rest and
   * after them. Its first try leaves out the Seals that its verdicts cite. Their sender took them
   * to the sink at the same time as to this zone, and if they are late, the retry has them.
   */
  private static final int BACKLOG_JOBS = 64;

  /**
   * The sink would refuse a request that is too big, for all of its jobs. One job's records need
   * this much only if a peer has padded them, and that job then stalls alone.
   */
  private static final int MAX_BYTES = Limits.REQUEST_BYTES / 3;

  /** Who hears what the sink says. */
  public interface Listener {
    /** The sink has taken records. The log may not say so yet. */
    void onTaken(ZoneJob job, long endedEpoch, long nowMs);

    /** The sink has the job as stranded, and the log is about to say so. */
    void onStranded(ZoneJob job);

    /** The log says that the sink has the job as forked or stranded. */
    void onRefused(ZoneJob job);

    /** The sink has seen all of the job's records with their rosters, and lacks an earlier one. */
    void onBehind(ZoneJob job, boolean awaitsLostZone);
  }

  /**
   * What a job's try carries. Only a repeat has the other zones' rosters, which are seldom needed.
   */
  private enum Try {
    FIRST_OF_BACKLOG,
    FIRST,
    REPEAT
  }

  /** A job whose records all lie below this size of the tree. */
  private record Due(ZoneJob job, long size, Try attempt) {
    Due(ZoneJob job, long size) {
      this(job, size, Try.REPEAT);
    }
  }

  private final Term term;
  private final Shards shards;
  private final SinkLink sink;
  private final Neighbours neighbours;
  private final Listener listener;
  private final TakenVerdicts verdicts;
  private final Outbox<Due, Request, SinkLink.Said> outbox;
  private final Outbox<Due, Request, SinkLink.Said> backlog;

  /** The jobs with lost transfers that it is asking about. It asks again only after the answer. */
  private final Set<ZoneJob> asking = new HashSet<>();

  private final List<Due> lingering = new ArrayList<>();
  private long lingerUntilMs = Long.MAX_VALUE;
  private long sweepAtMs = Long.MIN_VALUE;
  private long overdueSweepAtMs = Long.MIN_VALUE;

  /** R4: resumes every unconfirmed job. */
  public Advancer(
      Term term, Shards shards, SinkLink sink, Neighbours neighbours, Listener listener) {
    this.term = term;
    this.shards = shards;
    this.sink = sink;
    this.neighbours = neighbours;
    this.listener = listener;
    this.verdicts = new TakenVerdicts(term, sink);
    this.outbox =
        new Outbox<>(term.host(), sink::forAdvances, line -> pack(line, Integer.MAX_VALUE));
    this.backlog =
        new Outbox<>(term.host(), sink::forAdvances, line -> pack(line, Integer.MAX_VALUE));
    sink.onLateReplies(said -> take(said, /* sawAll= */ false));
    long size = term.state().archive().tree().size();
    // Jobs that arrived together go together, so that each peer's bundle is opened about once.
    term.state().jobs().activeJobs().stream()
        .filter(job -> !job.unconfirmed().isEmpty() && shards.indexOf(job.id()) == sink.shard())
        .sorted(Comparator.comparingLong(Advancer::newestCopy))
        .forEach(job -> backlog.addAgain(new Due(job, size)));
  }

  private static long newestCopy(ZoneJob job) {
    return job.unconfirmed().stream().mapToLong(Unconfirmed::copy).max().orElse(0);
  }

  /** The first leaf of an entry's backlog, whose commands come last in it. */
  public static long firstOfBacklog(List<Applied> results) {
    for (Applied result : results) {
      if (result.leaves().length >= BACKLOG_JOBS) {
        return result.leaves()[0];
      }
    }
    return Long.MAX_VALUE;
  }

  /** Call it for each job that an entry gave new records. */
  public void add(ZoneJob job, long firstOfBacklog) {
    List<Unconfirmed> records = job.unconfirmed();
    if (!records.isEmpty()) {
      boolean isBacklog = records.getLast().index() >= firstOfBacklog;
      long size = term.state().archive().tree().size();
      if (isBacklog) {
        backlog.add(new Due(job, size, Try.FIRST_OF_BACKLOG));
      } else {
        lingering.add(new Due(job, size, Try.FIRST));
        lingerUntilMs = Math.min(lingerUntilMs, term.nowMs() + (mayLinger(job) ? LINGER_MS : 0));
      }
    }
  }

  /**
   * Nothing waits for the sink to have an Admit until its job is due. But a canary steps at once,
   * and a whole drain waits for that.
   */
  private boolean mayLinger(ZoneJob job) {
    return job.type() == RecordType.ADMIT
        && job.stoppedEpoch() == job.epoch() - 1
        && job.hasStay()
        && !term.pool().isNewestCanary(job)
        && sink.waitMs(job.stay().getDueMs()) > NOT_DUE_FOR_MS;
  }

  public void tick() {
    if (term.nowMs() >= sweepAtMs && sink.isReachable()) {
      sweepAtMs = term.nowMs() + STRANDED_SWEEP_MS;
      askAboutLostTransfers();
    }
    if (term.nowMs() >= overdueSweepAtMs && sink.isReachable()) {
      overdueSweepAtMs = term.nowMs() + OVERDUE_SWEEP_MS;
      verdicts.closeEnded(overdueTransfers());
    }
  }

  /** A restored zone gives no verdict. A wall clock that was set only makes it ask sooner. */
  private List<Transfer> overdueTransfers() {
    long wallMs = term.host().wallMs();
    return term.state()
        .transfers()
        .all()
        .filter(it ->
            Math.abs(wallMs - it.sealedMs()) >= OVERDUE_MS
                || neighbours.get(it.peer()).room().isRestored())
        .filter(it -> !sink.hasGivenUp(it.peer()) && shards.indexOf(it.job()) == sink.shard())
        .toList();
  }

  /** A written-off zone gives no verdict, so only the sink can say what became of these jobs. */
  private void askAboutLostTransfers() {
    Transfers transfers = term.state().transfers();
    if (sink.writtenOff().stream().anyMatch(zone -> transfers.countTo(zone) > 0)) {
      transfers
          .all()
          .filter(transfer -> isLost(transfer) && shards.indexOf(transfer.job()) == sink.shard())
          .forEach(this::askAbout);
    }
  }

  private void askAbout(Transfer lost) {
    ZoneJob job = term.state().jobs().find(lost.job());
    if (asking.add(job)) {
      outbox.addAgain(new Due(job, lost.leaf() + 1));
    }
  }

  private boolean isLost(Transfer transfer) {
    return sink.writtenOff().contains(transfer.peer());
  }

  private List<Transfer> lostTransfersOf(ZoneJob job) {
    return sink.writtenOff().isEmpty()
        ? List.of()
        : job.transfers().stream().filter(this::isLost).toList();
  }

  public void flush() {
    if (!sink.hasCompared()) {
      // Z2: a restored zone's new checkpoint could displace the one that gives it away.
      return;
    }
    if (!lingering.isEmpty() && term.nowMs() >= lingerUntilMs) {
      lingering.forEach(outbox::add);
      lingering.clear();
      lingerUntilMs = Long.MAX_VALUE;
    }
    outbox.flush();
    backlog.flush();
  }

  private Outbox.@Nullable Letter<Due, Request, SinkLink.Said> pack(
      SequencedCollection<Due> line, int mostJobs) {
    Certificate certificate = term.certifier().newest();
    if (certificate == null || line.getFirst().size() > certificate.getSize()) {
      return null;
    }
    var batch = new Batch(certificate);
    while (!line.isEmpty() && batch.jobs.size() < mostJobs && batch.takes(line.getFirst())) {
      batch.add(line.removeFirst());
    }
    if (batch.jobs.isEmpty()) {
      return null;
    }
    var advance =
        sink.emptyAdvance()
            .setByLeaf(sink.isReachable())
            .addAllBundles(batch.places.prove(term.state().archive(), certificate));
    if (batch.bringsRosters) {
      advance.addAllOtherRosters(peersRostersOf(advance.getBundlesList()));
    }
    Request request = Request.newBuilder().setAdvance(advance).build();
    if (request.getSerializedSize() <= MAX_BYTES) {
      return new Outbox.Letter<>(request, batch.jobs, batch::onReply);
    } else if (batch.jobs.size() == 1) {
      return null;
    }
    batch.jobs.reversed().forEach(line::addFirst);
    return pack(line, batch.jobs.size() / 2);
  }

  private List<String> peersRostersOf(List<Bundle> bundles) {
    return bundles.stream()
        .map(Bundle::getCertificate)
        .filter(certificate -> !certificate.getZone().equals(term.state().name()))
        .flatMap(certificate -> Stream.ofNullable(term.state().rosterOf(certificate)))
        .distinct()
        .toList();
  }

  private final class Batch {
    final Certificate certificate;
    final List<Due> jobs = new ArrayList<>();
    final Places places = new Places();

    boolean lacksSeals;
    boolean bringsRosters;

    Batch(Certificate certificate) {
      this.certificate = certificate;
    }

    /** One entry's jobs go together, since cutting a peer's bundle means hashing it again. */
    boolean takes(Due due) {
      boolean isSameEntry = !jobs.isEmpty() && jobs.getLast().size() == due.size();
      return due.size() <= certificate.getSize()
          && !places.areTooScattered()
          && places.count() < (isSameEntry ? 4 : 1) * Run.MAX_JOBS;
    }

    /** Records that the certificate does not cover are due again, from their own entry. */
    void add(Due due) {
      int before = places.count();
      List<Unconfirmed> records = firstBranch(due.job());
      bringsRosters |= due.attempt() == Try.REPEAT;
      if (due.attempt() == Try.FIRST_OF_BACKLOG && areSealAndVerdict(records)) {
        records = records.subList(1, 2);
        lacksSeals = true;
      }
      for (Unconfirmed record : records) {
        if (!ZoneArchive.covers(certificate, record)) {
          break;
        }
        places.add(record);
      }
      for (Transfer lost : lostTransfersOf(due.job())) {
        if (places.count() == before && lost.leaf() < certificate.getSize()) {
          places.addLeaf(lost.leaf());
        }
      }
      if (places.count() > before) {
        jobs.add(new Due(due.job(), due.size()));
      } else {
        asking.remove(due.job());
      }
    }

    /** The sink may take only some of a job's records. */
    boolean onReply(SinkLink.Said said) {
      if (bringsRosters && !lacksSeals && !said.relayed()) {
        said.reply().getAdvance().getJobsList().forEach(Advancer.this::reportIfBehind);
      }
      take(said, !lacksSeals);
      boolean done = true;
      for (Due due : jobs) {
        asking.remove(due.job());
        List<Unconfirmed> left = term.jobs().unconfirmed(due.job());
        done &= left.isEmpty() || !ZoneArchive.covers(certificate, left.getFirst());
      }
      return done;
    }
  }

  private void reportIfBehind(Advanced answer) {
    ZoneJob job = term.state().jobs().findActive(answer.getJob());
    if (job != null && answer.getResult() == Advanced.Result.BEHIND) {
      listener.onBehind(job, answer.getAwaitsLostZone());
    }
  }

  private List<Unconfirmed> firstBranch(ZoneJob job) {
    return Confirmations.firstBranch(term.jobs().unconfirmed(job), term.state().archive());
  }

  private void take(SinkLink.Said said, boolean sawAll) {
    AdvanceReply reply = said.reply().getAdvance();
    if (reply.hasHeads() && !said.relayed()) {
      takeHeads(reply.getHeads());
    }
    var believed = AdvanceReply.newBuilder();
    var takenOver = TakenOverJobs.newBuilder();
    var taken = new ArrayList<JobView.Taken>();
    var refused = new ArrayList<ZoneJob>();
    var movedOn = new ArrayList<Transfer>();
    for (Advanced heard : reply.getJobsList()) {
      ZoneJob job = term.state().jobs().findActive(heard.getJob());
      if (job == null) {
        continue;
      }
      long takeover = takeoverAfter(heard, job);
      if (takeover != 0) {
        if (!said.relayed()) {
          takenOver.addJobs(job.id()).addEpochs(takeover);
        }
        continue;
      }
      Advanced answer = ofOwnBranch(said.relayed() ? asHearsay(heard, job) : heard, job);
      if (answer.getResult() != Advanced.Result.STRANDED && !isDue(answer.getHash(), job)) {
        if (answer.getResult() == Advanced.Result.TAKEN) {
          movedOn.addAll(lostBefore(answer, job));
        }
      } else if (answer.getResult() == Advanced.Result.TAKEN) {
        // Earlier releases put a held job in dispute by the head's position, and still would.
        believed.addJobs(answer.toBuilder().clearHeadPosition());
        taken.add(
            new JobView.Taken(job, answer.getHash(), answer.getEndedEpoch(), answer.getLastStep()));
        onTaken(taken.getLast(), term.nowMs());
        movedOn.addAll(lostBefore(answer, job));
      } else if (isFinal(answer) && !said.relayed() && sawAll) {
        // Only the sink itself, having seen every record, may put a job in dispute or strand it.
        believed.addJobs(answer);
        refused.add(job);
        if (answer.getResult() == Advanced.Result.STRANDED) {
          listener.onStranded(job);
        }
      }
    }
    if (takenOver.getJobsCount() > 0) {
      term.proposals()
          .submit(
              Command.newBuilder().setTakeover(TakeoverStep.newBuilder().setTakenOver(takenOver)));
    }
    if (believed.getJobsCount() > 0) {
      log(Command.newBuilder().setConfirm(believed), taken, refused);
    }
    verdicts.closeEnded(movedOn);
  }

  /**
   * The epoch of a Takeover that explains why the sink refused the record, or 0. That is no fork.
   */
  private long takeoverAfter(Advanced answer, ZoneJob job) {
    long epoch = Succession.lastTakeoverEpoch(answer.getEndedEpoch() + 1);
    int index = Confirmations.indexOf(job.unconfirmed(), answer.getHash());
    boolean isVoid =
        isFinal(answer)
            && index >= 0
            && term.state().format().has(Feature.TAKEOVERS)
            && term.state().archive().record(job.unconfirmed().get(index).place()).getEpoch()
                < epoch;
    return isVoid ? epoch : 0;
  }

  /** Whether the log has the record as unconfirmed, and no other branch must be judged first. */
  private boolean isDue(ByteString hash, ZoneJob job) {
    int index = Confirmations.indexOf(job.unconfirmed(), hash);
    int taken = job.unconfirmed().size() - term.jobs().unconfirmed(job).size();
    return index >= 0 && index < taken + firstBranch(job).size();
  }

  /** The usual answer, which names no job and is logged as it came. */
  private void takeHeads(TakenHeads heads) {
    var logged = TakenLeaves.newBuilder();
    var taken = new ArrayList<JobView.Taken>(heads.getLeavesCount());
    long nowMs = term.nowMs();
    int count =
        Ints.min(heads.getLeavesCount(), heads.getEndedEpochsCount(), heads.getLastStepsCount());
    for (int i = 0; i < count; i++) {
      long leaf = heads.getLeaves(i);
      ZoneJob job = term.state().jobs().atLeaf(leaf);
      if (job != null) {
        Unconfirmed record = recordAt(leaf, job);
        logged
            .addLeaves(leaf)
            .addEndedEpochs(heads.getEndedEpochs(i))
            .addLastSteps(heads.getLastSteps(i));
        taken.add(
            new JobView.Taken(job, record.hash(), heads.getEndedEpochs(i), heads.getLastSteps(i)));
        onTaken(taken.getLast(), nowMs);
      }
    }
    if (!taken.isEmpty()) {
      log(Command.newBuilder().setTaken(logged), taken, List.of());
    }
  }

  private static Unconfirmed recordAt(long leaf, ZoneJob job) {
    int index = job.unconfirmed().size() - 1;
    while (!job.unconfirmed().get(index).isOwn() || job.unconfirmed().get(index).index() != leaf) {
      index--;
    }
    return job.unconfirmed().get(index);
  }

  private void onTaken(JobView.Taken taken, long nowMs) {
    term.jobs().onTaken(taken);
    listener.onTaken(taken.job(), taken.endedEpoch(), nowMs);
  }

  private static boolean areSealAndVerdict(List<Unconfirmed> records) {
    return records.size() == 2 && !records.getFirst().isOwn() && records.getLast().isOwn();
  }

  private static boolean isFinal(Advanced answer) {
    return answer.getResult() == Advanced.Result.FORKED
        || answer.getResult() == Advanced.Result.STRANDED;
  }

  /** The transfers to written-off zones whose verdicts the sink's chain has passed. */
  private List<Transfer> lostBefore(Advanced answer, ZoneJob job) {
    return lostTransfersOf(job).stream()
        .filter(lost -> answer.getHeadPosition() > lost.position() + 1)
        .toList();
  }

  /**
   * A relay may lie. It is not believed in what would dispute the job, close the zone to its later
   * epochs or make a worker skip steps. The worker learns the last step from the sink itself.
   */
  private static Advanced asHearsay(Advanced answer, ZoneJob job) {
    return answer.toBuilder()
        .clearHeadPosition()
        .clearLastStep()
        .setEndedEpoch(Math.min(answer.getEndedEpoch(), job.epoch()))
        .build();
  }

  /**
   * R6: an epoch counts as ended only by a record that this zone has and the sink has taken. A zone
   * that was restored from a backup hears of ends that it has forgotten, and may seal those again.
   */
  private Advanced ofOwnBranch(Advanced answer, ZoneJob job) {
    if (answer.getResult() == Advanced.Result.STRANDED) {
      // The job's later records may be in the sink's chain too, or of another branch.
      int index = Confirmations.indexOf(job.unconfirmed(), answer.getHash());
      boolean isOfEarlier =
          index >= 0
              && index < job.unconfirmed().size() - 1
              && answer.getPosition() <= answer.getHeadPosition();
      return isOfEarlier
          ? ofOwnBranch(answer.toBuilder().setResult(Advanced.Result.TAKEN).build(), job)
          : answer;
    }
    var own = answer.toBuilder().clearEndedEpoch().clearWriter();
    for (Unconfirmed sent : job.unconfirmed()) {
      if (sent.hash().equals(answer.getHash())) {
        own.setWriter(term.state().name());
        long ended = Succession.endedEpoch(job.type(), job.epoch());
        if (!sent.hash().equals(job.hash())) {
          CustodyRecord record = term.state().archive().record(sent.place());
          own.setWriter(record.getZone());
          ended = Succession.endedEpoch(record.getType(), record.getEpoch());
        }
        if (answer.getResult() == Advanced.Result.TAKEN) {
          own.setEndedEpoch(Math.min(ended, answer.getEndedEpoch()));
        }
      }
    }
    return own.build();
  }

  private void log(Command.Builder command, List<JobView.Taken> taken, List<ZoneJob> refused) {
    Consumer<Applied> applied =
        _ -> {
          taken.forEach(term.jobs()::onLogged);
          refused.forEach(listener::onRefused);
        };
    if (refused.isEmpty()) {
      term.proposals().submitUnhurried(command, applied);
    } else {
      term.proposals().submit(command, applied);
    }
  }
}
