package custody.core.live;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import custody.api.AddInstructionsReply;
import custody.api.AddInstructionsRequest;
import custody.api.AddInstructionsRequest.Addition;
import custody.api.Added;
import custody.api.Caller;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SendToJobReply;
import custody.api.SendToJobRequest;
import custody.api.Wake;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.peers.Outbox;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.workers.Workers;
import custody.core.zone.ZoneJob;
import custody.lineage.InboxKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedCollection;
import org.jspecify.annotations.Nullable;

/** J1: encrypts instructions, takes them to the sink and wakes their jobs. It stores nothing. */
public final class SendHandler {
  private static final int CALL_BYTES = 256 << 10;

  /** Compared by identity, since two callers may send the same. */
  private final class Sending {
    final Caller caller;
    final ZoneJob job;
    final Addition addition;
    final List<String> keys;
    final Answer answer;

    /** How many have left for the sink with no word that they did nothing. */
    int copies;

    Sending(Caller caller, ZoneJob job, Addition addition, List<String> keys, Answer answer) {
      this.caller = caller;
      this.job = job;
      this.addition = addition;
      this.keys = keys;
      this.answer = answer;
    }

    /** Every answer goes through here. Only an acceptance speaks for the copies that are left. */
    void end(Reply.Builder reply) {
      sent.remove(addition.getJob(), this);
      if (copies > 0) {
        looksFor(addition.getJob()).spendToken();
      }
      if (copies == 0 || reply.getSendToJob().getAcceptedCount() > 0) {
        answer.send(reply);
      } else {
        String why = reply.hasRefusal() ? " (" + reply.getRefusal().getMessage() + ")" : "";
        answer.send(
            Refused.inDoubt(
                    "the sink may have accepted these instructions, but its answer was lost%s; send them again with the same keys, or see `custody job history`"
                        .formatted(why))
                .reply());
      }
    }

    /** Takes the sink's answer to the newest copy. */
    void onAnswered(Reply.Builder reply) {
      copies--;
      end(reply);
    }
  }

  private final Term term;
  private final SinkLinks sink;
  private final Workers workers;
  private final List<Outbox<Sending, Request, SinkLink.Said>> outboxes;
  private final List<ShardLooks> looks;

  /** By job, those that have left for the sink and have no answer yet. */
  private final SetMultimap<String, Sending> sent = HashMultimap.create();

  /** By shard, so that a dead one holds up only its own jobs. */
  private final Allowance<Integer> open = new Allowance<>(96 << 20, "instructions are being sent");

  public SendHandler(Term term, SinkLinks sink, Workers workers) {
    this.term = term;
    this.sink = sink;
    this.workers = workers;
    this.looks =
        sink.all().stream()
            .map(link -> new ShardLooks(term, link, this::hasAbandonedCall))
            .toList();
    this.outboxes =
        sink.all().stream()
            .map(link ->
                new Outbox<Sending, Request, SinkLink.Said>(term.host(), link::direct, this::pack))
            .toList();
  }

  public void onRequest(Caller caller, SendToJobRequest request, Answer answer) {
    check(request);
    ZoneJob job = term.state().jobs().findActive(request.getJob());
    if (job == null || job.standing() != Standing.HELD || !job.hasSalt()) {
      answer.send(reply(Added.getDefaultInstance()));
      return;
    }
    String lack = sink.of(job.id()).lackOfDisk();
    if (lack != null) {
      // The sink's own refusals would slow the calls of moves, which share their channel.
      throw Refused.unavailable(lack);
    }
    int shard = sink.shards().indexOf(job.id());
    Answer counted = open.take(shard, request.getSerializedSize(), answer);
    var key = new InboxKey(job.salt());
    var addition = Addition.newBuilder().setJob(job.id()).setOpening(job.hash());
    for (SendToJobRequest.Item item : request.getInstructionsList()) {
      addition.addInstructions(
          key.encrypt(
              item.getKey(),
              caller.toString(),
              item.getBody(),
              term.host().randomBytes(InboxKey.NONCE_BYTES)));
    }
    // A ciphertext begins with its nonce, which is random.
    long random = addition.getInstructions(0).getCiphertext().asReadOnlyByteBuffer().getLong();
    addition.setCallId(request.getCallId() == 0 ? random : request.getCallId());
    List<String> keys =
        request.getInstructionsList().stream().map(SendToJobRequest.Item::getKey).toList();
    outboxes.get(shard).add(new Sending(caller, job, addition.build(), keys, counted));
  }

  private static void check(SendToJobRequest request) {
    Inputs.name("the job's id", request.getJob());
    if (request.getInstructionsCount() == 0) {
      throw Refused.invalid("the call has no instruction");
    }
    Inputs.atMost(
        "the call", request.getInstructionsCount(), Limits.BATCH_INSTRUCTIONS, "instructions");
    long bytes = 0;
    for (SendToJobRequest.Item item : request.getInstructionsList()) {
      Inputs.name("an instruction's key", item.getKey());
      Inputs.atMost("an instruction", item.getBody().size(), Limits.JOB_MESSAGE_BYTES, "bytes");
      bytes += item.getBody().size();
    }
    Inputs.atMost("the call", bytes, Limits.BATCH_INSTRUCTION_BYTES, "bytes of instructions");
  }

  ShardLooks looksFor(String job) {
    return looks.get(sink.shards().indexOf(job));
  }

