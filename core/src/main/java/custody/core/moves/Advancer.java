package custody.core.moves;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.Advanced;
import custody.api.Certificate;
import custody.api.Limits;
import custody.api.Request;
import custody.api.Shards;
import custody.core.log.Command;
import custody.core.peers.Outbox;
import custody.core.peers.SinkLink;
import custody.core.rows.JobRow;
import custody.core.rows.Place;
import custody.core.rows.Transfer;
import custody.core.rows.Unconfirmed;
import custody.core.term.Term;
import custody.core.zone.Archive;
import custody.core.zone.Transfers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes every record that one shard of the sink has not confirmed to it, until it has. */
public final class Advancer {
  private static final int STRANDED_SWEEP_MS = 1000;

  /**
   * A first try of this many jobs leaves out the Seals that its verdicts cite. Their sender took
   * them to the sink at the same time as to this zone, and if they are late, the retry has them.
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
    void onTaken(Advanced answer);

    /** The log says that the sink has the job as forked or stranded. */
    void onRefused(String job);
  }

  /** A job whose records all lie below this size of the tree. */
  private record Due(String job, long size, boolean isFirstTry) {
    Due(String job, long size) {
      this(job, size, false);
    }
  }

  private final Term term;
  private final Shards shards;
  private final SinkLink sink;
  private final Listener listener;
  private final Outbox<Due, Request, SinkLink.Said> outbox;
  private long sweepAtMs = Long.MIN_VALUE;

  /** R4: resumes every unconfirmed job. */
  public Advancer(Term term, Shards shards, SinkLink sink, Listener listener) {
    this.term = term;
    this.shards = shards;
    this.sink = sink;
    this.listener = listener;
    this.outbox = new Outbox<>(term.host(), sink::forAdvances, this::pack);
    sink.onLateReplies(said -> take(said, /* sawAll= */ false));
    long size = term.state().archive().tree().size();
    // Jobs that arrived together go together, so that each peer's bundle is opened about once.
    term.state().jobs().unconfirmed().entrySet().stream()
        .filter(job -> shards.indexOf(job.getKey()) == sink.shard())
        .sorted(Comparator.comparingLong(job -> newestCopy(job.getValue())))
        .forEach(job -> outbox.addAgain(new Due(job.getKey(), size)));
  }

  private static long newestCopy(JobRow row) {
    return row.getUnconfirmedList().stream()
        .mapToLong(it -> it.getPlace().getCopy())
        .max()
        .orElse(0);
  }

  /** Call it for each job that an entry gave new records. */
  public void add(String job) {
    outbox.add(new Due(job, term.state().archive().tree().size(), true));
  }

  public void tick() {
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
          .filter(transfer -> isLost(transfer) && shards.indexOf(job(transfer)) == sink.shard())
          .forEach(transfer -> outbox.addAgain(new Due(job(transfer), transfer.getLeaf() + 1)));
    }
  }

  private static String job(Transfer transfer) {
    return transfer.getSeal().getJob();
  }

  private boolean isLost(Transfer transfer) {
    return sink.writtenOff().contains(transfer.getSeal().getPeer());
  }

  private List<Transfer> lostTransfersOf(String job) {
    return sink.writtenOff().isEmpty()
        ? List.of()
        : term.state().transfers().of(job).stream().filter(this::isLost).toList();
  }

  public void flush() {
    outbox.flush();
  }

  private Outbox.@Nullable Letter<Due, Request, SinkLink.Said> pack(SequencedCollection<Due> line) {
    return pack(line, Integer.MAX_VALUE);
  }

  private Outbox.@Nullable Letter<Due, Request, SinkLink.Said> pack(
      SequencedCollection<Due> line, int mostJobs) {
    Certificate certificate = term.certifier().newest();
    if (certificate == null || line.getFirst().size() > certificate.getSize()) {
      return null;
    }
    var batch = new Batch(certificate, line.size() >= BACKLOG_JOBS);
    while (!line.isEmpty() && batch.jobs.size() < mostJobs && batch.takes(line.getFirst())) {
      batch.add(line.removeFirst());
    }
    if (batch.jobs.isEmpty()) {
      return null;
    }
    var advance =
        sink.emptyAdvance()
            .addAllBundles(term.state().archive().prove(certificate, batch.places.all));
    Request request = Request.newBuilder().setAdvance(advance).build();
    if (request.getSerializedSize() <= MAX_BYTES) {
      return new Outbox.Letter<>(request, batch.jobs, batch::onReply);
    } else if (batch.jobs.size() == 1) {
      return null;
    }
    batch.jobs.reversed().forEach(line::addFirst);
    return pack(line, batch.jobs.size() / 2);
  }

  private final class Batch {
    final Certificate certificate;
    final List<Due> jobs = new ArrayList<>();
    final Places places = new Places();

    /** The hash of each job's last record here. The sink may take only the ones before it. */
    final Set<ByteString> awaited = new HashSet<>();

    final boolean isBacklog;
    boolean lacksSeals;

    Batch(Certificate certificate, boolean isBacklog) {
      this.certificate = certificate;
      this.isBacklog = isBacklog;
    }

    /** One entry's jobs go together, since cutting a peer's bundle means hashing it again. */
    boolean takes(Due due) {
      boolean isSameEntry = !jobs.isEmpty() && jobs.getLast().size() == due.size();
      return due.size() <= certificate.getSize()
          && !places.areTooScattered()
          && places.all.size() < (isSameEntry ? 4 : 1) * Run.MAX_JOBS;
    }

    /** Records that the certificate does not cover are due again, from their own entry. */
    void add(Due due) {
      ByteString last = null;
      List<Unconfirmed> records = term.jobs().get(due.job()).getUnconfirmedList();
      if (isBacklog && due.isFirstTry() && areSealAndVerdict(records)) {
        records = records.subList(1, 2);
        lacksSeals = true;
      }
      for (Unconfirmed record : records) {
        if (!Archive.covers(certificate, record.getPlace())) {
          break;
        }
        places.add(record.getPlace());
        last = record.getHash();
      }
      for (Transfer lost : lostTransfersOf(due.job())) {
        if (last == null && lost.getLeaf() < certificate.getSize()) {
          places.add(Place.newBuilder().setIndex(lost.getLeaf()).build());
          last = lost.getSeal().getHash();
        }
      }
      if (last != null) {
        jobs.add(new Due(due.job(), due.size()));
        awaited.add(last);
      }
    }

    boolean onReply(SinkLink.Said said) {
      take(said, !lacksSeals).forEach(answer -> awaited.remove(answer.getHash()));
      return awaited.isEmpty();
    }
  }

  /** Returns the answers that say TAKEN. */
  @CanIgnoreReturnValue
  private List<Advanced> take(SinkLink.Said said, boolean sawAll) {
    var believed = AdvanceReply.newBuilder();
    var taken = new ArrayList<Advanced>();
    for (Advanced heard : said.reply().getAdvance().getJobsList()) {
      Advanced answer = said.relayed() ? asHearsay(heard) : heard;
      if (answer.getResult() == Advanced.Result.TAKEN) {
        taken.add(answer);
        believed.addJobs(answer);
        term.jobs().onTaken(answer);
        listener.onTaken(answer);
        closeIfMovedOn(answer);
      } else if (isFinal(answer) && !said.relayed() && sawAll) {
        // Only the sink itself, having seen every record, may put a job in dispute or strand it.
        believed.addJobs(answer);
      }
    }
    if (believed.getJobsCount() > 0) {
      log(believed.build());
    }
    return taken;
  }

  private static boolean areSealAndVerdict(List<Unconfirmed> records) {
    return records.size() == 2
        && records.getFirst().getPlace().getCopy() != 0
        && records.getLast().getPlace().getCopy() == 0;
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
                  listener.onRefused(answer.getJob());
                }
              }
            });
  }
}
