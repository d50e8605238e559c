package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.core.MemoryStore;
import custody.core.rows.Episode;
import custody.core.rows.Place;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
  private static final int EPOCHS = 300;

  private final MemoryStore store = new MemoryStore();
  private final History history = new History(store);
  private final ZoneJob job = new ZoneJob("job");
  private final List<Episode> endings = new ArrayList<>();

  /** Every seventh epoch ends with an episode that is no hop. */
  HistoryTest() {
    history.add(new ZoneJob("job-2"), new Hop(3, 1, 1, 0));
    for (long epoch = 0; epoch < EPOCHS; epoch++) {
      var hop = new Hop(Hop.rank(epoch, true), 1000 * epoch, epoch + 1, epoch % 5);
      if (epoch % 7 == 0) {
        endings.add(ownRecord(hop.leaf()));
        history.putEnding(job, epoch, endings.getLast());
      } else {
        endings.add(hop.episode());
        history.add(job, hop);
      }
    }
  }

  @Test
  void everyEndingIsFoundThoughFewHaveRows() {
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      assertThat(history.ending(job, epoch)).isEqualTo(endings.get(epoch));
      assertThat(history.hop(job, Hop.rank(epoch, false))).isNull();
    }
    assertThat(history.ending(job, EPOCHS)).isNull();
    assertThat(store.rows()).hasSizeLessThan(EPOCHS / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 16, 1000})
  void pagesHaveEachEpisodeOnceFromAnyEpoch(int limit) {
    for (int first : new int[] {0, 1, 100, EPOCHS - 1}) {
      var found = new ArrayList<Episode>();
      ByteString after = History.beforeEpoch(job.id, first);
      while (after != null) {
        after = history.episodes(job.id, job.row(), after, limit, found::add);
      }
      assertThat(found).isEqualTo(endings.subList(first, EPOCHS));
    }
  }

  @Test
  void anEpochThatEndsTwiceHasTheLaterEnding() {
    assertThat(history.add(job, new Hop(Hop.rank(8, true), 900_000, 1, 0))).isFalse();
    history.putEnding(job, 8, ownRecord(900_000));
    history.putEnding(job, EPOCHS, ownRecord(900_001));
    var later = new Hop(Hop.rank(EPOCHS, true), 900_002, 1, 0);
    history.add(job, later);

    assertThat(history.ending(job, 8)).isEqualTo(ownRecord(900_000));
    assertThat(history.ending(job, EPOCHS)).isEqualTo(later.episode());
  }

  private static Episode ownRecord(long leaf) {
    return Episode.newBuilder().addRecords(Place.newBuilder().setIndex(leaf)).build();
  }
}
