package custody.transport.coded;

import static custody.transport.coded.Wan.MS;
import static custody.transport.coded.Wan.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import custody.transport.coded.Wan.End;
import custody.transport.coded.Wan.Flow;
import custody.transport.coded.Wan.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times are simulated, and one way: 170 ms is the least. Each case has broken some rate rule. */
class CodedLinkTest {
  private static final long TRIP = 340 * MS;
  private static final long SEED = Long.getLong("seed", 1);

  private final Wan wan = new Wan(SEED);
  private final Wire out = wan.new Wire();
  private final Wire back = wan.new Wire();
  private final End near = wan.connect(new Crowd(), out, new Crowd(), back, TRIP);

  @ParameterizedTest
  @CsvSource({
    "0,1,0,1.17,1.2",
    "0.01,1,0,1.37,1.4",
    "0.03,1,0,1.47,1.5",
    "0.01,6,0,1.77,1.83",
    "0.03,6,0,2.17,2.2",
    "0.08,1,0,1.77,1.8",
    "0.01,1,20,1.57,1.6"
  })
  void lossCostsTheMixNoRoundTrip(
      double loss, int burst, int jitterMs, double meanBound, double boundOfEach) {
    double meanWireBytes = 0;
    for (long seed = SEED; seed < SEED + 3; seed++) {
      var seeded = new Wan(seed);
      Wire there = seeded.new Wire().losing(loss, burst);
      there.jitterUs = jitterMs * MS;
      Wire home = seeded.new Wire().losing(loss, burst);
      End end = seeded.connect(new Crowd(), there, new Crowd(), home, TRIP);
      Flow mix = end.sendFor(20 * SECOND, 250, seeded::mix);
      seeded.run(25 * SECOND);

      assertThat(mix.percentileMs(99.5)).as("seed %d", seed).isLessThan(170 + 50 + jitterMs);
      double wireBytes = there.bytes / (double) mix.bytes;
      assertThat(wireBytes).as("seed %d", seed).isLessThan(boundOfEach);
      meanWireBytes += wireBytes / 3;
    }
    assertThat(meanWireBytes).isLessThan(meanBound);
  }

  @ParameterizedTest
  @CsvSource({"0.01,1", "0.03,1", "0.01,6", "0.03,6"})
  void norOnAQuietLink(double loss, int burst) {
    lose(loss, burst);
    Flow small = near.sendFor(5000 * SECOND, 1, () -> 900);
    wan.run(5010 * SECOND);

    assertThat(small.percentileMs(99.75)).isLessThan(170 + 25);
  }

  @ParameterizedTest
  @CsvSource({"0.01,3", "0.01,6", "0.01,10", "0.03,3", "0.03,10"})
  void norOnNewConnectionsThatShareALinksBursts(double loss, int burst) {
    lose(loss, burst);
    var one = new Crowd();
    var other = new Crowd();
    var flows = new ArrayList<Flow>();
    for (int perSecond : new int[] {1, 4, 20, 50}) {
      End end = wan.connect(one, out, other, back, TRIP);
      flows.add(end.sendFor(60 * SECOND, perSecond, perSecond == 20 ? wan::mix : () -> 1700));
      flows.add(end.peer().replyWith(900));
    }
    wan.run(70 * SECOND);

    assertThat(shareOver(170 + 60, flows)).isLessThan(0.004);
  }

  @Test
  void norBurstsThatLastATime() {
    out.blinkFor(2000 * SECOND, 700 * MS, 20 * MS);
    Flow small = near.sendFor(2000 * SECOND, 3, () -> 1700);
    wan.run(2010 * SECOND);

    assertThat(small.percentileMs(99.5)).isLessThan(170 + 40);
  }

  @Test
  void onACleanLinkARequestAndItsReplyAreFourPacketsAndNoTimer() {
    near.peer().replyWith(200);
    exchangeEachSecond(5000);
    long packets = out.packets + back.packets;
    int timers = near.timers + near.peer().timers;
    exchangeEachSecond(100);

    assertThat(out.packets + back.packets - packets).isEqualTo(400);
    assertThat(near.timers + near.peer().timers).isEqualTo(timers);
  }

