package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Request;
import org.junit.jupiter.api.Test;

final class AdminLogTest {
  @Test
  void onlyTheJobOfAnInstructionOrAQueryIsLogged() {
    var send = Request.newBuilder();
    send.getSendToJobBuilder()
        .setJob("j")
        .addInstructionsBuilder()
        .setKey("key")
        .setBody(ByteString.copyFromUtf8("body"));
    var query = Request.newBuilder();
    query.getQueryJobBuilder().setJob("j").setQuestion("question");

    assertThat(AdminLog.argumentsOf(send.build())).isEqualTo("for j");
    assertThat(AdminLog.argumentsOf(query.build())).isEqualTo("for j");
  }
}
