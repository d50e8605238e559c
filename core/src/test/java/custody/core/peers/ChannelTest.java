package custody.core.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Parcel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChannelTest {
  private static final int ROUND_TRIP_MS = 50;

  private final List<Long> sent = new ArrayList<>();
  private final List<Long> fences = new ArrayList<>();
  private final List<String> heard = new ArrayList<>();
  private long nowMs;
  private Executor carrier = Runnable::run;
  private final Channel<Parcel, String> channel =
      new Channel<>(
          1,
          () -> nowMs,
          new Channel.Wire<>() {
            @Override
            public boolean send(long id, Parcel call) {
              return sent.add(id);
            }

            @Override
            public boolean fence(long id) {
              return fences.add(id);
            }

            @Override
            public void afterDelivery(Runnable action) {
              carrier.execute(action);
            }
          });

  private void send(String name, int bytes) {
    channel.send(
        Parcel.newBuilder().setState(ByteString.copyFrom(new byte[bytes])).build(),
        new Channel.Outcome<>() {
          @Override
          public void onAnswer(String answer) {
            heard.add(name + " " + answer);
          }

          @Override
          public void onLost() {
            heard.add(name + " lost");
          }
        });
  }

  private void pass(int ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs += 10) {
      channel.tick(ROUND_TRIP_MS);
    }
  }

  @Test
  void latenessAloneLosesNothingAndANewStreamLosesAllThatIsUnanswered() {
    send("a", 100);
    send("b", 100);
    pass(60_000);
    channel.onAnswer(sent.get(1), "answered", false);
    channel.onAnswer(sent.get(1), "again", false);
    channel.onReplaced();

    assertThat(heard).containsExactly("b answered", "a lost");
  }

  @Test
  void aFenceSpeaksOnlyOfCallsThatHaveHadTimeToArrive() {
    send("small", 100);
    send("big", 1 << 20);
    pass(1000);
    channel.onAnswer(fences.getLast(), "", false);
    pass(1000);

    assertThat(heard).containsExactly("small lost");
  }

  @Test
  void noFenceOvertakesACallThatTheCarrierStillHolds() {
    var held = new ArrayList<Runnable>();
    carrier = held::add;
    send("queued", 100_000);
    pass(120_000);
    assertThat(fences).isEmpty();

    held.forEach(Runnable::run);

    assertThat(fences).containsExactly(sent.getFirst() + 1);
  }

  @Test
  void aNewStreamDoesNotWaitForWhatTheOldOneHeld() {
    carrier = _ -> {};
    send("old", 100);
    pass(5000);
    channel.abandon();
    channel.onReplaced();
    carrier = Runnable::run;
    send("new", 100);
    pass(5000);

    assertThat(channel.carriesAbandoned()).isFalse();
    assertThat(fences).isNotEmpty().containsOnly(sent.getLast() + 1);
  }

  @Test
  void aBigCallIsNotDoubtedWhileThoseBeforeItAreStillCrossing() {
    IntStream.range(0, 5).forEach(i -> send("big", 1 << 20));
    for (long id : sent) {
      pass(4500);
      channel.onAnswer(id, "answered", false);
    }

    assertThat(fences).isEmpty();
  }

  @Test
  void norWhenTheFirstOfThemIsGivenUp() {
    IntStream.range(0, 6).forEach(i -> send("run " + i, 200_000));
    pass(2900);
    channel.onAnswer(fences.getLast(), "", false);
    pass(500);

    assertThat(heard).containsExactly("run 0 lost");
  }

  @Test
  void aLinkThatHasShownItselfSlowIsNotDoubtedAgain() {
    for (int i = 0; i < 3; i++) {
      fences.clear();
      send("big", 1 << 20);
      pass(9000);
      channel.onAnswer(sent.getLast(), "answered", false);
    }

    assertThat(fences).isEmpty();
  }

  @Test
  void anAnswerThatTheFencesReplyOvertookStillCounts() {
    send("a", 100);
    pass(1000);
    channel.onAnswer(fences.getLast(), "", false);
    pass(Channel.GRACE_MS / 2);
    channel.onAnswer(sent.getFirst(), "answered", false);
    pass(1000);

    assertThat(heard).containsExactly("a answered");
  }

  @Test
  void neitherARefusedFenceNorAnotherChannelsLosesAnything() {
    send("a", 100);
    pass(1000);
    channel.onAnswer(fences.getLast(), "", true);
    channel.onAnswer(fences.getLast() - 2, "", false);
    pass(1000);

    assertThat(heard).isEmpty();
  }

  @Test
  void inACutItGathersASecondsCallsAndAfterwardsOnlyNewOnesMakeItBehind() {
    send("first", 100);
    pass(10_000);
    send("second", 100);
    pass(900);
    assertThat(channel.isOpen()).isFalse();

    channel.onAnswer(sent.getFirst(), "answered", false);
    pass(50);
    assertThat(channel.isOpen()).isTrue();
    send("new", 100);
    pass(500);
    assertThat(channel.isBehind(nowMs)).isTrue();
    assertThat(channel.isBehindWithNew(nowMs)).isFalse();
    pass(600);
    assertThat(channel.isBehindWithNew(nowMs)).isTrue();
  }

  @Test
  void itClosesWhenFullAndForAMomentAfterARefusal() {
    send("a", Channel.MAX_BYTES);
    assertThat(channel.isOpen()).isFalse();

    channel.onAnswer(sent.getFirst(), "refused", true);
    assertThat(channel.isOpen()).isFalse();
    pass(Channel.GRACE_MS);
    assertThat(channel.isOpen()).isTrue();
  }
}
