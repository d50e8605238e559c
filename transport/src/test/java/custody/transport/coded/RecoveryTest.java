package custody.transport.coded;

import static custody.transport.coded.Wan.MS;
import static custody.transport.coded.Wan.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import custody.transport.coded.Wan.End;
import custody.transport.coded.Wan.Flow;
import custody.transport.coded.Wan.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The pace must not hold messages back for long on a link that is wide. Times are simulated. */
class RecoveryTest {
  private final Wan wan = new Wan(Long.getLong("seed", 1));
  private final Wire out = wan.new Wire();

  /** Forty workers pay the sink, or a zone sends to forty, and every process waits for a core. */
  @ParameterizedTest
  @CsvSource({"false,10,100,100", "false,200,100,100", "false,40,1000,200", "true,40,100,100"})
  void stallsAreNotTakenForANarrowLink(boolean fanOut, int tripMs, int meanGapMs, int longestMs) {
    long forUs = 30 * SECOND;
    out.bufferPackets = 1400;
    out.stallFor(forUs, meanGapMs * MS, longestMs * MS);
    var hub = new Crowd();
    var batches = new Flow();
    for (int peer = 0; peer < 40; peer++) {
      Wire back = wan.new Wire();
      back.stallFor(forUs, meanGapMs * MS, longestMs * MS);
      End end =
          wan.connect(
              fanOut ? hub : new Crowd(), out, fanOut ? new Crowd() : hub, back, tripMs * MS);
      end.peer().replyWith(3000);
      end.sendBacklog(batches, 1 << 20);
      for (long at = wan.random.nextLong(250 * MS); at < forUs; at += 250 * MS) {
        wan.after(at, () -> end.send(batches, 35_000));
      }
    }
    wan.run(forUs + 100 * SECOND);

    assertThat(batches.percentileMs(50)).isLessThan(1000);
    assertThat(batches.percentileMs(100)).isLessThan(10_000);
  }

  /** Forty workers send 40 Mbit/s between them, which is well within a crowd's first pace. */
  @Test
  void sendersThatWaitForACoreStillGetTheirShare() {
    long forUs = 30 * SECOND;
    var hub = new Crowd();
    var batches = new Flow();
    for (int peer = 0; peer < 40; peer++) {
      Wire back = wan.new Wire();
      back.bufferPackets = Integer.MAX_VALUE;
      for (long at = 0; at < 10 * forUs; at += 80 * MS) {
        wan.after(at, () -> back.stalledUntil = wan.now + 80 * MS);
      }
      End end = wan.connect(new Crowd(), out, hub, back, 180 * MS);
      end.wakesLateUs = 80 * MS;
      end.sendBacklog(batches, 1 << 20);
      for (long at = wan.random.nextLong(250 * MS); at < forUs; at += 250 * MS) {
        wan.after(at, () -> end.send(batches, 31_000));
      }
    }
    wan.run(10 * forUs);

    assertThat(batches.percentileMs(100)).isLessThan(20_000);
  }

  /** Nine processes use half of a narrow link to three others. */
  @Test
  void aNarrowLinkIsNotOverfilledLongAfterAShortCut() {
    Wire back = wan.new Wire();
    for (Wire wire : List.of(out, back)) {
      wire.mbit = 2;
      wire.queueUs = SECOND;
      wan.after(20 * SECOND, () -> wire.cutUntil = wan.now + 3 * SECOND);
    }
    List<Crowd> shards = List.of(new Crowd(), new Crowd(), new Crowd());
    for (int process = 0; process < 9; process++) {
      var crowd = new Crowd();
      for (Crowd shard : shards) {
        End end = wan.connect(crowd, out, shard, back, 340 * MS);
        end.link.waitForPeer();
        end.peer().link.waitForPeer();
        end.peer().replyWith(100);
        end.sendFor(90 * SECOND, 6, () -> 300);
      }
    }
    wan.run(40 * SECOND);

    for (int second = 40; second < 90; second += 5) {
      long before = out.bytes;
      wan.run(5 * SECOND);
      assertThat((out.bytes - before) * 8 / 5000).as("kbit/s offered").isLessThan(2000);
    }
  }

