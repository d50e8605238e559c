package custody.core.sink.shipping;

import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Host;
import custody.core.Refused;
import custody.core.sink.Ledger;
import custody.core.sink.SinkRequests;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * S2: holds each of a shard's replies until the off-site log has what it tells of. {@link #ruleFor}
 * lists the exceptions, and {@link UnshippedFacts} marks or hides what their replies must not say.
 */
public final class HeldReplies {
  /** Many times the usual lag. After this, a log that is failing ends the wait. */
  private static final int PATIENCE_MS = 2000;

  /** A zone's moves share a channel with this call, and stop if it is a second late. */
  private static final int READ_JOB_PATIENCE_MS = 500;

  private enum Rule {
    /** The reply leaves at once. */
    EXEMPT,
    /** It waits for what it has read. */
    READ,
    /** It waits for the call's own entry. */
    CHANGE
  }

  private record Held(long position, long sinceMs, Rule rule, Reply reply, Answer answer) {}

  private final Ledger ledger;
  private final Shipper shipper;
  private final Host host;
  private final UnshippedFacts unshipped;
  private final Queue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::position));
  private final Allowance<String> allowance =
      new Allowance<>(32 << 20, "calls are waiting for the off-site log");

  public HeldReplies(Ledger ledger, Shipper shipper, Host host) {
    this.ledger = ledger;
    this.shipper = shipper;
    this.host = host;
    this.unshipped = new UnshippedFacts(ledger, shipper);
  }

  /** A call that is not named here waits. */
  private static Rule ruleFor(Request request) {
    return switch (request.getCallCase()) {
      // Moves and payments go on while the storage is away. Screening holds back some steps (S9).
      case RESERVE, WRITE, GET_TAKEN_RECORDS -> Rule.EXEMPT;
      case ADVANCE -> request.getAdvance().getHasTakeovers() ? Rule.CHANGE : Rule.EXEMPT;
      case GET_HEADS -> request.getGetHeads().getOnceShipped() ? Rule.READ : Rule.EXEMPT;
      // The reply gives its position, and the zone waits.
      case ADD_INSTRUCTIONS, DROP_INSTRUCTION -> Rule.EXEMPT;
      // These give only shipped payments, and a lost note only has some posted again.
      case LIST_PAYMENTS, DELIVER -> Rule.EXEMPT;
      // If a recovery loses it, the replicas only keep more payments.
      case ARCHIVE_PAYMENTS -> Rule.EXEMPT;
      // These diagnose or mend a shard that ships nothing.
      case GET_SINK, GET_SITES, EXCUSE_ZONES, REPORT_STEPS, BACK_UP -> Rule.EXEMPT;
      case LIST_HEADS ->
          SinkRequests.passesShutGate(request) || request.getListHeads().getCountOnly()
              ? Rule.EXEMPT
              : Rule.READ;
      case READ_JOB, LIST_IN_DOUBT, LIST_DELAYED, LIST_ANSWERS -> Rule.READ;
      case WRITE_OFF -> request.getWriteOff().getDryRun() ? Rule.READ : Rule.CHANGE;
      case FINALIZE -> request.getFinalize().getDryRun() ? Rule.READ : Rule.CHANGE;
      default -> Rule.CHANGE;
    };
  }

  /** The way to answer any request. */
  public Answer answer(Caller caller, Request request, Answer answer) {
    long askedAt = ledger.history().position();
    return answer.through(reply -> {
      Rule rule = ruleFor(request);
      if (rule == Rule.EXEMPT && unshipped.tellsZoneOfTakeover(caller, reply)) {
        rule = Rule.READ;
      }
      if (rule == Rule.EXEMPT || reply.hasRefusal()) {
        answer.caller().accept(unshipped.markOrHide(caller, request, reply));
      } else {
        long position =
            positionFor(
                request, reply, rule == Rule.CHANGE && ledger.history().position() > askedAt);
        hold(caller, new Held(position, host.monotonicMs(), rule, reply, answer));
      }
    });
  }

  /**
   * What is asked about jobs or sites need not wait for other jobs' payments. A call that logged
   * nothing makes no file due, since a restored copy's elections would spoil the log.
   */
  private long positionFor(Request request, Reply reply, boolean mayHaveLogged) {
    long ofSites = ledger.siteChanges().last();
    if (request.hasSetSite() && ledger.has(Feature.SITE_CHANGES)) {
      return ofSites;
    } else if (mayHaveLogged) {
      return ledger.history().position();
    } else if (request.hasGetHeads()) {
      Stream<SinkJob> jobs = reply.getGetHeads().getJobsList().stream();
      return jobs.mapToLong(unshipped::positionOf).max().orElse(0);
    } else if (request.hasReadJob()) {
      return ledger.find(request.getReadJob().getHistory().getJob()).changedAt();
    }
    return Math.max(ofSites, ledger.history().lastDecided());
  }

  private void hold(Caller caller, Held wait) {
    if (!shipper.lacks(wait.position())) {
      wait.answer().caller().accept(wait.reply());
      return;
    }
    shipper.hurryTo(wait.position());
    try {
      Answer counted =
          allowance.take(caller.site(), wait.reply().getSerializedSize(), wait.answer());
      held.add(new Held(wait.position(), wait.sinceMs(), wait.rule(), wait.reply(), counted));
    } catch (Refused tooMany) {
      giveUp(wait, tooMany.reason());
    }
  }

  public void flush() {
    while (!held.isEmpty() && !shipper.lacks(held.element().position())) {
      Held first = held.remove();
      first.answer().caller().accept(first.reply());
    }
  }

  public void tick() {
    String problem = held.isEmpty() ? "" : shipper.problem();
    List<Held> late = new ArrayList<>();
    held.removeIf(wait -> isLate(wait, !problem.isEmpty()) && late.add(wait));
    late.forEach(wait -> giveUp(wait, problem.isEmpty() ? "its storage is slow" : problem));
  }

  private boolean isLate(Held wait, boolean isFailing) {
    long waitedMs = host.monotonicMs() - wait.sinceMs();
    return wait.reply().hasReadJob()
        ? waitedMs >= READ_JOB_PATIENCE_MS
        : isFailing && waitedMs >= PATIENCE_MS;
  }

  private static void giveUp(Held wait, String why) {
    Refused refused =
        wait.rule() == Rule.CHANGE
            ? Refused.inDoubt(
                "the change is in force, but is not in the off-site log yet, so a recovery of the sink could undo it: "
                    + why)
            : Refused.unavailable(
                "the answer is not in the off-site log yet, and is given once it is: " + why);
    wait.answer().send(refused.reply());
  }
}
