package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.RETURNED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.MoveReply;
import custody.api.Request;
import custody.api.Shards;
import custody.promises.Violation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every order and every loss of the messages that decide one move, on the real code. */
class OrderingsTest {
  private enum Kind {
    ENVELOPE(packet -> packet.isEnvelope() && !packet.isReclaim()),
    RECLAIM(Packet::isReclaim),
    VERDICT(Packet::isVerdict),
    SENDERS_FENCE(packet -> packet.from().equals("z1") && packet.isAdvance()),
    RECEIVERS_FENCE(packet -> packet.from().equals("z2") && packet.isAdvance()),
    OLD_WRITE(packet ->
        packet.from().equals("z1")
            && packet.body() instanceof Request request
            && request.getWrite().getWritesCount() > 0);

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    private final Predicate<Packet> matches;

    Kind(Predicate<Packet> matches) {
      this.matches = matches;
    }
  }

  @Test
  void everyOrderingAndLossSettlesWithEachPromiseKept() {
    var outcomes = new ArrayList<MoveReply.Outcome>();
    extend(List.of(), outcomes);
    assertThat(outcomes).hasSize(1957).containsOnly(DONE, RETURNED);
  }

  private static void extend(List<Kind> order, List<MoveReply.Outcome> outcomes) {
    try {
      outcomes.add(play(order));
    } catch (Violation violation) {
      throw new AssertionError("delivering " + order, violation);
    }
    for (Kind next : Kind.values()) {
      if (!order.contains(next)) {
        extend(Stream.concat(order.stream(), Stream.of(next)).toList(), outcomes);
      }
    }
  }

  /** Lets these kinds of message through, in order. The rest are lost until the heal. */
  private static MoveReply.Outcome play(List<Kind> order) {
    var world = new World(1, 2, Shards.ONE, 50, null);
    world.start(1);
    Operator sender = world.zone("z1").operator;
    sender.create("job", "eu", 100, PayingJob.FOR_EVER).await();
    world.time.runFor(200);
    var held = new EnumMap<Kind, Network.Tap>(Kind.class);
    EnumSet.allOf(Kind.class).forEach(kind -> held.put(kind, world.network.hold(kind.matches)));
    world.time.runFor(150);
    Call move = sender.move("job", "z2");
    world.time.runFor(100);
    sender.abort("job");
    assertThat(
            world.time.runUntil(
                () -> !requireNonNull(held.get(Kind.RECLAIM)).packets().isEmpty(), 10, 5000))
        .isTrue();

    for (Kind kind : order) {
      requireNonNull(held.get(kind)).deliver();
      world.time.runFor(100);
    }

    world.settle();
    return move.outcome();
  }
}