  /** The same processes have 30 s of messages to send. With no parity, those need about 9 s. */
  @Test
  void aCutsBacklogCrossesANarrowLinkWithoutCopiesOrSpeedTests() {
    Wire back = wan.new Wire();
    for (Wire wire : List.of(out, back)) {
      wire.mbit = 2;
      wire.queueUs = SECOND;
      wan.after(20 * SECOND, () -> wire.cutUntil = wan.now + 30 * SECOND);
    }
    List<Crowd> shards = List.of(new Crowd(), new Crowd(), new Crowd());
    var ends = new ArrayList<End>();
    var flows = new ArrayList<Flow>();
    for (int process = 0; process < 9; process++) {
      var crowd = new Crowd();
      for (Crowd shard : shards) {
        End end = wan.connect(crowd, out, shard, back, 340 * MS);
        end.peer().link.waitForPeer();
        end.peer().replyWith(100);
        ends.add(end);
        flows.add(end.sendFor(50 * SECOND, 6, () -> 300));
      }
    }
    wan.run(50 * SECOND);

    for (int second = 0; second < 13; second++) {
      wan.run(SECOND);
      assertThat(ends).as("links that lag").noneMatch(end -> end.link.health(wan.now).lags());
    }
    assertThat(flows).as("backlogs").allMatch(flow -> flow.tookUs.size() == flow.sent);
  }

  /** Five workers use over half of a narrow link, and each has a backlog from a cut. */
  @Test
  void theParityOfSmallMessagesLeavesANarrowLinksBacklogsRoom() {
    out.mbit = 2;
    out.queueUs = 300 * MS;
    var shard = new Crowd();
    var backlogs = new Flow();
    for (int worker = 0; worker < 5; worker++) {
      End end = wan.connect(new Crowd(), out, shard, wan.new Wire(), 2 * MS);
      end.sendFor(90 * SECOND, 22, () -> 550);
      end.sendBacklog(backlogs, 512 << 10);
    }
    // What the small messages leave of the link carries the backlogs in 26 s.
    wan.run(35 * SECOND);

    assertThat(backlogs.tookUs).hasSize(backlogs.sent);
  }

  @Test
  void whatWaitsForDeliveryRunsOnlyOnceEveryEarlierMessageHasArrived() {
    out.mbit = 2;
    out.loss = 0.05;
    End end = wan.connect(new Crowd(), out, new Crowd(), wan.new Wire(), 100 * MS);
    Flow earlier = end.sendBacklog(new Flow(), 1 << 20);
    end.send(earlier, 100);
    var arrivedByThen = new ArrayList<Integer>();
    end.link.afterDelivery(() -> arrivedByThen.add(earlier.tookUs.size()));
    end.sendFor(60 * SECOND, 10, () -> 12_000);
    wan.run(60 * SECOND);

    assertThat(arrivedByThen).containsExactly(earlier.sent);
  }

  @ParameterizedTest
  @CsvSource({"200", "400"})
  void reorderingIsNotTakenForAnOverflow(int jitterMs) {
    out.jitterUs = jitterMs * MS;
    Wire back = wan.new Wire();
    back.jitterUs = out.jitterUs;
    End end = wan.connect(new Crowd(), out, new Crowd(), back, 40 * MS);
    Flow backlog = end.sendBacklog(new Flow(), 30 << 20);
    wan.run(20 * SECOND);

    assertThat(backlog.tookUs.size()).isEqualTo(backlog.sent);
  }

  /** A report lists only the oldest short pieces, so those must be able to arrive. */
  @Test
  void halfArrivedMessagesLeaveRoomForOlderOnesThatWereLost() {
    var hub = new Crowd();
    var all = new Flow();
    out.loses = datagram -> datagram.hasShard() && datagram.getShard().getPart() == 0;
    for (int peer = 0; peer < 24; peer++) {
      End end = wan.connect(new Crowd(), out, hub, wan.new Wire(), 340 * MS);
      for (int i = 0; i < 170; i++) {
        end.send(all, 100);
      }
      end.send(all, 4 << 20);
    }
    wan.run(300 * MS);
    out.loses = _ -> false;
    wan.run(30 * SECOND);

    assertThat(all.tookUs.size()).isEqualTo(all.sent);
  }

  @ParameterizedTest
  @CsvSource({"0.064,true", "1,true", "4,false"})
  void aTrickleLagsUntilItWidens(double mbit, boolean lags) {
    out.mbit = mbit;
    End end = wan.connect(new Crowd(), out, new Crowd(), wan.new Wire(), 100 * MS);
    end.sendBacklog(new Flow(), 8 << 20);
    wan.run(12 * SECOND);

    assertThat(end.link.health(wan.now).lags()).isEqualTo(lags);
    assertThat(end.link.health(wan.now).laggingBytesPerSecond() * 8e-6).isLessThan(1.1 * mbit);
    out.mbit = 100;
    wan.run(30 * SECOND);
    assertThat(end.link.health(wan.now).lags()).isFalse();
    assertThat(end.peer().link.health(wan.now).lags()).isFalse();
  }

