package custody.core.sink;

import static custody.core.sink.PayingSink.effect;
import static custody.core.sink.PayingSink.step;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.Write;
import custody.core.log.Command;
import org.junit.jupiter.api.Test;

/** How much of one zone's flood is ahead of another zone's payment in the sink's log. */
final class LogWindowTest {
  private final PayingSink sink = new PayingSink();
  private int jobs;

  @Test
  void itFollowsTheRoundTripOfTheReplicas() {
    assertThat(bytesAhead(1)).isBetween(512L << 10, 640L << 10);
    assertThat(bytesAhead(30)).isBetween(1900L << 10, 2100L << 10);
    assertThat(bytesAhead(1)).isBetween(512L << 10, 640L << 10);
  }

  @Test
  void smallRequestsHaveSomeRoomBesideAFlood() {
    var window = new LogWindow();
    window.take(LogWindow.LEAST_BYTES);
    assertThat(window.hasRoom(100_000, 0)).isFalse();
    assertThat(window.hasRoom(1000, 0)).isTrue();
    window.take(256 << 10);
    assertThat(window.hasRoom(1000, 0)).isFalse();
  }

  private long bytesAhead(int roundTripMs) {
    for (int second = 0; second < 12; second++) {
      sink.pass(1000);
      sink.leader.flush();
      sink.pass(roundTripMs);
      sink.settle();
    }
    sink.log.clear();
    for (int request = 0; request < 200; request++) {
      var _ = sink.send(payroll());
    }
    var small = PayingSink.request(step("other", 1, 0));
    sink.leader.onRequest(new Caller("z02", Caller.Role.WORKER, "w"), small, _ -> {});
    sink.settle();
    return sink.log.stream()
        .flatMap(entry -> entry.getCommandsList().stream())
        .takeWhile(command -> !command.getSinkCall().getSite().equals("z02"))
        .mapToLong(Command::getSerializedSize)
        .sum();
  }

  private Write.Builder payroll() {
    return step("job-" + jobs++, 1, 0)
        .addAllEffects(nCopies(999, effect(1).setReference("wages").build()));
  }
}
