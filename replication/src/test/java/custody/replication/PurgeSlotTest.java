package custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.proto.Member;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PurgeSlotTest {
  private static final Duration PERIOD = Duration.ofSeconds(150);

  /** The first two replicas have been replaced. */
  private static final List<Member> VOTERS =
      IntStream.of(3, 4, 9).mapToObj(n -> Member.newBuilder().setNumber(n).build()).toList();

  @Test
  void replicasThatStartTogetherTakeEvenTurns() {
    List<Long> all =
        VOTERS.stream().flatMap(it -> slots(it.getNumber(), 0, 600).stream()).sorted().toList();

    assertThat(all).hasSize(12);
    assertThat(IntStream.range(1, 12).mapToLong(i -> all.get(i) - all.get(i - 1)))
        .containsOnly(50L);
  }

  @Test
  void aRestartedReplicaKeepsItsSlot() {
    assertThat(slots(4, 277, 900)).hasSizeGreaterThan(3).isSubsetOf(slots(4, 0, 900));
  }

  @Test
  void aClockThatIsSetBackPutsOffNoSlot() {
    var slot = new PurgeSlot("site", 3, PERIOD);
    assertThat(slot.hasCome(86_400_000, VOTERS)).isFalse();
    assertThat(slot.hasCome(0, VOTERS)).isTrue();
  }

  /** The seconds at which a replica that runs for this time purges. */
  private static List<Long> slots(int number, long fromS, long untilS) {
    var slot = new PurgeSlot("site", number, PERIOD);
    return LongStream.rangeClosed(fromS, untilS)
        .filter(second -> slot.hasCome(1000 * second, VOTERS))
        .boxed()
        .toList();
  }
}
