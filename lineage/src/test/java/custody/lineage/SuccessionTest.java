package custody.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.CustodyRecord;
import custody.api.RecordType;
import java.util.LinkedHashSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SuccessionTest {
  private static final Story STORY = Story.ofNineRecords();

  /** Tries every type, writer, peer and epoch after each type of head. */
  @ParameterizedTest
  @CsvSource({
    "0, SEAL z01 1;REASSIGN z01 2;RETIRE z01 1",
    "1, ADMIT z02 2;ABORT z02 1",
    "2, SEAL z02 2;REASSIGN z02 3;RETIRE z02 2",
    "4, RETURN z02 3",
    "5, SEAL z02 3;REASSIGN z02 4;RETIRE z02 3",
    "6, SEAL z02 4;REASSIGN z02 5;RETIRE z02 4",
    "8, ''"
  })
  void onlyTheseMayFollow(int position, String expected) {
    var allowed = new LinkedHashSet<String>();
    var next =
        STORY.draft(0).setPosition(position + 1L).setPrevious(STORY.headAt(position).getHash());
    for (int type = RecordType.CREATE_VALUE; type <= RecordType.RETIRE_VALUE; type++) {
      for (int epoch = 1; epoch <= 7; epoch++) {
        for (int zones = 0; zones < 9; zones++) {
          next.setTypeValue(type).setEpoch(epoch);
          next.setZone("z0" + (1 + zones / 3)).setPeer("z0" + (1 + zones % 3));
          if (objection(position, next) == null) {
            allowed.add(next.getType() + " " + next.getZone() + " " + epoch);
          }
        }
      }
    }
    assertThat(String.join(";", allowed)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aRecordIsBoundToItsJobPlaceAndPredecessor(int at) {
    assertThat(objection(at - 1, STORY.draft(at))).isNull();
    assertThat(objection(at - 1, STORY.draft(at).setJob("other"))).contains("job other");
    assertThat(objection(at - 1, STORY.draft(at).setPosition(at + 1L))).contains("position");
    assertThat(objection(at - 1, STORY.draft(at).setPrevious(Proofs.EMPTY_ROOT))).contains("cite");
  }

  @Test
  void aHopNamesItsOtherEnd() {
    assertThat(objection(0, STORY.draft(1).setPeer("z01"))).contains("another zone");
    assertThat(objection(0, STORY.draft(1).clearPeer())).contains("another zone");
    for (int at : new int[] {2, 4, 5}) {
      assertThat(objection(at - 1, STORY.draft(at).setPeer("z03"))).contains("as its peer");
    }
  }

  @Test
  void aSealKeepsTheKindAndLabelsOfTheCreate() {
    assertThat(objection(2, STORY.draft(3).setLabels("region=us"))).contains("kind or labels");
    assertThat(objection(2, STORY.draft(3).setKind("lease"))).contains("kind or labels");
  }

  @Test
  void onlyACreateBegins() {
    assertThat(objection(-1, STORY.draft(0))).isNull();
    assertThat(objection(-1, STORY.draft(0).setType(RecordType.ADMIT))).isNotNull();
    assertThat(objection(-1, STORY.draft(0).setEpoch(2))).isNotNull();
    assertThat(objection(-1, STORY.draft(0).setPosition(1))).isNotNull();
    assertThat(objection(-1, STORY.draft(0).setPrevious(Proofs.EMPTY_ROOT))).isNotNull();
  }

  @Test
  void theEndedEpochNeverFalls() {
    assertThat(IntStream.range(0, 9).mapToObj(at -> Succession.endedEpoch(STORY.headAt(at))))
        .containsExactly(0L, 1L, 1L, 2L, 2L, 2L, 3L, 4L, 5L);
  }

  private static @Nullable String objection(int headPosition, CustodyRecord.Builder next) {
    return Succession.objection(
        headPosition < 0 ? null : STORY.headAt(headPosition), HashedRecord.of(next.build()));
  }
}
