package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.log.Checkpoint;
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
    Map<Long, Job> jobs = new HashMap<>();
    Map<Long, ByteString> expected = new HashMap<>();
    long next = 0;
    for (; next < OLD_STAYS; next++) {
      jobs.put(next, arrived(next));
      expected.put(next, state(random));
      store.put(Key.of(Keys.STATES, next), BytesValue.of(expected.get(next)));
    }
    for (int change = 1; change <= 3000; change++) {
      long arrival = Math.max(0, next - 1 - random.nextInt(40));
      Job job = jobs.get(arrival);
      ByteString state = state(random);
      if (job == null) {
        expected.put(next, state);
        job = arrived(next);
        jobs.put(next++, job);
        states.put(job, state);
      } else {
        assertThat(states.get(job)).isEqualTo(expected.get(arrival));
        if (random.nextBoolean()) {
          states.erase(job);
          jobs.remove(arrival);
        } else {
          expected.put(arrival, state);
          states.replace(job, Checkpoint.newBuilder().setState(state).build());
        }
      }
      if (change % changesInBatch == 0) {
        store.writeHeldBack();
      }
    }
    if (erasesAll) {
      jobs.values().forEach(job -> states.erase(job));
    }
    return store;
  }

  private static Job arrived(long arrival) {
    var job = new Job("job");
    job.hasStay = true;
    job.arrival = arrival;
    return job;
  }

  private static ByteString state(Random random) {
    var bytes = new byte[new int[] {0, 40, 40, 3000}[random.nextInt(4)]];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
