package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Shards;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A shard may be recovered only while no zone hears it, whatever the other shards do. */
final class SilentShardTest extends Script {
  SilentShardTest() {
    super(new Shards(2));
  }

  @Test
  void aZoneSaysHowLongAgoEachShardAnswered() {
    network.cut("z1", "sink-1-of-2");
    seconds(5);

    assertThat(silenceMs().get("sink-1-of-2")).isGreaterThanOrEqualTo(4500);
    assertThat(silenceMs().get("sink-2-of-2")).isLessThan(1000);
  }

  @Test
  void aNewLeaderClaimsNoAnswerThatItHasNotHad() {
    network.cut("z1", "sink-1-of-2");
    z1.replaceLeader();
    seconds(1);

    assertThat(silenceMs()).containsOnlyKeys("sink-2-of-2");
  }

  private Map<String, Long> silenceMs() {
    return z1.operator.getZone().await().getGetZone().getShardSilenceMsMap();
  }
}
