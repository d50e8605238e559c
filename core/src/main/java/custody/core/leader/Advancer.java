package custody.core.leader;

import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.Advanced;
import custody.api.Certificate;
import custody.api.Reply;
import custody.api.Shards;
import custody.core.log.Command;
import custody.core.rows.JobRow;
import custody.core.rows.Place;
import custody.core.rows.Transfer;
import custody.core.rows.Unconfirmed;
import custody.core.zone.Archive;
import custody.core.zone.Transfers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/** Takes every record that one shard of the sink has not confirmed to it, until it has. */
final class Advancer {
  private static final int RECORDS_PER_CALL = 512;
  private static final int JOBS_IN_FLIGHT = 40_000;
  private static final int RETRY_MS = 250;
  private static final int STRANDED_SWEEP_MS = 1000;
  private static final int PAUSE_WHEN_FULL_MS = 50;

  /** A job whose records all lie below this size of the tree. */
  private record Due(String job, long size) {}

  private final Term term;
  private final Shards shards;
  private final SinkLink sink;
  private final int turnMs;
  private final Consumer<String> onAnswered;
  private final Queue<Due> fresh = new ArrayDeque<>();
  private final SequencedSet<String> again = new LinkedHashSet<>();
  private final List<String> later = new ArrayList<>();
  private long retryAtMs;
  private long sweepAtMs = Long.MIN_VALUE;
  private long pausedUntilMs = Long.MIN_VALUE;

  /** R4: resumes every unconfirmed job. */
  Advancer(Term term, Shards shards, SinkLink sink, Consumer<String> onAnswered) {
    this.turnMs = Math.ceilDiv(Places.TURN_MS, shards.count());
    this.term = term;
    this.shards = shards;
    this.sink = sink;
    this.onAnswered = onAnswered;
    this.retryAtMs = term.nowMs();
    // Jobs that arrived together go together, so that each peer's bundle is opened about once.
    term.state().jobs().unconfirmed().entrySet().stream()
        .filter(job -> shards.indexOf(job.getKey()) == sink.shard())
        .sorted(Comparator.comparingLong(job -> newestCopy(job.getValue())))
        .forEach(job -> again.add(job.getKey()));
  }

  private static long newestCopy(JobRow row) {
    return row.getUnconfirmedList().stream()
        .mapToLong(it -> it.getPlace().getCopy())
        .max()
        .orElse(0);
  }

  void add(String job) {
    fresh.add(new Due(job, term.state().archive().tree().size()));
  }

  void tick() {
    if (term.nowMs() >= retryAtMs) {
      retryAtMs = term.nowMs() + RETRY_MS;
      again.addAll(later);
      later.clear();
    }
    if (term.nowMs() >= sweepAtMs && sink.isReachable()) {
      sweepAtMs = term.nowMs() + STRANDED_SWEEP_MS;
      askAboutLostTransfers();
    }
  }

  /** A written-off zone gives no verdict, so only the sink can say what became of these jobs. */
  private void askAboutLostTransfers() {
    Transfers transfers = term.state().transfers();
    if (sink.writtenOff().stream().anyMatch(zone -> transfers.countTo(zone) > 0)) {
      transfers
          .all()
          .filter(this::isLost)
          .map(transfer -> transfer.getSeal().getJob())
          .filter(job -> shards.indexOf(job) == sink.shard())
          .forEach(again::add);
    }
  }

  private boolean isLost(Transfer transfer) {
    return sink.writtenOff().contains(transfer.getSeal().getPeer());
  }

  private List<Transfer> lostTransfersOf(String job) {
    return sink.writtenOff().isEmpty()
        ? List.of()
        : term.state().transfers().of(job).stream().filter(this::isLost).toList();
  }

  void flush() {
    Certificate certificate = term.certifier().newest();
    long turnEndsMs = term.nowMs() + turnMs;
    while (certificate != null
        && term.nowMs() >= pausedUntilMs
        && sink.inFlight() < JOBS_IN_FLIGHT
        && term.nowMs() < turnEndsMs) {
      var batch = new Batch(certificate);
      long lastSize = 0;
      while (!fresh.isEmpty()
          && fresh.element().size() <= certificate.getSize()
          && !(fresh.element().size() == lastSize ? batch.isOverfull() : batch.isFull())) {
        lastSize = fresh.element().size();
        batch.add(fresh.remove().job());
      }
      while (!batch.isFull() && !again.isEmpty()) {
        batch.add(again.removeFirst());
      }
      if (batch.jobs.isEmpty()) {
        return;
      }
      var advance =
          sink.emptyAdvance()
              .addAllBundles(term.state().archive().prove(certificate, batch.places.all));
      if (!sink.advance(advance, batch.jobs.size(), batch)) {
        batch.onLost();
        pausedUntilMs = term.nowMs() + PAUSE_WHEN_FULL_MS;
      }
    }
  }

