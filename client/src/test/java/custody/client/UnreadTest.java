package custody.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.MoveRequest;
import custody.api.Request;
import custody.api.Requests;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class UnreadTest {
  private static final int ROUND_TRIP_MS = 300;
  private static final String FLOODED = "z02";
  private static final String HEALTHY = "z03";

  private final Unread unread = new Unread();

  @Test
  void neitherABurstNorAPauseAloneIsTooMuch() {
    send(FLOODED, 1024, 0);
    assertThat(isTooMuch(FLOODED, 10_000)).isFalse();
    sendMarks(3, 0);
    assertThat(isTooMuch(FLOODED, 500)).isFalse();
    assertThat(isTooMuch(FLOODED, 501)).isTrue();
  }

  @Test
  void forAWhileAfterARefusalALittleOverTheRoundTripIsTooMuch() {
    sendMarks(1, 0);
    readMarks(1, ROUND_TRIP_MS);
    sendMarks(1, 1000);
    assertThat(isTooMuch(FLOODED, 1400)).isFalse();

    unread.onOverload(FLOODED, MILLISECONDS.toNanos(1000));

    assertThat(isTooMuch(FLOODED, 1000 + ROUND_TRIP_MS + 50)).isFalse();
    assertThat(isTooMuch(FLOODED, 1400)).isTrue();
    assertThat(isTooMuch(FLOODED, 4000)).isFalse();
  }

  @Test
  void soItIsAfterTheLeaderHasBeenFarBehind() {
    sendMarks(4, 0);
    readMarks(4, 600);
    assertThat(isTooMuch(FLOODED, 600)).isFalse();

    sendMarks(1, 600);
    assertThat(isTooMuch(FLOODED, 1200)).isTrue();
  }

  @Test
  void aFloodTowardsOneZoneCountsAgainstNoOtherThenOrAfterwards() {
    send(HEALTHY, 1000, 0);
    sendMarks(4, 0);
    assertThat(isTooMuch(FLOODED, 600)).isTrue();
    assertThat(isTooMuch(HEALTHY, 600)).isFalse();
    assertThat(isTooMuch("", 600)).isFalse();

    readMarks(4, 600);
    unread.onOverload(FLOODED, MILLISECONDS.toNanos(600));
    send(HEALTHY, 1024, 600);
    assertThat(isTooMuch(HEALTHY, 2000)).isFalse();
  }

  @Test
  void aFloodTowardsManyZonesIsHeldBackAsSoon() {
    for (int zone = 0; zone < 40; zone++) {
      send("z" + zone, 128, 0);
    }
    for (int zone = 0; zone < 40; zone++) {
      assertThat(isTooMuch("z" + zone, 600)).isTrue();
    }
  }

  private void sendMarks(int marks, long ms) {
    for (int mark = 0; mark < marks; mark++) {
      send(FLOODED, 1024, ms);
    }
  }

  private void send(String to, int moves, long ms) {
    var move = Request.newBuilder().setId(1).setMove(MoveRequest.newBuilder().setTo(to)).build();
    var batch = Requests.newBuilder().addAllRequests(Collections.nCopies(moves, move));
    unread.onSent(unread.marked(batch), MILLISECONDS.toNanos(ms));
  }

  private void readMarks(int marks, long ms) {
    for (int mark = 0; mark < marks; mark++) {
      unread.onMarkRead(MILLISECONDS.toNanos(ms));
    }
  }

  private boolean isTooMuch(String destination, long ms) {
    return unread.isTooMuch(destination, MILLISECONDS.toNanos(ms));
  }
}
