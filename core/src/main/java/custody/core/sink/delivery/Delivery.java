package custody.core.sink.delivery;

import com.google.protobuf.ByteString;
import custody.api.AnswerForJob;
import custody.api.DecisionsReply;
import custody.api.DeliverReply;
import custody.api.DeliverRequest;
import custody.api.DeliveryInfo;
import custody.api.EncryptedInstruction;
import custody.api.ListAnswersReply;
import custody.api.ListAnswersRequest;
import custody.api.ListDelayedReply;
import custody.api.ListDelayedRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.core.KnownSites;
import custody.core.log.SinkCall;
import custody.core.sink.Ledger;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.live.Instructions;
import custody.core.sink.restore.StepsInDoubt;
import custody.lineage.Hashes;
import custody.lineage.InboxKey;

/** Applies the logged calls of {@code custody deliver}, and those by which operators steer it. */
public final class Delivery {
  private final Ledger ledger;
  private final KnownSites trust;
  private final StepsInDoubt inDoubt;
  private final DeliveryPlace place;
  private final BankAnswers answers;

  public Delivery(Ledger ledger, KnownSites trust, StepsInDoubt inDoubt) {
    this.ledger = ledger;
    this.trust = trust;
    this.inDoubt = inDoubt;
    this.place = new DeliveryPlace(ledger);
    this.answers = ledger.inboxes().answers();
  }

  public boolean hasBegun() {
    return place.hasBegun();
  }

  void requireEndpoint(String endpoint) {
    place.requireEndpoint(endpoint);
  }

  /** The part that every replica knows. */
  DeliveryInfo.Builder describe() {
    return place.describe();
  }

  DeliverReply.Builder progress() {
    return DeliverReply.newBuilder()
        .setThrough(place.through())
        .setReleasedSteps(inDoubt.countReleased());
  }

  public Reply.Builder apply(SinkCall call) {
    Request request = call.getRequest();
    var reply = Reply.newBuilder();
    return switch (request.getCallCase()) {
      case SET_DELIVERY ->
          reply.setSetDelivery(place.set(request.getSetDelivery(), inDoubt.countReleased()));
      case DELIVER -> reply.setDeliver(deliver(call, request.getDeliver()));
      case DISMISS_ANSWERS -> reply.setDismissAnswers(dismiss(call));
      case RESOLVE_IN_DOUBT -> reply.setResolveInDoubt(resolve(call));
      default -> throw new IllegalArgumentException(request.getCallCase() + " is no delivery call");
    };
  }

  private DeliverReply.Builder deliver(SinkCall call, DeliverRequest request) {
    if (request.hasClaim()) {
      place.onClaim(request.getClaim().getEndpoint());
    } else {
      DeliverRequest.Note note = request.getNote();
      note.getAnswersList().forEach(answer -> tell(call, answer));
      note.getDeliveredInDoubtList().forEach(inDoubt::onDelivered);
      place.onNote(note, call.getCalendarMs());
    }
    return progress();
  }

  /**
   * The answer enters the inbox in the entry that moves the place past its payment. The bank gives
   * it again whenever the payment is posted again, so its id is the instruction's key.
   */
  private void tell(SinkCall call, AnswerForJob answer) {
    String id = answer.getAnswer().getId();
    var instruction =
        EncryptedInstruction.newBuilder()
            .setKeyHash(
                Hashes.sha256(ByteString.copyFromUtf8(id)).substring(0, InboxKey.KEY_HASH_BYTES))
            .setAnswer(answer.getAnswer())
            .build();
    if (answers.has(answer.getJob(), id)
        || ledger.inboxes().hasHadKey(answer.getJob(), instruction)) {
      return;
    }
    LedgerJob job = ledger.find(answer.getJob());
    String obstacle = obstacle(job, instruction);
    if (obstacle.isEmpty()) {
      new Instructions(ledger, trust).addOwn(call, job, instruction);
    }
    answers.add(
        answer.toBuilder()
            .setTimeMs(call.getCalendarMs())
            .setKeptBecause(obstacle)
            .clearDismissed()
            .build());
  }

  private String obstacle(LedgerJob job, EncryptedInstruction instruction) {
    if (job.live().getInboxInDoubt() || inDoubt.mayHaveLostShippedInputs(job)) {
      return BankAnswers.MAYBE_HEARD;
    } else if (job.isRetired() || job.isFinished()) {
      return BankAnswers.ENDED;
    } else if (job.isStranded(trust)) {
      return BankAnswers.STRANDED;
    } else if (!job.isLive()) {
      return "the job takes no instructions";
    }
    return Instructions.fits(job.live(), instruction) ? "" : "the job's inbox was full";
  }

  private DecisionsReply.Builder dismiss(SinkCall call) {
    var reply = DecisionsReply.newBuilder();
    for (var item : call.getRequest().getDismissAnswers().getAnswersList()) {
      reply.addRefusals(answers.dismiss(item.getJob(), item.getId(), call.getDecision()));
    }
    ledger.onDecided();
    return reply;
  }

  private DecisionsReply.Builder resolve(SinkCall call) {
    var request = call.getRequest().getResolveInDoubt();
    var reply = DecisionsReply.newBuilder();
    for (var step : request.getStepsList()) {
      reply.addRefusals(
          request.getRelease() && !hasBegun()
              ? "nothing delivers this shard's payments. Settle it, and pay it yourself"
              : inDoubt.resolve(step, request, call.getDecision()));
    }
    ledger.onDecided();
    return reply;
  }

  public ListDelayedReply.Builder list(ListDelayedRequest request) {
    return place.listDelayed(request);
  }

  public ListAnswersReply.Builder list(ListAnswersRequest request) {
    return answers.list(request);
  }

  /** A write-off strands its jobs without changing their rows. */
  public void onWrittenOff() {
    answers.jobsWithAnswersInInbox().stream()
        .map(ledger::find)
        .filter(job -> job.isStranded(trust))
        .forEach(answers::keepInboxOf);
  }
}
