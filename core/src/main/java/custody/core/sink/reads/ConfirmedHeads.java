package custody.core.sink.reads;

import custody.api.Caller;
import custody.api.GetHeadsRequest;
import custody.api.HeadsConfirmation;
import custody.api.HeadsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Host;
import custody.core.Refused;
import custody.core.queries.Turns;
import custody.core.sink.SinkState;
import custody.core.sink.shipping.Shipper;
import custody.core.sink.shipping.WaitingLists;
import custody.lineage.HeadTree;
import custody.lineage.Succession;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;

/**
 * T11: answers a {@code GetHeads} that asks for the sink's signature. The signature leaves only
 * once the heads are in the off-site log, so a shard that is recovered from that log has them too.
 * The log must also show that no other copy of the shard has gone past them.
 */
public final class ConfirmedHeads {
  /** After this the caller gets the heads unsigned, so that exports work while the log is away. */
  private static final int PATIENCE_MS = 2000;

  /** A signed reply, and the position of the last entry that can have changed its heads. */
  private record Waiting(HeadsReply.Builder heads, long position, long untilMs, Answer answer) {}

  private final SinkState state;
  private final Turns turns;
  private final Shipper shipper;
  private final WaitingLists lists;
  private final Host host;

  /** Each still counts against its caller's allowance in {@link Turns}. */
  private final Queue<Waiting> waiting = new ArrayDeque<>();

  private Function<HeadTree, HeadsConfirmation> signer =
      _ -> HeadsConfirmation.newBuilder().setProblem("it has no key").build();

  public ConfirmedHeads(
      SinkState state, Turns turns, Shipper shipper, WaitingLists lists, Host host) {
    this.state = state;
    this.turns = turns;
    this.shipper = shipper;
    this.lists = lists;
    this.host = host;
  }

  public void signWith(Function<HeadTree, HeadsConfirmation> signer) {
    this.signer = signer;
  }

  public void onRequest(Caller caller, Request request, Answer answer) {
    GetHeadsRequest asked = request.getGetHeads();
    if (asked.toBuilder().clearJobs().clearConfirm().build().getSerializedSize() > 0) {
      throw Refused.invalid("confirm cannot be combined with the other options of GetHeads");
    }
    turns.work(
        caller,
        request,
        answer,
        to ->
            () -> {
              long position = state.ledger().history().lastDecided();
              var signed = new Waiting(read(asked), position, host.monotonicMs() + PATIENCE_MS, to);
              lists.add(0, isCurrent -> onLooked(signed, isCurrent));
              return false;
            });
  }

  private void onLooked(Waiting signed, boolean isCurrent) {
    if (isCurrent) {
      waiting.add(signed);
    } else {
      sendUnsigned(signed, "its off-site log has yet to show that no other copy has gone on");
    }
  }

  private HeadsReply.Builder read(GetHeadsRequest request) {
    HeadsReply.Builder heads = Listings.heads(state.ledger(), state.trust(), request);
    heads.setConfirmation(signer.apply(new HeadTree(heads.getJobsList())));
    if (heads.getJobsList().stream()
        .anyMatch(job -> Succession.lastTakeoverEpoch(job.getHead().getEpoch()) > 0)) {
      heads.getConfirmationBuilder().putAllStandbyNotes(state.ledger().absences().standbyNotes());
    }
    return heads;
  }

  public void flush() {
    while (!waiting.isEmpty()) {
      if (!state.ledger().outbox().hasLog()) {
        sendUnsigned(waiting.remove(), "it has no off-site log");
      } else if (shipper.hasShipped(waiting.element().position())) {
        send(waiting.remove());
      } else if (host.monotonicMs() >= waiting.element().untilMs()) {
        sendUnsigned(waiting.remove(), "its off-site log is behind");
      } else {
        return;
      }
    }
  }

  private static void sendUnsigned(Waiting signed, String problem) {
    signed.heads().getConfirmationBuilder().clearSignature().setProblem(problem);
    send(signed);
  }

  private static void send(Waiting done) {
    done.answer().send(Reply.newBuilder().setGetHeads(done.heads()));
  }
}