  private boolean hasAbandonedCall(String job) {
    return sent.get(job).stream().anyMatch(it -> it.answer.hasExpired());
  }

  /**
   * Why a change of the job may act after this look though its caller has given up, or "". An
   * earlier leader may have sent one, so a silent shard is reason enough.
   */
  String lateChange(String job, ShardLooks.Seen seen) {
    if (!seen.problem().isEmpty()) {
      return "%s has no answer from the sink, so a change of this job that timed out may still arrive there"
          .formatted(term.state().name());
    }
    return !seen.isFenced() && hasAbandonedCall(job)
        ? "an instruction whose caller has given up is on its way to the sink, and may still be accepted"
        : "";
  }

  /** Takes the sink's reminder of jobs that have not stepped since they were woken. */
  public void onStillWoken(List<String> jobs) {
    jobs.forEach(job -> workers.wake(Wake.newBuilder().setJob(job)));
  }

  /** What is sent to a silent shard would reach it at the heal, perhaps long after it expired. */
  public void flush() {
    for (SinkLink shard : sink.all()) {
      looks.get(shard.shard()).flush();
      if (shard.isReachable() && !looks.get(shard.shard()).isTokenStale()) {
        outboxes.get(shard.shard()).flush();
      }
    }
  }

  private Outbox.@Nullable Letter<Sending, Request, SinkLink.Said> pack(
      SequencedCollection<Sending> line) {
    var batch = new ArrayList<Sending>();
    var call = AddInstructionsRequest.newBuilder();
    int bytes = 0;
    while (!line.isEmpty() && bytes < CALL_BYTES && batch.size() < Limits.PAGE_ITEMS) {
      Sending next = line.removeFirst();
      // J6: it may have waited for long, and its sender may have been withdrawn meanwhile.
      Refused objection =
          next.answer.hasExpired()
              ? Refused.expired()
              : term.state().senders().objection(next.caller, next.job);
      if (objection != null) {
        next.end(objection.reply());
      } else {
        next.copies++;
        sent.put(next.addition.getJob(), next);
        batch.add(next);
        call.addAdditions(next.addition);
        bytes += next.addition.getSerializedSize();
      }
    }
    if (batch.isEmpty()) {
      return null;
    }
    ShardLooks atShard = looksFor(batch.getFirst().addition.getJob());
    long token = atShard.token();
    return new Outbox.Letter<>(
        Request.newBuilder().setAddInstructions(call.setInboxToken(token)).build(),
        batch,
        said -> {
          if (said.reply().getAddInstructions().getStaleToken()) {
            atShard.onTurnedAway(token);
            batch.forEach(it -> it.copies--);
            return false;
          }
          onReply(batch, said.reply());
          return true;
        });
  }

  private void onReply(List<Sending> batch, Reply reply) {
    if (reply.hasRefusal()) {
      batch.forEach(it -> it.onAnswered(Reply.newBuilder().setRefusal(reply.getRefusal())));
      return;
    }
    AddInstructionsReply said = reply.getAddInstructions();
    var results = new ArrayList<Added>();
    for (int i = 0; i < batch.size(); i++) {
      Added added = said.getResults(i);
      if (added.hasWoken()) {
        // S9: the step is confirmed only once it is shipped, so it need not wait for this entry.
        workers.wake(
            Wake.newBuilder().setJob(batch.get(i).addition.getJob()).setInput(added.getWoken()));
      }
      results.add(added.toBuilder().clearWoken().build());
    }
    int shard = sink.shards().indexOf(batch.getFirst().addition.getJob());
    sink.all()
        .get(shard)
        .afterShipped(
            said.getRecovery(),
            said.getPosition(),
            () -> answer(batch, results),
            () -> batch.forEach(outboxes.get(shard)::addAgain));
  }

  private static void answer(List<Sending> batch, List<Added> results) {
    for (int i = 0; i < batch.size(); i++) {
      Sending sending = batch.get(i);
      Added added = results.get(i);
      String job = sending.addition.getJob();
      sending.onAnswered(
          switch (added.getResult()) {
            case ENDED ->
                Refused.notNow(job + " has ended, so it takes no more instructions").reply();
            case NOT_LIVE ->
                Refused.notNow(
                        job
                            + " takes no instructions, since the code that took its last step is not a LiveJob")
                    .reply();
            case INBOX_FULL ->
                Refused.notNow(
                        "the inbox of %1$s is full; `custody job show %1$s` tells why it does not step"
                            .formatted(job))
                    .reply();
            case CONFLICT ->
                Refused.notNow(
                        "%s has had the key %s with another body, so nothing was added; see `custody job history`"
                            .formatted(job, sending.keys.get(added.getConflict())))
                    .reply();
            case NOT_NOW ->
                added.getAwaitsResuming()
                    ? Refused.notNow(
                            "%1$s was paused before its first step, and takes instructions only after that step: run `custody job resume %1$s`"
                                .formatted(job))
                        .reply()
                    : reply(added);
            case ACCEPTED, RESULT_UNSPECIFIED, UNRECOGNIZED -> reply(added);
          });
    }
  }

  private static Reply.Builder reply(Added added) {
    return Reply.newBuilder()
        .setSendToJob(SendToJobReply.newBuilder().addAllAccepted(added.getAcceptedList()));
  }
}
