package custody.core;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Refusal;
import custody.api.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BarriersTest {
  private final ScriptedHost host = new ScriptedHost();
  private final Barriers barriers = new Barriers(host);
  private final List<Reply> replies = new ArrayList<>();

  private void read(long id) {
    barriers.read(new Answer(id, replies::add), Reply::newBuilder);
    barriers.flush();
  }

  @Test
  void aNewLeaderReadsNothingUntilItIsReleased() {
    read(1);
    assertThat(host.barriers).isEmpty();

    barriers.release();
    barriers.flush();
    host.barriers.remove().run();
    assertThat(replies).extracting(Reply::getId).containsExactly(1L);
  }

  @Test
  void aReadNeverRidesOnABarrierThatBeganBeforeIt() {
    barriers.release();
    read(1);
    read(2);
    host.barriers.remove().run();
    assertThat(replies).extracting(Reply::getId).containsExactly(1L);

    barriers.flush();
    host.barriers.remove().run();
    assertThat(replies).extracting(Reply::getId).containsExactly(1L, 2L);
  }

  @Test
  void theQueueIsBounded() {
    for (int id = 0; id <= 100_000; id++) {
      read(id);
    }
    assertThat(replies)
        .extracting(reply -> reply.getRefusal().getCode())
        .containsExactly(Refusal.Code.RESOURCE_EXHAUSTED);
  }
}
