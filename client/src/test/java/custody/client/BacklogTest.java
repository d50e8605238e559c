package custody.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final int ROUND_TRIP_MS = 300;

  private final Backlog backlog = new Backlog();

  @Test
  void neitherABurstNorAPauseAloneIsLong() {
    sendMarkAt(0);
    assertThat(isLongAt(10_000)).isFalse();
    sendMarkAt(0);
    sendMarkAt(0);
    sendMarkAt(0);
    assertThat(isLongAt(500)).isFalse();
    assertThat(isLongAt(501)).isTrue();
  }

  @Test
  void forAWhileAfterARefusalALittleOverTheRoundTripIsLong() {
    sendMarkAt(0);
    replyAt(ROUND_TRIP_MS, 0, Refusal.Code.INVALID_ARGUMENT);
    sendMarkAt(1000);
    assertThat(isLongAt(1400)).isFalse();

    replyAt(1000, 1, Refusal.Code.RESOURCE_EXHAUSTED);

    assertThat(isLongAt(1000 + ROUND_TRIP_MS + 50)).isFalse();
    assertThat(isLongAt(1400)).isTrue();
    assertThat(isLongAt(4000)).isFalse();
  }

  @Test
  void soItIsAfterTheLeaderHasBeenFarBehind() {
    for (int mark = 0; mark < 4; mark++) {
      sendMarkAt(0);
    }
    for (int mark = 0; mark < 4; mark++) {
      replyAt(600, 0, Refusal.Code.INVALID_ARGUMENT);
    }
    assertThat(isLongAt(600)).isFalse();

    sendMarkAt(600);
    assertThat(isLongAt(1200)).isTrue();
  }

  private void sendMarkAt(long ms) {
    var calls = Collections.nCopies(1024, Request.newBuilder().setId(1).build());
    backlog.onSent(
        backlog.marked(Requests.newBuilder().addAllRequests(calls)), MILLISECONDS.toNanos(ms));
  }

  private void replyAt(long ms, long id, Refusal.Code code) {
    var reply = Reply.newBuilder().setId(id).setRefusal(Refusal.newBuilder().setCode(code));
    backlog.onReply(reply.build(), MILLISECONDS.toNanos(ms));
  }

  private boolean isLongAt(long ms) {
    return backlog.isLong(MILLISECONDS.toNanos(ms));
  }
}
