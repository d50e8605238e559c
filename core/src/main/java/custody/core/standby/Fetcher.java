package custody.core.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import custody.api.CopyAnswer;
import custody.api.CustodyRecord;
import custody.api.GetHeadsRequest;
import custody.api.GetTakenRecordsRequest;
import custody.api.Head;
import custody.api.JobCopy;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.WantedRecord;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.peers.Neighbours;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.CopyRow;
import custody.core.rows.Episode;
import custody.core.term.Term;
import custody.core.zone.ZoneState;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.SaltTags;
import custody.lineage.StandbyNote;
import custody.lineage.Succession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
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
 * and believes only a state whose hash is at the sink, or in this zone's own Create. A first state
 * from before format 7 may be in neither, and then the job's replay checks it. If a recovery of the
 * sink has lost the hash, it believes only a standby of the job's holder.
 */
final class Fetcher {
  private static final int JOBS_PER_CALL = 128;
  private static final int CALLS_AT_ONCE = 32;
  private static final int MAX_WANTED = 50_000;

  /** The Create and the last two. */
  private static final int FIRST_RECORDS = 3;

  /** Why some jobs' states may not have come, though a zone has them. */
  record Doubts(Set<String> unsureZones, Map<String, String> uncheckedKeeperByJob) {
    Doubts(Collection<String> unsureZones) {
      this(new TreeSet<>(unsureZones), new HashMap<>());
    }
  }

  private record Call(
      String zone, List<String> jobs, boolean isOffered, Doubts doubts, Runnable then) {}

  /** Hears that every zone has been asked for the states of some jobs. */
  interface Listener {
    void onEnded(List<String> stillMissing, Doubts doubts);
  }

  private final Term term;
  private final Neighbours neighbours;
  private final SinkLinks sink;
  private final Questions questions;
  private final CopyLog log;
  private final NewestNotes notes;
  private final Set<String> wanted = new HashSet<>();
  private final Set<String> offers = new HashSet<>();
  private final Queue<Call> waiting = new ArrayDeque<>();
  private int open;

  Fetcher(Term term, Neighbours neighbours, SinkLinks sink, Questions questions, CopyLog log) {
    this.term = term;
    this.neighbours = neighbours;
    this.sink = sink;
    this.questions = questions;
    this.log = log;
    this.notes = new NewestNotes(term);
  }

  /** The listener hears nothing of a job that is being fetched already, or must wait. */
  void fetch(List<String> jobs, Listener listener) {
    var zones = new ArrayList<String>();
    var silent = new ArrayList<String>();
    sink.all().stream().flatMap(SinkLink::zonesUnknownHere).forEach(silent::add);
    for (String zone : term.state().otherZones()) {
      if (term.state().trust().isWrittenOff(zone)) {
        continue;
      }
      // What a silent zone last said of its format may be out of date, or it has said nothing.
      if (neighbours.get(zone).isSilent()) {
        silent.add(zone);
      } else if (term.state().peers().format(zone).has(Feature.STANDBYS)) {
        zones.add(zone);
      }
    }
    for (List<String> some : Lists.partition(claim(jobs, wanted), JOBS_PER_CALL)) {
      var doubts = new Doubts(silent);
      var unanswered =
          new Countdown(
              zones.size(),
              () -> {
                some.forEach(wanted::remove);
                listener.onEnded(lacking(some, /* isOffered= */ false), doubts);
              });
      zones.forEach(zone -> waiting.add(new Call(zone, some, false, doubts, unanswered)));
    }
  }

  /** Fetches lent states from their sender, which repeats its offer until it erases them. */
  void takeOffer(String sender, List<String> jobs) {
    for (List<String> some : Lists.partition(claim(jobs, offers), JOBS_PER_CALL)) {
      Runnable release = () -> some.forEach(offers::remove);
      waiting.add(new Call(sender, some, true, new Doubts(List.of()), release));
    }
  }

