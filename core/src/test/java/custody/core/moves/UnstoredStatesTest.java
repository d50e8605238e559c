package custody.core.moves;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.core.log.Checkpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UnstoredStatesTest {
  private final UnstoredStates states = new UnstoredStates(128 << 20);
  private final Random random = new Random(1);

  @Test
  void statesComeBackWholeWhileOthersReuseTheMemory() {
    var kept = new HashMap<UnstoredStates.State, Checkpoint>();
    var order = new ArrayList<UnstoredStates.State>();
    for (int i = 0; i < 500; i++) {
      Checkpoint handed = checkpoint(4096 * random.nextInt(1, 40) + random.nextInt(-1, 2));
      order.add(states.keep(handed, 0));
      kept.put(order.getLast(), handed);
      if (order.size() > 20) {
        UnstoredStates.State old = order.remove(random.nextInt(order.size()));
        assertThat(old.read()).isEqualTo(kept.remove(old));
        old.release();
      }
    }
  }

  @Test
  void itHasNoRoomUntilAStateIsReleased() {
    Checkpoint handed = checkpoint(1 << 20);
    var kept = new ArrayList<UnstoredStates.State>();
    while (states.hasRoom() && kept.size() < 1000) {
      kept.add(states.keep(handed, 0));
    }
    assertThat(kept).hasSize(128);

    kept.getFirst().release();
    assertThat(states.hasRoom()).isTrue();
  }

  private Checkpoint checkpoint(int bytes) {
    var state = new byte[bytes];
    random.nextBytes(state);
    return Checkpoint.newBuilder()
        .setState(ByteString.copyFrom(state))
        .setStep(bytes)
        .setDueMs(7)
        .build();
  }
}
