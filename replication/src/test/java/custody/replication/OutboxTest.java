package custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private static final Member FOLLOWER = Member.newBuilder().setNumber(2).build();

  private final List<String> sent = new ArrayList<>();
  private final Outbox outbox =
      new Outbox((_, frame) -> sent.add(frame.hasTell() ? "tell" : "" + frame.getRaft().getTerm()));

  @Test
  void theNewestNoticeGoesAheadOfATell() {
    outbox.offer(FOLLOWER, message(1));
    outbox.offer(FOLLOWER, message(2));
    outbox.tell(FOLLOWER, ByteString.EMPTY);
    assertThat(sent).containsExactly("2", "tell");
  }

  @Test
  void aNoticeThatMissedItsTellGoesAtOnce() {
    outbox.tell(FOLLOWER, ByteString.EMPTY);
    outbox.offer(FOLLOWER, message(1));
    outbox.offer(FOLLOWER, message(2));
    assertThat(sent).containsExactly("tell", "1");
  }

  @Test
  void aRequestMakesANoticeNeedless() {
    outbox.offer(FOLLOWER, message(1));
    outbox.request(FOLLOWER, message(2));
    outbox.tell(FOLLOWER, ByteString.EMPTY);
    assertThat(sent).containsExactly("2", "tell");
  }

  private static Message message(int number) {
    return Message.newBuilder().setTerm(number).build();
  }
}