  /** Adds the jobs that are new and fit, and returns those. */
  private static List<String> claim(List<String> jobs, Set<String> underWay) {
    var added = new ArrayList<String>();
    for (String job : jobs) {
      if (underWay.size() < MAX_WANTED && underWay.add(job)) {
        added.add(job);
      }
    }
    return added;
  }

  void tick() {
    for (int left = Math.min(waiting.size(), CALLS_AT_ONCE - open); left > 0; left--) {
      ask(waiting.remove());
    }
  }

  /** A state that this zone has itself lent serves a takeover now, but will soon be erased. */
  private List<String> lacking(Collection<String> jobs, boolean isOffered) {
    return jobs.stream()
        .filter(job -> {
          CopyRow copy = term.state().copies().find(job);
          return copy == null || (isOffered && !copy.getLentTo().isEmpty());
        })
        .toList();
  }

  private void ask(Call call) {
    List<String> jobs = lacking(call.jobs(), call.isOffered());
    if (jobs.isEmpty()) {
      call.then().run();
      return;
    }
    open++;
    questions.askForStates(
        call.zone(),
        jobs,
        answer -> {
          if (!answer.getHasNoOther() || answer.getLeft() >= jobs.size()) {
            call.doubts().unsureZones().add(call.zone());
          }
          check(call, jobs, answer, call.doubts(), () -> goOn(call, jobs, answer.getLeft()));
        },
        late -> check(call, jobs, late, new Doubts(List.of()), () -> {}));
  }

  private void check(
      Call call, List<String> asked, CopyAnswer answer, Doubts doubts, Runnable then) {
    var offered = new LinkedHashMap<String, JobCopy>();
    answer.getFetchedList().forEach(copy -> offered.put(copy.getJob(), copy));
    offered.keySet().retainAll(asked);
    Set<String> holders = namingAsStandby(call.zone(), answer.getStandbyNotesList());
    new Check(call, holders, offered, doubts, then).askLedger();
  }

  /** The zones whose root keys have signed one of the notes, if it names this standby. */
  private Set<String> namingAsStandby(String standby, List<String> notes) {
    var holders = new HashSet<String>();
    for (String text : Iterables.limit(notes, JOBS_PER_CALL)) {
      try {
        String holder = StandbyNote.unchecked(text).zone();
        if (term.state().trust().openStandbyNote(holder, text).standbys().contains(standby)) {
          holders.add(holder);
        }
      } catch (LineageException | Refused _) {
        break;
      }
    }
    return holders;
  }

  private void goOn(Call call, List<String> asked, int left) {
    open--;
    if (left > 0 && left < asked.size()) {
      List<String> rest = asked.subList(asked.size() - left, asked.size());
      waiting.add(new Call(call.zone(), rest, call.isOffered(), call.doubts(), call.then()));
    } else {
      call.then().run();
    }
  }

  /** Compares one zone's states with the ledger, and else with the job's records. */
  private final class Check {
    final String giver;
    final boolean isLent;

    /** The zones that have named the giver as a standby. */
    final Set<String> trustingHolders;

    /** The jobs that the giver has held, by the records that were read. */
    final Set<String> heldByGiver = new HashSet<>();

    final Map<String, JobCopy> offered;
    final Doubts doubts;
    final Runnable then;
    final Map<String, SinkJob> heads = new HashMap<>();
    final Map<String, Long> recordsRead = new HashMap<>();

    /** By job, the hashes that the sink has for the step of its offered state. */
    final SetMultimap<String, ByteString> hashes = HashMultimap.create();

    /** The jobs of which the sink has shown the ledger's line for that step, with a hash or not. */
    final Set<String> withLine = new HashSet<>();

    Check(
        Call call,
        Set<String> trustingHolders,
        Map<String, JobCopy> offered,
        Doubts doubts,
        Runnable then) {
      this.giver = call.zone();
      this.isLent = call.isOffered();
      this.trustingHolders = trustingHolders;
      this.offered = offered;
      this.doubts = doubts;
      this.then = then;
    }

