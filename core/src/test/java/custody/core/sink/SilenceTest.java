package custody.core.sink;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.WriteOffReply;
import custody.core.ScriptedHost;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilenceTest {
  private final ScriptedHost host = new ScriptedHost();
  private final Silence silence = new Silence("sink", () -> List.of("z01", "z02"), host);

  @Test
  void aNewLeaderThatNoZoneHasFoundHasTheCallerWaitButNotForEver() {
    assertThat(ask().getWaitMs()).isEqualTo(90_000);
    assertThat(ask().getUnheard()).isTrue();

    host.nowMs += 10_000;

    assertThat(ask().getWaitMs()).isEqualTo(90_000);
    assertThat(ask().getUnheard()).isFalse();
  }

  private WriteOffReply ask() {
    var reply = WriteOffReply.newBuilder();
    silence.addWhatIsLeft("z02", 90_000, reply);
    return reply.build();
  }
}