  @Test
  void yetItsFirstLossesCostNoRoundTrip() {
    near.sendFor(100 * SECOND, 500, () -> 900);
    wan.run(101 * SECOND);
    lose(0.01, 1);
    Flow small = near.sendFor(500 * SECOND, 1, () -> 1700);
    wan.run(510 * SECOND);

    assertThat(small.over(170 + 25)).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"200", "2000", "5000"})
  void aReplyThatAsksForNoReportStillArrives(int size) {
    lose(0.4, 8);
    Flow replies = near.peer().replyWith(size);
    for (int i = 0; i < 300; i++) {
      near.send(new Flow(), 100);
      wan.run(60 * SECOND);
      assertThat(replies.tookUs).hasSize(i + 1);
    }
  }

  @Test
  void smallMessagesThatFillThePaceStarveNoBigOne() {
    out.mbit = 10;
    near.sendBacklog(new Flow(), 5 << 20);
    wan.run(10 * SECOND);
    near.sendFor(60 * SECOND, 150, () -> 6000);
    Flow big = near.sendBacklog(new Flow(), 1 << 20);
    wan.run(50 * SECOND);

    assertThat(big.tookUs).hasSize(big.sent);
  }

  @Test
  void norDoMiddlingOnes() {
    out.mbit = 10;
    near.sendFor(60 * SECOND, 100, () -> 16_000);
    wan.run(SECOND);
    Flow big = near.sendBacklog(new Flow(), 1);
    wan.run(58 * SECOND);

    assertThat(big.percentileMs(100)).isLessThan(20_000);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "0.05,1", "0.05,10"})
  void healthShowsWhatWasLostAtOnceAndNoGuess(double loss, int burst) {
    lose(loss, burst);
    near.send(new Flow(), 2 << 20);
    wan.run(2 * SECOND);

    assertThat(near.link.health(wan.now).loss()).isBetween(loss / 3, 2 * loss);
  }

  @ParameterizedTest
  @CsvSource({"0.01,1,60", "0.03,1,60", "0.01,6,100", "0.03,10,120"})
  void aLoneMebibyteCrossesInOneFlight(double loss, int burst, int overMs) {
    lose(loss, burst);
    Flow big = near.sendFor(2000 * SECOND, 0.02, () -> 1 << 20);
    wan.run(2010 * SECOND);

    assertThat(big.percentileMs(90)).isLessThan(170 + overMs);
  }

  @Test
  void aReceiverThatStallsBrieflyEachSecondHoldsNoMessageLong() {
    out.mbit = 1000;
    out.queueUs = 2 * MS;
    Flow mix = near.sendFor(20 * SECOND, 250, wan::mix);
    for (int second = 0; second < 10; second++) {
      out.stalledUntil = wan.now + 100 * MS;
      wan.run(SECOND);
    }
    wan.run(4 * SECOND);
    Flow after = near.sendFor(5 * SECOND, 50, wan::mix);
    wan.run(10 * SECOND);

    assertThat(mix.percentileMs(100)).isLessThan(1500);
    assertThat(after.percentileMs(99)).isLessThan(170 + 50);
  }

  @ParameterizedTest
  @CsvSource({"1000,200", "200,60", "60,40"})
  void aReceiverThatStallsIsNotTakenForANarrowLink(int meanGapMs, int longestMs) {
    lose(0.01, 1);
    out.stallFor(60 * SECOND, meanGapMs * MS, longestMs * MS);
    back.stallFor(60 * SECOND, meanGapMs * MS, longestMs * MS);
    Flow mix = near.sendFor(60 * SECOND, 250, wan::mix);
    wan.run(60 * SECOND);
    Flow after = near.sendFor(5 * SECOND, 50, wan::mix);
    wan.run(100 * SECOND);

    // A stall that overflows the buffer costs a round trip, and several in a row cost more.
    assertThat(mix.percentileMs(99)).isLessThan(170 + 2 * 340);
    assertThat(mix.percentileMs(100)).isLessThan(3000);
    assertThat(after.percentileMs(99)).isLessThan(170 + 50);
  }

  @Test
  void afterACutNewMessagesPassTheBacklog() {
    lose(0.01, 1);
    out.cutUntil = wan.now + 60 * SECOND;
    Flow backlog = near.sendBacklog(new Flow(), 30 << 20);
    wan.run(60 * SECOND);
    assertThat(near.link.isSilent(wan.now)).isTrue();
    wan.run(500 * MS);
    Flow fresh = near.sendFor(5 * SECOND, 200, wan::mix);
    wan.run(10 * SECOND);

    assertThat(backlog.percentileMs(100)).isLessThan(63_500);
    assertThat(fresh.percentileMs(95)).isLessThan(170 + 80);
  }

  @ParameterizedTest
  @CsvSource({"2,20", "2,300", "10,20", "10,300", "100,20", "100,300"})
  void aNarrowLinkIsFilledAndNotDrowned(int mbit, int queueMs) {
    lose(0.01, 1);
    out.mbit = mbit;
    out.queueUs = queueMs * MS;
    long idealUs = Math.min(60, 1600 / mbit + 1) * SECOND;
    long startedAt = wan.now;
    Flow backlog = near.sendBacklog(new Flow(), idealUs * mbit / 8);
    Flow small = near.sendFor(idealUs, 5, () -> 900);
    wan.run(20 * idealUs);
    double used = idealUs / (double) (backlog.lastArrivedAt - startedAt);

    assertThat(backlog.tookUs).hasSize(backlog.sent);
    assertThat(used).isGreaterThan(0.7);
    assertThat(small.percentileMs(90)).isLessThan(170 + 160);
  }

  @ParameterizedTest
  @CsvSource({
    "2,50,true",
    "10,20,true",
    "10,50,false",
    "10,300,true",
    "100,50,true",
    "100,50,false"
  })
  void aTcpFlowAndABacklogEachKeepATenth(int mbit, int queueMs, boolean tcpIsFirst) {
    out.mbit = mbit;
    out.queueUs = queueMs * MS;
    long forUs = 60 * SECOND;
    var backlog = new Flow();
    for (long at = 0; at < forUs; at += SECOND) {
      wan.after(at + (tcpIsFirst ? 10 * SECOND : 0), () -> near.sendBacklog(backlog, mbit << 17));
    }
    wan.run(tcpIsFirst ? 0 : 10 * SECOND);
    var tcp = new Cubic(wan, out, TRIP);
    wan.run(tcpIsFirst ? 10 * SECOND : 0);
    long backlogBefore = backlog.bytes;
    long tcpBefore = tcp.bytes;
    wan.run(forUs);
    double capacity = forUs * mbit / 8.0;

    assertThat((tcp.bytes - tcpBefore) / capacity).isGreaterThan(0.1);
    assertThat((backlog.bytes - backlogBefore) / capacity).isGreaterThan(0.1);
  }

  @ParameterizedTest
  @CsvSource({"10,0", "10,5", "30,0", "30,5"})
  void aRouteThatGrowsLongerIsNotTakenForAQueue(int mbit, int secondsBefore) {
    out.mbit = mbit;
    End end = wan.connect(new Crowd(), out, new Crowd(), back, 2 * MS);
    end.sendFor(60 * SECOND, 1, () -> 100);
    wan.run(10 * SECOND);
    out.detourUs = TRIP;
    wan.run(secondsBefore * SECOND);
    long idealUs = 30 * SECOND;
    long startedAt = wan.now;
    Flow backlog = end.sendBacklog(new Flow(), idealUs * mbit / 8);
    wan.run(10 * idealUs);

    assertThat(backlog.tookUs).hasSize(backlog.sent);
    assertThat(idealUs / (double) (backlog.lastArrivedAt - startedAt)).isGreaterThan(0.65);
  }

  @ParameterizedTest
  @CsvSource({
    "true,100,20",
    "true,100,340",
    "true,1000,20",
    "true,1000,340",
    "false,100,20",
    "false,100,340",
    "false,1000,20",
    "false,1000,340"
  })
  void manyBacklogsShareOneLink(boolean fanOut, int mbit, int leastTripMs) {
    lose(0.01, 1);
    out.mbit = mbit;
    var hub = new Crowd();
    var backlog = new Flow();
    long idealUs = 156L * 8 * SECOND / mbit;
    List<Flow> smalls = new ArrayList<>();
    for (int peer = 0; peer < 39; peer++) {
      long trip = wan.random.nextLong(leastTripMs, 341) * MS;
      Crowd from = fanOut ? hub : new Crowd();
      Crowd to = fanOut ? new Crowd() : hub;
      wan.connect(from, out, to, back, trip).sendBacklog(backlog, 15 * (256 << 10));
      smalls.add(
          wan.connect(from, out, to, back, trip).sendFor(idealUs + 2 * SECOND, 13, () -> 1700));
    }
    wan.run(120 * SECOND);

    assertThat(backlog.percentileMs(100) * MS).isLessThan(2 * idealUs + 4 * SECOND);
    assertThat(shareOver(330, smalls)).isLessThan(0.01);
  }

  /** Forty workers pay the sink. A fortieth of the pace would make each batch look a backlog. */
  @Test
  void aCrowdBreaksUpOnceItsBacklogsAreOver() {
    out.mbit = 100;
    var sink = new Crowd();
    var workers =
        Stream.generate(() -> wan.connect(new Crowd(), out, sink, back, 10 * MS))
            .limit(40)
            .toList();
    var earlier = new Flow();
    var later = new Flow();
    for (End worker : workers) {
      worker.sendBacklog(earlier, 1 << 20);
      for (long at = wan.random.nextLong(250 * MS); at < 50 * SECOND; at += 250 * MS) {
        Flow batches = at < 20 * SECOND ? earlier : later;
        wan.after(at, () -> worker.send(batches, 35_000));
      }
    }
    wan.run(55 * SECOND);

    assertThat(later.percentileMs(90)).isLessThan(30);
  }

  @ParameterizedTest
  @CsvSource({"1,20,0.05", "5,50,0.3", "40,20,0.05", "40,300,0.05", "40,50,0.3", "40,300,0.35"})
  void anOverflowDoesNotFeedItself(int senders, int queueMs, double narrowedTo) {
    assertThat(lateAfterAnOverflow(senders, queueMs, narrowedTo, 0)).isLessThan(0.01);
  }

  /**
   * Each sees few packets. The first 150 of their 8,000 messages leave at one instant, and need 150
   * ms of the link, so those may be late.
   */
  @ParameterizedTest
  @CsvSource({"20,0.05", "50,0.3", "300,0.05"})
  void norDoesOneAmongVeryManyQuietSenders(int queueMs, double narrowedTo) {
    assertThat(lateAfterAnOverflow(150, queueMs, narrowedTo, 0)).isLessThan(0.01 + 150 / 8000.0);
  }

  @Test
  void norOnAVeryShortQueueThatTheySeldomNotice() {
    wan.random.setSeed(2);
    assertThat(lateAfterAnOverflow(150, 20, 0.05, 0)).isLessThan(0.01 + 150 / 8000.0);
  }

  /** Without that burst they meet the same bound as a few senders. */
  @ParameterizedTest
  @CsvSource({"20,0.05", "50,0.3", "300,0.05"})
  void veryManyQuietSendersThatBeginInTurnAreRarelyLate(int queueMs, double narrowedTo) {
    assertThat(lateAfterAnOverflow(150, queueMs, narrowedTo, SECOND / 400)).isLessThan(0.01);
  }

  /** Parity for bursts would keep this link full, and each sender meets one as they all begin. */
  @Test
  void norOneThatNeverLetsUp() {
    assertThat(lateAfterAnOverflow(200, 50, 0.3, 0)).isLessThan(0.01 + 200 / 8000.0);
  }

  private double lateAfterAnOverflow(int senders, int queueMs, double narrowedTo, long staggerUs) {
    // Small messages and their copies take two fifths of it.
    double mbit = 16;
    out.mbit = mbit;
    out.queueUs = queueMs * MS;
    var ends =
        Stream.generate(() -> wan.connect(new Crowd(), out, new Crowd(), back, TRIP))
            .limit(senders)
            .toList();
    ends.forEach(end -> end.sendFor(40 * SECOND, 400.0 / senders, () -> 900));
    wan.after(10 * SECOND, () -> out.mbit = narrowedTo * mbit);
    wan.after(20 * SECOND, () -> out.mbit = mbit);
    wan.run(40 * SECOND);
    long bytes = out.bytes;
    long endUs = wan.now + 20 * SECOND;
    var after = new ArrayList<Flow>();
    for (End end : ends) {
      after.add(end.sendFor(endUs - wan.now, 400.0 / senders, () -> 900));
      if (staggerUs > 0) {
        wan.run(staggerUs);
      }
    }
    wan.run(endUs - wan.now);
    double offeredMbit = (out.bytes - bytes) * 8.0 / (20 * SECOND);
    wan.run(SECOND);

    assertThat(offeredMbit).as("Mbit/s offered after the overflow").isLessThan(mbit);
    return shareOver(170 + 50, after);
  }

  @Test
  void onANarrowLinkABacklogArrivesInOrderSoThatItsSenderCanRefillIt() {
    out.mbit = 2;
    near.sendBacklog(new Flow(), 1 << 20);
    wan.run(6 * SECOND);
    Flow first = near.sendBacklog(new Flow(), 1);
    wan.run(900 * MS);
    Flow second = near.sendBacklog(new Flow(), 1);
    wan.run(10 * SECOND);

    assertThat(second.lastArrivedAt - first.lastArrivedAt).isGreaterThan(SECOND);
  }

  @Test
  void aPieceThatHasUsedUpItsParityIsNotToppedUpWithShardsThatHaveArrived() {
    var flow = new Flow();
    int[] shards = {0};
    out.loses = datagram -> datagram.hasShard() && ++shards[0] > 100 && shards[0] <= 256;
    near.send(flow, 128 * Cut.SHARD_BYTES);
    wan.run(60 * SECOND);

    assertThat(flow.percentileMs(100)).isLessThan(3000);
  }

  @ParameterizedTest
  @CsvSource({"1100,20", "140000,20", "4000000,20", "1100,340", "140000,340", "4000000,340"})
  void aPathThatDropsOnlyBigDatagramsFallsSilentUntilItIsMended(int size, int tripMs) {
    End end = wan.connect(new Crowd(), out, new Crowd(), back, tripMs * MS);
    end.peer().replyWith(50);
    end.sendFor(30 * SECOND, 10, () -> 50);
    wan.run(2 * SECOND);
    out.loses = datagram -> datagram.getSerializedSize() > 1000;
    var big = new Flow();
    end.send(big, size);
    wan.run(10 * SECOND);
    assertThat(end.link.isSilent(wan.now)).isTrue();

    out.loses = _ -> false;
    wan.run(20 * SECOND);
    assertThat(end.link.isSilent(wan.now)).isFalse();
    assertThat(big.tookUs).hasSize(1);
  }

  @Test
  void aReaderThatStopsHoldsTheSenderBack() {
    near.peer().reads = false;
    Flow backlog = near.sendBacklog(new Flow(), 48 << 20);
    wan.run(20 * SECOND);
    assertThat(near.link.unsentBytes()).isBetween(16L << 20, 17L << 20);

    near.peer().reads = true;
    near.peer().flush();
    wan.run(20 * SECOND);
    assertThat(backlog.tookUs).hasSize(backlog.sent);
  }

  @Test
  void manyBacklogsForAReaderThatStopsFitOneBoundAndAllArriveLater() {
    var hub = new Crowd();
    var backlog = new Flow();
    var ends =
        Stream.generate(() -> wan.connect(new Crowd(), out, hub, back, TRIP)).limit(10).toList();
    for (End end : ends) {
      end.peer().reads = false;
      end.sendBacklog(backlog, 12 << 20);
    }
    wan.run(15 * SECOND);
    assertThat(hub.freeWeight()).isBetween(0L, 12L << 20);

    for (End end : ends) {
      end.peer().reads = true;
      end.peer().flush();
    }
    wan.run(20 * SECOND);
    assertThat(backlog.tookUs).hasSize(backlog.sent);
    assertThat(hub.freeWeight()).isEqualTo(Crowd.ROOM);
  }

  @Test
  void aReaderThatIsBehindGetsSmallMessagesFirstButNotOnly() {
    near.peer().reads = false;
    near.sendBacklog(new Flow(), 4 << 20);
    wan.run(2 * SECOND);
    near.sendFor(SECOND, 500, () -> 8000);
    wan.run(2 * SECOND);

    var sizes = Stream.generate(near.peer().link::take).limit(100).map(it -> it.length).toList();
    assertThat(sizes.getFirst().longValue()).isEqualTo(8000);
    assertThat(sizes.stream().filter(size -> size > 8000).count()).isBetween(2L, 4L);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void everySizeArrivesWholeThoughAThirdIsLost(boolean hasLargePackets) {
    lose(0.33, 1);
    wan.hasLargePackets = hasLargePackets;
    End end = wan.connect(new Crowd(), out, new Crowd(), back, TRIP);
    var flow = new Flow();
    for (int size = 8; size < 1 << 20; size += 1 + size / 7) {
      end.send(flow, size);
    }
    wan.run(600 * SECOND);

    assertThat(flow.tookUs).hasSize(flow.sent);
  }

  private void exchangeEachSecond(int times) {
    for (int i = 0; i < times; i++) {
      near.send(new Flow(), 200);
      wan.run(SECOND);
    }
  }

  private static double shareOver(long ms, List<Flow> flows) {
    return flows.stream().mapToDouble(flow -> flow.over(ms)).sum()
        / flows.stream().mapToInt(flow -> flow.sent).sum();
  }

  private void lose(double share, int burst) {
    out.losing(share, burst);
    back.losing(share, burst);
  }
}
