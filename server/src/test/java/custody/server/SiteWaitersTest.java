package custody.server;

import static custody.server.SiteWaiters.MAX_WAITING;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Refusal;
import custody.api.Reply;
import custody.core.Answer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SiteWaitersTest {
  private static final long LATECOMER = MAX_WAITING + 1;

  private final SiteWaiters waiters = new SiteWaiters();
  private final List<Reply> replies = new ArrayList<>();

  @BeforeEach
  void fill() {
    for (int id = 1; id <= MAX_WAITING; id++) {
      waiters.add(2, new Answer(id, replies::add));
    }
  }

  @Test
  void oneCopyTooManyIsToldToTryAgainAndTheOthersAreAcknowledged() {
    waiters.add(2, new Answer(LATECOMER, replies::add));
    waiters.acknowledgeAll();

    Reply refused = replies.removeFirst();
    assertThat(refused.getId()).isEqualTo(LATECOMER);
    assertThat(refused.getRefusal().getCode()).isEqualTo(Refusal.Code.RESOURCE_EXHAUSTED);
    assertThat(replies).hasSize(MAX_WAITING).doesNotHaveDuplicates().allMatch(Reply::hasSetSite);
  }

  @Test
  void aNewerVersionFindsRoomAndThoseThatItReplacesAreToldSo() {
    waiters.add(3, new Answer(LATECOMER, replies::add));
    waiters.acknowledgeAll();

    Reply acknowledged = replies.removeLast();
    assertThat(acknowledged.getId()).isEqualTo(LATECOMER);
    assertThat(acknowledged.hasSetSite()).isTrue();
    assertThat(replies)
        .hasSize(MAX_WAITING)
        .allMatch(reply -> reply.getRefusal().getMessage().contains("version 3 replaced"));
  }
}
