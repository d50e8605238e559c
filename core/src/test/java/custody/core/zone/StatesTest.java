package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.core.Format;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.Store;
import custody.core.log.Checkpoint;
import custody.core.rows.StoredState;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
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

  @Test
  void aStateWithNoStayOutlivesARestartAndBecomesAJobsWithoutAWrite() {
    for (int bytes : new int[] {0, 40, 3000, 70_000}) {
      var store = new MemoryStore();
      ByteString state = ByteString.copyFromUtf8("s".repeat(bytes));
      StoredState copy = new States(store, () -> Format.NEWEST).put(state);
      store.writeHeldBack();
      var states = new States(store, () -> Format.NEWEST);
      StoredState other = states.put(ByteString.copyFromUtf8("o".repeat(bytes)));
      var before = Map.copyOf(store.rows());

      ZoneJob job = arrived(7);
      States.give(job, copy);
      ZoneJob loaded = JobRows.decode(job.id, job.row());

      assertThat(store.rows()).isEqualTo(before);
      assertThat(states.get(loaded)).isEqualTo(state);
      states.erase(loaded);
      assertThat(states.get(other).toStringUtf8()).isEqualTo("o".repeat(bytes));
      states.erase(other);
      assertThat(store.rows().keySet()).containsExactly(Keys.STATE_COUNT);
    }
  }

  @Test
  void aLargeStateHasAnOrdinaryRowUntilTheZoneIsFinalizedAndItChanges() {
    var store = new MemoryStore();
    ZoneJob job = arrived(7);
    ByteString old = ByteString.copyFromUtf8("o".repeat(70_000));
    ByteString next = ByteString.copyFromUtf8("n".repeat(70_000));

    new States(store, () -> Format.V4).put(job, old);
    assertThat(store.rows().keySet()).containsExactly(Key.of(Keys.STATES, 7));

    var finalized = new States(store, () -> Format.NEWEST);
    assertThat(finalized.get(job)).isEqualTo(old);
    finalized.replace(job, Checkpoint.newBuilder().setState(next).build());
    assertThat(store.rows().keySet()).containsExactly(Key.of(Store.LARGE_VALUES, 7));
    assertThat(finalized.get(job)).isEqualTo(next);
  }

  /**
   * States come, grow, shrink and go. The first have rows of their own, as in format 2. The zone is
   * finalized half way.
   */
  private static MemoryStore play(int changesInBatch, boolean erasesAll) {
    var random = new Random(1);
    var store = new MemoryStore();
    var format = new AtomicReference<>(Format.V4);
    var states = new States(store, format::get);
    Map<Long, ZoneJob> jobs = new HashMap<>();
    Map<Long, ByteString> expected = new HashMap<>();
    long next = 0;
    for (; next < OLD_STAYS; next++) {
      jobs.put(next, arrived(next));
      expected.put(next, state(random));
      store.put(Key.of(Keys.STATES, next), BytesValue.of(expected.get(next)));
    }
    for (int change = 1; change <= 3000; change++) {
      format.set(change < 1500 ? Format.V4 : Format.NEWEST);
      long arrival = Math.max(0, next - 1 - random.nextInt(40));
      ZoneJob job = jobs.get(arrival);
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

  private static ZoneJob arrived(long arrival) {
    var job = new ZoneJob("job");
    job.hasStay = true;
    job.arrival = arrival;
    return job;
  }

  private static ByteString state(Random random) {
    var bytes = new byte[new int[] {0, 40, 40, 1000, 3000, 5000}[random.nextInt(6)]];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
