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
  void aLongLineTakesSeveralTurnsAndKeepsItsOrder() {
    var done = new ArrayList<Integer>();
    barriers.release();
    for (int i = 0; i < 1000; i++) {
      int step = i;
      barriers.after(() -> {
        host.nowMs++;
        done.add(step);
      });
    }
    barriers.flush();
    host.barriers.remove().run();
    assertThat(done).hasSizeBetween(1, 100);

    barriers.after(() -> done.add(1000));
    for (barriers.flush(); !host.barriers.isEmpty(); barriers.flush()) {
      host.barriers.remove().run();
    }
    assertThat(done).hasSize(1001).isSorted();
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
