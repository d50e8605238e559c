package custody.core.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Parcel;
import custody.core.ScriptedHost;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private final Map<Long, String> unanswered = new LinkedHashMap<>();
  private final List<String> sent = new ArrayList<>();
  private final List<Long> fences = new ArrayList<>();
  private final List<Runnable> awaitingDelivery = new ArrayList<>();
  private final Channel<Parcel, String> channel =
      new Channel<>(
          0,
          () -> 0,
          new Channel.Wire<>() {
            @Override
            public boolean send(long id, Parcel call) {
              unanswered.put(id, call.getSalt().toStringUtf8());
              return sent.add(call.getSalt().toStringUtf8());
            }

            @Override
            public boolean fence(long id) {
              return fences.add(id);
            }

            @Override
            public void afterDelivery(Runnable action) {
              awaitingDelivery.add(action);
            }
          });
  private final Outbox<String, Parcel, String> outbox =
      new Outbox<>(new ScriptedHost(), () -> channel, OutboxTest::pack);

  /** An item whose name begins with "big" fills a 64th of the channel. */
  private static Outbox.Letter<String, Parcel, String> pack(SequencedCollection<String> line) {
    String item = line.removeFirst();
    var state = new byte[item.startsWith("big") ? Channel.MAX_BYTES / 64 : 0];
    var call =
        Parcel.newBuilder()
            .setSalt(ByteString.copyFromUtf8(item))
            .setState(ByteString.copyFrom(state));
    return new Outbox.Letter<>(call.build(), List.of(item), _ -> true);
  }

  private void answerOldest(int count) {
    for (long id : unanswered.keySet().stream().limit(count).toList()) {
      unanswered.remove(id);
      channel.onAnswer(id, "", false);
      outbox.flush();
    }
  }

  @Test
  void whatPiledUpBehindACutHoldsUpNothingNewAndIsAllSent() {
    for (int i = 0; i < 200; i++) {
      outbox.add("big-" + i);
      outbox.flush();
    }
    assertThat(sent).hasSize(64);
    answerOldest(8);

    outbox.add("new");
    outbox.flush();

    assertThat(sent).contains("new").doesNotContain("big-100");
    while (!unanswered.isEmpty()) {
      answerOldest(1);
    }
    assertThat(sent).hasSize(201).doesNotHaveDuplicates();
  }

  @Test
  void noCopyQueuesBehindItsOriginalHoweverOftenTheSiteFallsSilent() {
    for (String item : List.of("a", "b", "c")) {
      outbox.add(item);
      outbox.flush();
      channel.abandon();
      outbox.flush();
    }
    assertThat(sent).containsExactly("a", "b", "c");

    channel.tick(0);
    assertThat(fences).isEmpty();
    awaitingDelivery.forEach(Runnable::run);
    outbox.flush();
    assertThat(sent).as("they may still queue at a relay").hasSize(3);

    channel.onAnswer(fences.getFirst(), "", false);
    outbox.flush();

    assertThat(sent).containsExactly("a", "b", "c", "a", "b", "c");
  }

  @Test
  void newItemsAndRepeatsTakeTurns() {
    List.of("old-1", "old-2").forEach(outbox::addAgain);
    List.of("new-1", "new-2", "new-3").forEach(outbox::add);

    outbox.flush();

    assertThat(sent).containsExactly("new-1", "old-1", "new-2", "old-2", "new-3");
  }
}
