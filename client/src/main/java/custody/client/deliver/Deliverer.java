package custody.client.deliver;

import custody.api.DeliverRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts one shard's payments to the bank, whenever this copy has the turn. Only one thread may use
 * it.
 *
 * <p>Nothing that it holds needs to survive. The sink has its place, and a payment that is posted
 * again has the same id. Each {@link Turn} starts afresh from that place.
 */
public final class Deliverer {
  public static final int TICK_MS = 10;

  private static final Logger LOG = LoggerFactory.getLogger(Deliverer.class);
  private static final int CLAIM_EVERY_MS = 500;

  /** Long enough for another copy to claim the turn first. */
  private static final int GIVE_WAY_MS = 3 * CLAIM_EVERY_MS;

  private final Shard shard;
  private final Bank bank;
  private final LongSupplier clockMs;
  private final long copy;
  private final double memoryShare;

  /** What the bank has asked of this copy holds in its next turn too. */
  private final Pace pace = new Pace();

  private @Nullable Turn turn;
  private long claimAtMs = Long.MIN_VALUE;
  private boolean isStopping;
  private String waitsBecause = "";
  private @Nullable Refusal refusal;

  /**
   * @param copy a random number for this process
   * @param memoryBytes about how much its payments may take. It has no use for over 64 MiB
   */
  public Deliverer(Shard shard, Bank bank, LongSupplier clockMs, long copy, long memoryBytes) {
    memoryShare = Math.min(1, (double) memoryBytes / (Queues.LEDGER_BYTES + Queues.DELAYED_BYTES));
    this.shard = shard;
    this.bank = bank;
    this.clockMs = clockMs;
    this.copy = copy;
  }

  public void tick() {
    if (turn != null && turn.isOver()) {
      LOG.info("No longer delivering for {}", shard.name());
      claimAtMs = clockMs.getAsLong() + (turn.isLeaving() ? GIVE_WAY_MS : 0);
      turn = null;
    }
    if (turn != null) {
      turn.advance();
    } else if (!isStopping && refusal == null && clockMs.getAsLong() >= claimAtMs) {
      claimAtMs = Long.MAX_VALUE;
      var claim = DeliverRequest.Claim.newBuilder().setCopy(copy).setEndpoint(bank.endpoint());
      shard.call(
          Request.newBuilder().setDeliver(DeliverRequest.newBuilder().setClaim(claim)),
          this::onClaimed);
    }
  }

  private void onClaimed(Reply reply) {
    claimAtMs = clockMs.getAsLong() + CLAIM_EVERY_MS;
    if (reply.getDeliver().getTurn() != 0) {
      LOG.info("Delivering for {}, after {}", shard.name(), reply.getDeliver().getThrough());
      waitsBecause = "";
      turn = new Turn(shard, bank, pace, clockMs, memoryShare, reply.getDeliver());
      if (isStopping) {
        turn.leave();
      }
      return;
    }
    switch (reply.getRefusal().getCode()) {
      case INVALID_ARGUMENT, PERMISSION_DENIED, FAILED_PRECONDITION -> refusal = reply.getRefusal();
      default -> {
        String why =
            reply.hasRefusal() ? reply.getRefusal().getMessage() : "another copy has the turn";
        if (!why.equals(waitsBecause)) {
          LOG.info("Waiting to deliver for {}: {}", shard.name(), why);
        }
        waitsBecause = why;
      }
    }
  }

  /** Why the sink will never give this copy a turn, unless an operator changes something. */
  public @Nullable Refusal refusal() {
    return refusal;
  }

  /** Posts no more, and hands the turn back once the answers so far are logged. */
  public void stop() {
    isStopping = true;
    if (turn != null) {
      turn.leave();
    }
  }

  public boolean hasTurn() {
    return turn != null;
  }

  /** About how much memory its payments and answers take. */
  public long bytes() {
    return turn == null ? 0 : turn.bytes();
  }
}