    private void onUnanswered() {
      doubts.unsureZones().add(giver);
    }

    void askLedger() {
      questions.askShards(
          offered.keySet(), this::ledgerQuestion, (_, reply) -> onLedger(reply), this::askRecords);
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
        onUnanswered();
      }
      reply.getGetHeads().getJobsList().forEach(job -> heads.put(job.getJob(), job));
      withLine.addAll(reply.getGetHeads().getStateHashesMap().keySet());
      reply.getGetHeads().getStateHashesMap().forEach((job, hash) -> note(job, stepOf(job), hash));
    }

    private void note(String job, long step, ByteString stateHash) {
      if (step == stepOf(job) && !stateHash.isEmpty()) {
        hashes.put(job, stateHash);
      }
    }

    private void askRecords() {
      List<String> unknown = offered.keySet().stream().filter(this::needsRecords).toList();
      if (unknown.isEmpty()) {
        store();
      } else {
        questions.askShards(unknown, this::recordsQuestion, this::onRecords, this::askRecords);
      }
    }

    /**
     * The Create has the first state's hash, and the last Seal that of a state salted since. Older
     * Seals are read only while the sink has no hash for the step, as if it keeps no Create.
     */
    private boolean needsRecords(String job) {
      long count = recordsRead.getOrDefault(job, 0L);
      return heads.containsKey(job)
          && !isKnown(requireNonNull(offered.get(job)))
          && count <= headPosition(job)
          && (count < FIRST_RECORDS || !hashes.containsKey(job));
    }

    private long headPosition(String job) {
      return requireNonNull(heads.get(job)).getHead().getPosition();
    }

    /** It goes back from the head, twice as far each time, after reading the Create. */
    private Request.Builder recordsQuestion(List<String> jobs) {
      var records = GetTakenRecordsRequest.newBuilder();
      for (String job : jobs) {
        long count = recordsRead.getOrDefault(job, 0L);
        long head = headPosition(job);
        LongStream.rangeClosed(count, head)
            .limit(Math.clamp(count, FIRST_RECORDS, Limits.PAGE_ITEMS / jobs.size()))
            .map(nth -> nth == 0 ? 0 : head + 1 - nth)
            .forEach(position -> records.addRecordsBuilder().setJob(job).setPosition(position));
      }
      return Request.newBuilder().setGetTakenRecords(records);
    }

    private void onRecords(Request.Builder question, Reply reply) {
      List<WantedRecord> wanted = question.getGetTakenRecords().getRecordsList();
      if (!reply.hasGetTakenRecords()) {
        onUnanswered();
        wanted.forEach(it -> heads.remove(it.getJob()));
        return;
      }
      wanted.stream()
          .limit(Math.max(1, reply.getGetTakenRecords().getNextIndex()))
          .forEach(it -> recordsRead.merge(it.getJob(), 1L, Long::sum));
      reply.getGetTakenRecords().getBundlesList().stream()
          .flatMap(bundle -> Stream.ofNullable(Committed.tryOpen(bundle)))
          .flatMap(bundle -> bundle.records().stream())
          .map(HashedRecord::record)
          .forEach(this::onRecord);
    }

    private void onRecord(CustodyRecord record) {
      note(record.getJob(), record.getStep(), record.getStateHash());
      String holder = Succession.isVerdict(record.getType()) ? record.getPeer() : record.getZone();
      if (holder.equals(giver)) {
        heldByGiver.add(record.getJob());
      }
    }

    private boolean isKnown(JobCopy copy) {
      return hashes.containsEntry(copy.getJob(), copy.getStateHash());
    }

