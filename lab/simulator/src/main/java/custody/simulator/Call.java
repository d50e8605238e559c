package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import custody.api.Caller;
import custody.api.Calls;
import custody.api.MoveReply;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.promises.Promise;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's request, which it sends again until it has an answer. */
final class Call {
  static final String CLIENT = "client";
  private static final int RETRY_MS = 1500;
  private static final int PATIENCE_MS = 180_000;

  private final World world;
  private final SimulatedSite<?> site;
  private final Caller caller;
  private final Request request;
  private Consumer<Reply> next = _ -> {};
  private @Nullable Reply reply;
  private boolean isGivenUp;

  Call(World world, SimulatedSite<?> site, Caller caller, Request request) {
    this.world = world;
    this.site = site;
    this.caller = caller;
    this.request = request;
    send();
  }

  private void send() {
    if (reply == null && !isGivenUp) {
      long sentMs = world.time.nowMs();
      site.call(CLIENT, caller, request, () -> hasExpired(sentMs), this::onReply);
      world.time.after(RETRY_MS, this::send);
    }
  }

  private boolean hasExpired(long sentMs) {
    return Calls.changes(request)
        && (isGivenUp || world.time.nowMs() - sentMs >= world.timeoutOfCopiesMs);
  }

  /** Its caller times out. Nobody is then owed an answer. */
  void giveUp() {
    isGivenUp = true;
    world.calls.remove(this);
  }

  private void onReply(Reply first) {
    if (reply == null && first.getRefusal().getCode() != Refusal.Code.DEADLINE_EXCEEDED) {
      reply = first;
      next.accept(first);
    }
  }

  void then(Consumer<Reply> action) {
    next = action;
  }

  /** The same request once more, as from a client that never got the answer. */
  Call again() {
    return new Call(world, site, caller, request);
  }

  Request request() {
    return request;
  }

  String siteName() {
    return site.name;
  }

  boolean isAnswered() {
    return reply != null;
  }

  /** Lets time pass until the answer comes. */
  @CanIgnoreReturnValue
  Reply await() {
    Promise.SETTLES.require(
        world.time.runUntil(this::isAnswered, 1, PATIENCE_MS), "%s got no answer", this);
    return requireNonNull(reply);
  }

  MoveReply.Outcome outcome() {
    return await().getMove().getOutcome();
  }

  @Override
  public String toString() {
    return site.name + "'s " + Trace.describe(request);
  }
}
