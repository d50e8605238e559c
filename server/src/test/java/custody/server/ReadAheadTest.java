package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final int BATCH_BYTES = 128 << 10;

  private final ReadAhead readAhead = new ReadAhead();

  @Test
  void oneStreamReadsOnAsSoonAsTheLoopMakesRoom() {
    var stream = new Flood(BATCH_BYTES);
    assertThat(stream.aheadBytes).isEqualTo(ReadAhead.STREAM_BYTES + BATCH_BYTES);

    stream.takeOne();

    assertThat(stream.aheadBytes).isEqualTo(ReadAhead.STREAM_BYTES + BATCH_BYTES);
  }

  @Test
  void pastTheTotalEachStreamHasOneMessageAheadAndNoneStops() {
    List<Flood> streams = floods(200);
    for (int round = 0; round < 20; round++) {
      assertThat(streams.stream().mapToInt(stream -> stream.aheadBytes).sum())
          .isLessThanOrEqualTo(ReadAhead.TOTAL_BYTES + 200 * BATCH_BYTES);
      streams.forEach(Flood::takeOne);
    }
    assertThat(streams).allMatch(stream -> stream.aheadBytes == BATCH_BYTES);
  }

  @Test
  void smallMessagesAreStillReadAheadBesideAFlood() {
    floods(200);

    assertThat(new Flood(1024).aheadBytes).isEqualTo(ReadAhead.LEAST_BYTES + 1024);
  }

  @Test
  void manyStreamsCannotEachHoldALargeMessage() {
    int bytes = 4 << 20;

    assertThat(Stream.generate(() -> readAhead.new Share(() -> {}).onRead(bytes)).limit(1000))
        .filteredOn(taken -> taken)
        .hasSize(ReadAhead.MOST_BYTES / bytes);
    assertThat(readAhead.new Share(() -> {}).onRead(1024)).isTrue();
  }

  private List<Flood> floods(int count) {
    return Stream.generate(() -> new Flood(BATCH_BYTES)).limit(count).toList();
  }

  /** A caller that always has another message to send. */
  private final class Flood {
    private final int messageBytes;
    private final ReadAhead.Share share = readAhead.new Share(this::deliver);
    private int aheadBytes;

    Flood(int messageBytes) {
      this.messageBytes = messageBytes;
      deliver();
    }

    void takeOne() {
      aheadBytes -= messageBytes;
      share.onTaken(messageBytes);
    }

    private void deliver() {
      aheadBytes += messageBytes;
      share.onRead(messageBytes);
    }
  }
}
