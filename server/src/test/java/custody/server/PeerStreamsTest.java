package custody.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import custody.api.Bundle;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Pong;
import custody.api.StatesAhead;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PeerStreamsTest {
  @Test
  void onlyVerdictsOwedToAReplacedStreamGoDownItsZonesNewest() {
    var owed = new ArrayList<Consumer<PeerAnswer>>();
    var streams = new PeerStreams((_, _, reply) -> owed.add(reply));
    var replaced = new ArrayList<PeerAnswer>();
    var newest = new ArrayList<PeerAnswer>();
    var otherZone = new ArrayList<PeerAnswer>();
    var followers = new ArrayList<PeerAnswer>();
    Inbound.Handler<PeerCall> first = streams.open("z01", replaced::add, () -> {});
    first.onMessage(PeerCall.getDefaultInstance());
    streams.open("z01", newest::add, () -> {}).onMessage(PeerCall.getDefaultInstance());
    PeerCall ahead = PeerCall.newBuilder().setAhead(StatesAhead.getDefaultInstance()).build();
    streams.open("z01", _ -> fail("it is a bulk socket"), () -> {}).onMessage(ahead);
    streams.open("z02", otherZone::add, () -> {}).onMessage(PeerCall.getDefaultInstance());
    streams.open("z01", followers::add, () -> fail("it has sent nothing"));
    first.onClosed();
    var verdicts = PeerAnswer.newBuilder().setVerdicts(Bundle.getDefaultInstance()).build();

    owed.getFirst().accept(PeerAnswer.newBuilder().setPong(Pong.getDefaultInstance()).build());
    owed.getFirst().accept(verdicts);

    assertThat(newest).containsExactly(verdicts);
    assertThat(replaced).isEmpty();
    assertThat(otherZone).isEmpty();
    assertThat(followers).isEmpty();
  }
}