  /**
   * Once gRPC has won a speed test the link starts afresh, and a stream leaves it if it lags again.
   * On a link that has just healed, the speed test takes about twelve round trips.
   */
  @ParameterizedTest
  @CsvSource({"20,true", "20,false", "340,true", "340,false"})
  void aLinkThatHealsAsASpeedTestBeginsNeverLagsAfterIt(int tripMs, boolean atSender) {
    CodedLink link = laggingLink(tripMs, atSender);

    out.mbit = 100;
    wan.run(12L * tripMs * MS);
    link.startAfresh(wan.now);

    for (int tenth = 0; tenth < 150; tenth++) {
      assertThat(link.health(wan.now).lags()).as("lags after %d ms", 100 * tenth).isFalse();
      wan.run(100 * MS);
    }
  }

  @ParameterizedTest
  @CsvSource({"20,true", "20,false", "340,true", "340,false"})
  void oneThatIsStillNarrowSoonLagsAsBadly(int tripMs, boolean atSender) {
    CodedLink link = laggingLink(tripMs, atSender);
    long before = link.health(wan.now).laggingBytesPerSecond();

    link.startAfresh(wan.now);
    wan.run(3 * SECOND);

    assertThat(link.health(wan.now).laggingBytesPerSecond()).isBetween(1L, 2 * before - 1);
  }

  private CodedLink laggingLink(int tripMs, boolean atSender) {
    out.mbit = 0.256;
    End end = wan.connect(new Crowd(), out, new Crowd(), wan.new Wire(), tripMs * MS);
    end.sendBacklog(new Flow(), 4 << 20);
    wan.run(12 * SECOND);
    CodedLink link = atSender ? end.link : end.peer().link;
    assertThat(link.health(wan.now).lags()).isTrue();
    return link;
  }

  @Test
  void aSenderThatWaitsForACoreDoesNotBlameItsLink() {
    // It cannot make up for each wait in one burst.
    out.mbit = 100;
    out.queueUs = 5 * MS;
    End end = wan.connect(new Crowd(), out, new Crowd(), wan.new Wire(), 2 * MS);
    end.wakesLateUs = 600 * MS;
    end.readsOnlyWhenWoken = true;
    Flow backlog = end.sendBacklog(new Flow(), 8 << 20);

    for (int tenth = 0; tenth < 200; tenth++) {
      wan.run(100 * MS);
      assertThat(end.link.health(wan.now).lags()).isFalse();
    }
    assertThat(backlog.bytes).as("it is slow enough to lag").isBetween(1L, 4L << 20);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void neitherACutNorAReaderThatStopsIsALag(boolean isCut) {
    End end = wan.connect(new Crowd(), out, new Crowd(), wan.new Wire(), 100 * MS);
    out.cutUntil = isCut ? wan.now + 20 * SECOND : 0;
    end.peer().reads = isCut;
    end.sendBacklog(new Flow(), 40 << 20);
    end.peer().sendFor(30 * SECOND, 5, () -> 100);

    for (int tenth = 0; tenth < 300; tenth++) {
      wan.run(100 * MS);
      assertThat(end.link.health(wan.now).lags()).isFalse();
    }
  }

  /** At 20 Mbit/s it would take 8 s, which leaves 15 for the pace to notice. */
  @ParameterizedTest
  @CsvSource({"60", "300"})
  void aLongLinkThatWasNarrowIsUsedAgainInTimeForPromise4(int narrowSeconds) {
    out.mbit = 0.25;
    out.queueUs = 100 * MS;
    End end = wan.connect(new Crowd(), out, new Crowd(), wan.new Wire(), 340 * MS);
    Flow backlog = end.sendBacklog(new Flow(), narrowSeconds * 31_250L + (20 << 20));
    end.sendFor((narrowSeconds + 60) * SECOND, 4, () -> 20);
    wan.run(narrowSeconds * SECOND);

    out.mbit = 1000;
    wan.run(23 * SECOND);

    assertThat(backlog.tookUs).hasSize(backlog.sent);
  }
}
