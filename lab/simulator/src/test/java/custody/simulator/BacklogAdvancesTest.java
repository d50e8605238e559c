package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogAdvancesTest extends Script {
  @Test
  void theReceiverBringsTheSealsOnlyIfTheSinkLacksThem() {
    List<String> jobs = createJobs(z1, "eu", 100, 1000);
    network.cut("z1", "z2");
    seconds(5);
    List<Call> moves = jobs.stream().map(job -> z1.operator.move(job, "z2")).toList();
    seconds(1);
    Network.Tap late = network.hold(packet -> packet.isAdvance() && packet.from().equals("z1"));
    Network.Tap sent = network.record(packet -> packet.isAdvance() && packet.goes("z2", "sink"));
    network.heal("z1", "z2");

    within(2000, () -> sent.packets().size() > 1);
    jobs.forEach(this::awaitPayment);
    assertThat(z2.view().countHeld()).isEqualTo(100);
    assertThat(sent.packets())
        .map(packet -> ((Request) packet.body()).getAdvance().getBundlesCount())
        .startsWith(1, 2);
    late.deliver();
    assertThat(moves).allMatch(move -> move.outcome() == DONE);
  }
}
