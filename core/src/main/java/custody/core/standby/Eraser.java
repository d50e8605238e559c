package custody.core.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.CopyAnswer;
import custody.api.CopyReport;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.core.KnownSites;
import custody.core.log.Command;
import custody.core.log.EraseCopies;
import custody.core.peers.Outbox;
import custody.core.peers.SinkLinks;
import custody.core.rows.CopyRow;
import custody.core.term.Term;
import custody.core.zone.ZoneState;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * T4: erases the copies that are no longer needed. No timer does that, but for {@link Loans}.
 *
 * <ol>
 *   <li>Read the copy's serial.
 *   <li>Ask the sink which zone holds the job, or has retired it.
 *   <li>Ask that zone for its report.
 *   <li>Log an erasure, which is void if the copy has another serial by then.
 * </ol>
 *
 * <p>A copy is reviewed like this when the zone keeps it, when its holder sends a reminder, and
 * when a {@link CopySweep} finds that its holder does not use it.
 */
final class Eraser {
  /** Jobs gather for this long, so that each holder gets few calls, and has had time to copy. */
  private static final int ROUND_MS = 10_000;

  /** A sweep finds any more. */
  private static final int MAX_GATHERED = 300_000;

  private static final int JOBS_PER_REVIEW = 256;
  private static final int REVIEWS_AT_ONCE = 64;

  private final Term term;
  private final SinkLinks sink;
  private final Questions questions;
  private final Reports reports;
  private final Multiset<String> underReview = HashMultiset.create();
  private SequencedSet<String> gathered = new LinkedHashSet<>();
  private SequencedSet<String> round = new LinkedHashSet<>();
  private long nextRoundMs = Long.MIN_VALUE;
  private int reviews;

  Eraser(Term term, SinkLinks sink, Questions questions, Reports reports) {
    this.term = term;
    this.sink = sink;
    this.questions = questions;
    this.reports = reports;
  }

  /** Has the job's copy reviewed in the next round, if there is one. */
  void add(String job) {
    if (gathered.size() < MAX_GATHERED) {
      gathered.add(job);
    }
  }

  /**
   * Answers a {@link CopyRollCall}. It says nothing of a copy that is under review, which may be
   * about to go on the word of the holder's earlier leader. Only a leader that is current may
   * answer.
   */
  CopyAnswer.Builder answerRollCall(String holder, List<String> jobs) {
    var answer = CopyAnswer.newBuilder();
    int count = Standbys.areIds(jobs) ? jobs.size() : 0;
    long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
    for (int i = 0; i < count && term.nowMs() < turnEndsMs; i++) {
      CopyRow copy = term.state().copies().find(jobs.get(i));
      if (copy == null || !copy.getHolder().equals(holder)) {
        answer.addMissing(i);
      } else if (!underReview.contains(copy.getJob())) {
        answer.addStored(i);
      }
    }
    return answer;
  }

  void tick() {
    if (round.isEmpty() && !gathered.isEmpty() && term.nowMs() >= nextRoundMs) {
      nextRoundMs = term.nowMs() + ROUND_MS;
      round = gathered;
      gathered = new LinkedHashSet<>();
    }
    if (!round.isEmpty() && reviews < REVIEWS_AT_ONCE) {
      var copies = new LinkedHashMap<String, CopyRow>();
      for (int i = 0; i < JOBS_PER_REVIEW && !round.isEmpty(); i++) {
        CopyRow copy = term.state().copies().find(round.removeFirst());
        if (copy != null) {
          copies.put(copy.getJob(), copy);
        }
      }
      reviews++;
      underReview.addAll(copies.keySet());
      questions.askSink(copies.keySet(), heads -> new Review(copies, heads).askHolders());
    }
  }

  /** Some copies as they were read, and what the sink said of their jobs after that. */
  private final class Review {
    final Map<String, CopyRow> copies;
    final Map<String, SinkJob> heads;
    final EraseCopies.Builder erasures = EraseCopies.newBuilder();
    final Map<String, List<String>> byZone = new TreeMap<>();
    final Iterator<String> unsorted;

    Review(Map<String, CopyRow> copies, Map<String, SinkJob> heads) {
      this.copies = copies;
      this.heads = heads;
      this.unsorted = copies.keySet().iterator();
    }

    void askHolders() {
      while (unsorted.hasNext()) {
        if (term.ruleTime().isUp()) {
          term.ruleTime().later(this::askHolders);
          return;
        }
        String job = unsorted.next();
        SinkJob atSink = heads.get(job);
        if (atSink == null || atSink.getHeadUnshipped()) {
          add(job);
        } else if (hasEndedWithItsZone(atSink)
            || term.ruleTime().spend(() -> isKeptAgainstTheStayRule(atSink))) {
          erase(job);
        } else if (atSink.hasHead()) {
          byZone
              .computeIfAbsent(Succession.holder(atSink.getHead()), _ -> new ArrayList<>())
              .add(job);
        }
      }
      var unanswered = new Countdown(byZone.size(), this::log);
      byZone.forEach((zone, jobs) -> reports.ask(zone, jobs, this::onReport, unanswered));
    }

    /** T13: however the job left, its sender keeps no state that its own rule forbids. */
    private boolean isKeptAgainstTheStayRule(SinkJob job) {
      ZoneState zone = term.state();
      CopyRow copy = requireNonNull(copies.get(job.getJob()));
      return job.hasHead()
          && copy.getHolder().equals(zone.name())
          && !Succession.holder(job.getHead()).equals(zone.name())
          && zone.routing().objectionToStay(job.getHead()) != null;
    }

    /** A zone that is written off can report nothing. */
    private boolean hasEndedWithItsZone(SinkJob job) {
      KnownSites trust = term.state().trust();
      return trust.isWrittenOff(job.getStrandedBy())
          || (!job.hasHead() && sink.of(job.getJob()).writtenOff().contains(job.getReservedBy()))
          || (isRetired(job) && trust.isWrittenOff(job.getHead().getZone()));
    }

    private void onReport(String job, CopyReport report) {
      if (report == CopyReport.NOT_NEEDED
          || (report == CopyReport.NOT_HELD && isRetired(requireNonNull(heads.get(job))))) {
        erase(job);
      } else if (report != CopyReport.IN_USE) {
        add(job);
      }
    }

    private void erase(String job) {
      erasures.addJobs(job).addSerials(requireNonNull(copies.get(job)).getSerial());
    }

    private void log() {
      if (erasures.getJobsCount() == 0) {
        end();
      } else {
        term.proposals().submitBulk(Command.newBuilder().setEraseCopies(erasures), _ -> end());
      }
    }

    private void end() {
      reviews--;
      copies.keySet().forEach(underReview::remove);
    }
  }

  private static boolean isRetired(SinkJob job) {
    return job.getHead().getType() == RecordType.RETIRE;
  }
}
