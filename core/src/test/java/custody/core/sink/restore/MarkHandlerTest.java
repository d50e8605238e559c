package custody.core.sink.restore;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.GetSinkRequest;
import custody.api.Mark;
import custody.api.Reply;
import custody.api.Request;
import custody.core.sink.PayingSink;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarkHandlerTest {
  private final PayingSink sink = new PayingSink();

  private List<String> strangers(Mark shown) {
    List<Reply> replies =
        sink.ask(
            Request.newBuilder().setMark(shown).setGetSink(GetSinkRequest.getDefaultInstance()));
    sink.settle();
    return replies.getFirst().getGetSink().getStrangersList();
  }

  @Test
  void aMarkThatAReaderMakesUpAlarmsNobodyElse() {
    assertThat(strangers(Mark.newBuilder().setPosition(7).build())).hasSize(1);
    assertThat(strangers(Mark.getDefaultInstance())).isEmpty();
  }
}
