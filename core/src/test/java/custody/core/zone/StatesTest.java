package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.log.Checkpoint;
import custody.core.rows.Stay;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StatesTest {
  private static final int OLD_STAYS = 20;

  @Test
  void theRowsDoNotDependOnWhenTheyAreWritten() {
    assertThat(play(1, false).rows())
        .isNotEmpty()
        .isEqualTo(play(37, false).rows())
        .isEqualTo(play(100_000, false).rows());
  }

  @Test
  void nothingIsLeftOnceEveryStateIsErased() {
    assertThat(play(37, true).rows()).isEmpty();
  }

  /** States come, grow, shrink and go. The first have rows of their own, as in format 2. */
  private static MemoryStore play(int changesInBatch, boolean erasesAll) {
    var random = new Random(1);
    var store = new MemoryStore();
    var states = new States(store);
    Map<Long, Stay> stays = new HashMap<>();
    Map<Long, ByteString> expected = new HashMap<>();
    long next = 0;
    for (; next < OLD_STAYS; next++) {
      stays.put(next, Stay.newBuilder().setArrival(next).build());
      expected.put(next, state(random));
      store.put(Key.of(Keys.STATES, next), BytesValue.of(expected.get(next)));
    }
    for (int change = 1; change <= 3000; change++) {
      long arrival = Math.max(0, next - 1 - random.nextInt(40));
      Stay stay = stays.get(arrival);
      ByteString state = state(random);
      if (stay == null) {
        expected.put(next, state);
        stays.put(next, states.put(Stay.newBuilder().setArrival(next++), state));
      } else {
        assertThat(states.get(stay)).isEqualTo(expected.get(arrival));
        if (random.nextBoolean()) {
          states.erase(stay);
          stays.remove(arrival);
        } else {
          expected.put(arrival, state);
          stays.put(arrival, states.replace(stay, Checkpoint.newBuilder().setState(state).build()));
        }
      }
      if (change % changesInBatch == 0) {
        store.writeHeldBack();
      }
    }
    if (erasesAll) {
      stays.values().forEach(states::erase);
    }
    return store;
  }

  private static ByteString state(Random random) {
    var bytes = new byte[new int[] {0, 40, 40, 3000}[random.nextInt(4)]];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