  private final class Batch implements SinkLink.Outcome {
    final Certificate certificate;
    final List<String> jobs = new ArrayList<>();
    final Places places = new Places();

    /** The hash of each job's last record here. The sink may take only the ones before it. */
    final Set<ByteString> awaited = new HashSet<>();

    Batch(Certificate certificate) {
      this.certificate = certificate;
    }

    boolean isFull() {
      return places.all.size() >= RECORDS_PER_CALL || places.areTooScattered();
    }

    /** One entry's jobs go together, since cutting a peer's bundle means hashing it again. */
    boolean isOverfull() {
      return places.all.size() >= 4 * RECORDS_PER_CALL || places.areTooScattered();
    }

    void add(String job) {
      ByteString last = null;
      for (Unconfirmed record : term.jobs().get(job).getUnconfirmedList()) {
        if (!Archive.covers(certificate, record.getPlace())) {
          later.add(job);
          break;
        }
        places.add(record.getPlace());
        last = record.getHash();
      }
      for (Transfer lost : lostTransfersOf(job)) {
        if (last == null && lost.getLeaf() < certificate.getSize()) {
          places.add(Place.newBuilder().setIndex(lost.getLeaf()).build());
          last = lost.getSeal().getHash();
        }
      }
      if (last != null) {
        jobs.add(job);
        awaited.add(last);
      }
    }

    @Override
    public void onLost() {
      again.addAll(jobs);
    }

    @Override
    public void onReply(Reply reply, boolean relayed) {
      var believed = AdvanceReply.newBuilder();
      for (Advanced heard : reply.getAdvance().getJobsList()) {
        Advanced answer = relayed ? asHearsay(heard) : heard;
        if (answer.getResult() == Advanced.Result.TAKEN) {
          awaited.remove(answer.getHash());
          believed.addJobs(answer);
          term.jobs().onTaken(answer);
          onAnswered.accept(answer.getJob());
          closeIfMovedOn(answer);
        } else if (isFinal(answer) && !relayed) {
          // Only the sink itself may put a job in dispute, or strand it.
          believed.addJobs(answer);
        }
      }
      if (!awaited.isEmpty()) {
        later.addAll(jobs);
      }
      if (believed.getJobsCount() > 0) {
        log(believed.build());
      }
    }
  }

  private static boolean isFinal(Advanced answer) {
    return answer.getResult() == Advanced.Result.FORKED
        || answer.getResult() == Advanced.Result.STRANDED;
  }

  /** Only this zone could follow an Abort, so a chain that has passed the verdict has an Admit. */
  private void closeIfMovedOn(Advanced answer) {
    for (Transfer lost : lostTransfersOf(answer.getJob())) {
      if (answer.getHeadPosition() > lost.getSeal().getPosition() + 1) {
        term.proposals().submit(Command.newBuilder().setCloseAsAdmitted(lost.getSeal()));
      }
    }
  }

  /**
   * A relay may lie. It is not believed in what would dispute the job, close the zone to its later
   * epochs or make a worker skip steps. The worker learns the last step from the sink itself.
   */
  private Advanced asHearsay(Advanced answer) {
    long ownEpoch = term.state().jobs().get(answer.getJob()).getHead().getEpoch();
    return answer.toBuilder()
        .clearHeadPosition()
        .clearLastStep()
        .setEndedEpoch(Math.min(answer.getEndedEpoch(), ownEpoch))
        .build();
  }

  private void log(AdvanceReply answers) {
    term.proposals()
        .submitUnhurried(
            Command.newBuilder().setConfirm(answers),
            _ -> {
              for (Advanced answer : answers.getJobsList()) {
                term.jobs().onLogged(answer);
                if (isFinal(answer)) {
                  onAnswered.accept(answer.getJob());
                }
              }
            });
  }
}
