package custody.core.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import custody.api.CopyCall;
import custody.api.GetHeadsRequest;
import custody.api.GetTakenRecordsRequest;
import custody.api.JobCopy;
import custody.api.JobIds;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.peers.Neighbours;
import custody.core.term.Term;
import custody.lineage.HashedRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * T13: gets the states of jobs that this zone may take over and has no copy of. It asks every zone,
 * and believes only a state whose hash the sink has too.
 */
final class Fetcher {
  private static final int JOBS_PER_CALL = 128;
  private static final int CALLS_AT_ONCE = 32;
  private static final int MAX_WANTED = 50_000;

  /** {@code unsure} gathers the zones that may have a state which did not come. */
  private record Call(String zone, List<String> jobs, Set<String> unsure, Runnable then) {}

  /** A state that a job has had. */
  private record Version(String job, long step, ByteString stateHash) {}

  private final Term term;
  private final Neighbours neighbours;
  private final Questions questions;
  private final CopyLog log;
  private final Set<String> wanted = new HashSet<>();
  private final Queue<Call> waiting = new ArrayDeque<>();
  private int open;

  Fetcher(Term term, Neighbours neighbours, Questions questions, CopyLog log) {
    this.term = term;
    this.neighbours = neighbours;
    this.questions = questions;
    this.log = log;
  }

  void fetch(List<String> jobs, Standbys.FetchListener listener) {
    var zones = new ArrayList<String>();
    var silent = new ArrayList<String>();
    for (String zone : term.state().otherZones()) {
      if (!term.state().trust().isWrittenOff(zone)
          && term.state().peers().format(zone).has(Feature.STANDBYS)) {
        (neighbours.get(zone).isSilent() ? silent : zones).add(zone);
      }
    }
    var added = new ArrayList<String>();
    for (String job : jobs) {
      if (wanted.size() < MAX_WANTED && wanted.add(job)) {
        added.add(job);
      }
    }
    for (List<String> some : Lists.partition(added, JOBS_PER_CALL)) {
      var unsure = new TreeSet<>(silent);
      var unanswered =
          new Countdown(
              zones.size(),
              () -> {
                some.forEach(wanted::remove);
                listener.onEnded(some, unsure);
              });
      zones.forEach(zone -> waiting.add(new Call(zone, some, unsure, unanswered)));
    }
  }

  void tick() {
    for (int left = Math.min(waiting.size(), CALLS_AT_ONCE - open); left > 0; left--) {
      ask(waiting.remove());
    }
  }

  private void ask(Call call) {
    List<String> jobs =
        call.jobs().stream().filter(job -> term.state().copies().find(job) == null).toList();
    if (jobs.isEmpty()) {
      call.then().run();
      return;
    }
    open++;
    questions.askPeer(
        call.zone(),
        CopyCall.newBuilder().setFetch(JobIds.newBuilder().addAllJobs(jobs)),
        answer -> {
          var offered = new LinkedHashMap<String, JobCopy>();
          answer.getFetchedList().forEach(copy -> offered.put(copy.getJob(), copy));
          offered.keySet().retainAll(jobs);
          Runnable doubt = () -> call.unsure().add(call.zone());
          if (!answer.getHasNoOther() || answer.getLeft() >= jobs.size()) {
            doubt.run();
          }
          new Check(offered, doubt, () -> goOn(call, jobs, answer.getLeft())).askLedger();
        });
  }

  private void goOn(Call call, List<String> asked, int left) {
    open--;
    if (left > 0 && left < asked.size()) {
      List<String> rest = asked.subList(asked.size() - left, asked.size());
      waiting.add(new Call(call.zone(), rest, call.unsure(), call.then()));
    } else {
      call.then().run();
    }
  }

  /** Compares one zone's states with the ledger, and else with the job's records. */
  private final class Check {
    final Map<String, JobCopy> offered;
    final Runnable onUnanswered;
    final Runnable then;
    final Map<String, SinkJob> heads = new HashMap<>();
    final Set<Version> known = new HashSet<>();

    Check(Map<String, JobCopy> offered, Runnable onUnanswered, Runnable then) {
      this.offered = offered;
      this.onUnanswered = onUnanswered;
      this.then = then;
    }

    void askLedger() {
      questions.askShards(offered.keySet(), this::ledgerQuestion, this::onLedger, this::askRecords);
    }

    private Request.Builder ledgerQuestion(List<String> jobs) {
      return Request.newBuilder()
          .setGetHeads(
              GetHeadsRequest.newBuilder()
                  .addAllJobs(jobs)
                  .putAllStateSteps(Maps.toMap(jobs, this::stepOf)));
    }

    private long stepOf(String job) {
      return offered.getOrDefault(job, JobCopy.getDefaultInstance()).getStep();
    }

    private void onLedger(Reply reply) {
      if (!reply.hasGetHeads()) {
        onUnanswered.run();
      }
      reply.getGetHeads().getJobsList().forEach(job -> heads.put(job.getJob(), job));
      reply
          .getGetHeads()
          .getStateHashesMap()
          .forEach((job, hash) -> known.add(new Version(job, stepOf(job), hash)));
    }

    private void askRecords() {
      List<String> unknown =
          offered.values().stream()
              .filter(copy -> !isKnown(copy))
              .map(JobCopy::getJob)
              .filter(heads::containsKey)
              .toList();
      questions.askShards(unknown, this::recordsQuestion, this::onRecords, this::store);
    }

    /** The Create has the first state's hash. The last Seal has that of a state salted since. */
    private Request.Builder recordsQuestion(List<String> jobs) {
      var records = GetTakenRecordsRequest.newBuilder();
      for (String job : jobs) {
        long head = requireNonNull(heads.get(job)).getHead().getPosition();
        LongStream.of(0, Math.max(0, head - 1), head)
            .distinct()
            .forEach(position -> records.addRecordsBuilder().setJob(job).setPosition(position));
      }
      return Request.newBuilder().setGetTakenRecords(records);
    }

    private void onRecords(Reply reply) {
      if (!reply.hasGetTakenRecords()) {
        onUnanswered.run();
      }
      reply.getGetTakenRecords().getBundlesList().stream()
          .flatMap(bundle -> Stream.ofNullable(Committed.tryOpen(bundle)))
          .flatMap(bundle -> bundle.records().stream())
          .map(HashedRecord::record)
          .forEach(record ->
              known.add(new Version(record.getJob(), record.getStep(), record.getStateHash())));
    }

    private boolean isKnown(JobCopy copy) {
      return known.contains(new Version(copy.getJob(), copy.getStep(), copy.getStateHash()));
    }

    /** It keeps nothing that the hash does not cover, but for a due time that the sink has lost. */
    private void store() {
      var checked = new ArrayList<CopyLog.Checked>();
      for (JobCopy copy : offered.values()) {
        SinkJob job = heads.get(copy.getJob());
        if (job != null && isKnown(copy)) {
          long dueMs =
              job.getDueMs() == 0 || copy.getStep() > job.getLastStep() ? copy.getDueMs() : 0;
          checked.add(
              new CopyLog.Checked(
                  copy.toBuilder().clearEpoch().setDueMs(dueMs).clearFootprintBytes().build(),
                  Giver.byHolder(job.getHead())));
        }
      }
      if (checked.isEmpty()) {
        then.run();
      } else {
        log.store(term.state().name(), checked, _ -> then.run());
      }
    }
  }
}