    /** The sink keeps no Create from before format 7, but the zone that wrote it does. */
    private boolean isFirstState(JobCopy copy, SinkJob job) {
      if (copy.getStep() > 0 || hashes.containsKey(job.getJob())) {
        return false;
      }
      ZoneState zone = term.state();
      Episode creation =
          job.getReservedBy().equals(zone.name()) ? zone.ending(job.getJob(), 0) : null;
      if (creation == null || zone.archive().isOverruled(creation.getRecords(0).getIndex())) {
        return mayLeaveCheckToReplay(job);
      }
      return zone.archive()
          .record(creation.getRecords(0))
          .getStateHash()
          .equals(copy.getStateHash());
    }

    /**
     * R13: once a job has paid, a false state fails its replay and pays nothing. That would still
     * stop the job, so the state must come from a zone that has been trusted with it.
     */
    private boolean mayLeaveCheckToReplay(SinkJob job) {
      return job.getLastSequence() > 0
          && job.getSaltTag() == 0
          && (trustingHolders.contains(Succession.holder(job.getHead()))
              || job.getReservedBy().equals(giver)
              || heldByGiver.contains(job.getJob()));
    }

    /** The shard leaves such a line out, and reads the archive for the next time. */
    private boolean isArchived(JobCopy copy, SinkJob job) {
      return copy.getStep() > 0
          && copy.getStep() <= job.getLastStep()
          && !withLine.contains(job.getJob());
    }

    /**
     * Whether the sink will never have a hash that could check it. S8: a recovery leaves a line
     * with no hash, or no line.
     */
    private boolean isInDoubt(JobCopy copy, SinkJob job) {
      boolean isUnhashed =
          withLine.contains(job.getJob())
              || (copy.getStep() > job.getLastStep() && sink.of(job.getJob()).recoveries() > 0);
      return isUnhashed
          && !hashes.containsKey(job.getJob())
          && !SaltTags.isOfAnotherJob(copy.getSalt(), job);
    }

    /** A sender lends a state only after the Admit, which the sink may lack. */
    private Head byHolder(Head head) {
      return isLent
              && head.getType() == RecordType.SEAL
              && head.getZone().equals(giver)
              && term.state().trust().isStandby(head.getPeer(), term.state().name())
          ? head.toBuilder().setZone(head.getPeer()).build()
          : Giver.byHolder(head);
    }

    /**
     * No replay may ever check such a state, so its giver chooses what the job pays. A standby may
     * do that anyway, by taking the job over.
     */
    private boolean isStandbyOfHolder(SinkJob job) {
      return notes.isStandby(giver, Succession.holder(job.getHead()), sink.of(job.getJob()));
    }

    /** It keeps nothing that the hash does not cover, but for a due time that the sink has lost. */
    private void store() {
      var checked = new ArrayList<CopyLog.Checked>();
      for (JobCopy copy : offered.values()) {
        SinkJob job = heads.get(copy.getJob());
        if (job == null) {
          continue;
        }
        boolean isInDoubt = isInDoubt(copy, job);
        if (isKnown(copy) || isFirstState(copy, job) || (isInDoubt && isStandbyOfHolder(job))) {
          long dueMs =
              job.getDueMs() == 0 || copy.getStep() > job.getLastStep() ? copy.getDueMs() : 0;
          checked.add(
              new CopyLog.Checked(
                  copy.toBuilder().clearEpoch().setDueMs(dueMs).clearFootprintBytes().build(),
                  byHolder(job.getHead())));
        } else if (isArchived(copy, job)) {
          doubts.unsureZones().add(sink.shards().siteOf(job.getJob()));
        } else if (isInDoubt) {
          doubts.uncheckedKeeperByJob().put(job.getJob(), giver);
        }
      }
      if (checked.isEmpty()) {
        then.run();
      } else {
        log.store(
            term.state().name(),
            checked,
            stored -> {
              // This zone may be short of disk. The giver still has those states.
              if (stored.size() < checked.size()) {
                onUnanswered();
              }
              then.run();
            });
      }
    }
  }
}
