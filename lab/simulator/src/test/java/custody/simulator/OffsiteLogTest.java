package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.GetSinkRequest;
import custody.api.ListHeadsRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.WriteOffRequest;
import custody.core.log.OffsiteFile;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard that has paid already is given an off-site log. A reader follows its payments. */
final class OffsiteLogTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();
  private SimulatedSite.Backup beforeTheLog;
  private SimulatedOffsite offsite;
  private LedgerReader reader;

  @BeforeEach
  void setTheLogUp() {
    beforeTheLog = sink.backUp();
    offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    reader = new LedgerReader(world, sink);
    seconds(3);
  }

  @Test
  void movesAndWorkersDoNotWaitForTheStorageButReadersDo() {
    offsite.fail(100);
    seconds(3);
    long seen = reader.last();

    moveAndWait(z1, z2);
    assertPaysIn(z2);
    sink.replaceLeader();
    assertPaysIn(z2);
    seconds(5);

    assertThat(reader.last()).isEqualTo(seen).isLessThan(info().getPayments());
    offsite.heal();
    reader.checkCatchesUp();
    assertThat(offsite.hasBackup()).isTrue();
  }

  @Test
  void aRestoredShardHaltsThoughNoZoneCanTellItAndLeavesTheLogToTheTrueData() {
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    reader.checkCatchesUp();
    cutEveryZoneOff();
    SimulatedSite.Backup whole = sink.backUp();
    OffsiteFile last = offsite.lastFile();

    for (SimulatedSite.Backup backup : List.of(old, beforeTheLog)) {
      sink.restore(backup);
      seconds(15);
      assertThat(info().getHalted()).contains("the off-site log");
      assertThat(offsite.lastFile()).isEqualTo(last);
    }

    sink.restore(whole);
    world.heal();
    assertPaysIn(z1);
    reader.checkCatchesUp();
  }

  @Test
  void aShardThatIsRestoredToItsUnshippedEntriesShipsNoneWhileItWaits() {
    offsite.fail(100);
    awaitPayment(JOB);
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    seconds(2);
    SimulatedSite.Backup whole = sink.backUp();
    long position = offsite.lastFile().getEnd().getPosition();

    sink.restore(old);
    offsite.heal();
    seconds(15);

    assertThat(info().getHalted()).as("a zone has a later mark").isNotEmpty();
    assertThat(offsite.lastFile().getEnd().getPosition()).isEqualTo(position);
    sink.restore(whole);
    assertPaysIn(z1);
    reader.checkCatchesUp();
  }

  @Test
  void aCopyMadeWhileTheLogWasBehindWaitsForTheOneZoneThatKnowsBetter() {
    z2.operator.create("other", "eu").await();
    awaitPayment("other");
    Network.Tap others = cutOff("z2", "z3");
    offsite.fail(100);
    seconds(3);
    SimulatedSite.Backup old = sink.backUp();
    seconds(3);
    Network.Tap late = cutOff("z1");
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old, /* isTrueData= */ false);
    offsite.heal();
    others.remove();
    seconds(30);
    assertThat(info().getAwaitedZonesList()).containsExactly("z1");
    late.remove();
    until(sink::hasHalted);

    sink.restore(whole, /* isTrueData= */ true);
    assertPaysIn(z1);
  }

  @Test
  void onceTheLogHasCaughtUpAColdShardNeedsOnlyMostZones() {
    offsite.fail(100);
    seconds(3);
    offsite.heal();
    seconds(3);
    Network.Tap second = cutOff("z2");
    cutOff("z3");

    sink.restore(sink.backUp(), /* isTrueData= */ true);
    assertPaysNothingFor(20);

    second.remove();
    assertPaysIn(z1);
  }

  @Test
  void listingStrandedJobsShipsNothing() {
    z3.workers().forEach(SimulatedWorker::kill);
    var writeOff = WriteOffRequest.newBuilder().setZone("z3").setForce(true);
    assertThat(ask(Request.newBuilder().setWriteOff(writeOff)).hasWriteOff()).isTrue();
    cutEveryZoneOff();
    long position = offsite.lastFile().getEnd().getPosition();
    sink.replaceLeader();

    var stranded = ListHeadsRequest.newBuilder().setStrandedBy("z3");
    assertThat(ask(Request.newBuilder().setListHeads(stranded)).hasListHeads()).isTrue();
    assertThat(ask(Request.newBuilder().setWriteOff(writeOff)).hasWriteOff()).isTrue();

    assertThat(offsite.lastFile().getEnd().getPosition()).isEqualTo(position);
  }

  @Test
  void aColdShardWaitsForItsLogThoughEveryZoneHasAnswered() {
    offsite.fail(100);
    sink.restore(sink.backUp());

    seconds(1);
    assertPaysNothingFor(30);
    assertThat(info().getAwaiting()).endsWith("from its off-site log");

    offsite.heal();
    assertPaysIn(z1);
  }

  @Test
  @StartsWithFormat(sites = SINK)
  void nothingIsLoggedOrShippedUntilTheShardIsFinalized() {
    reader.checkCatchesUp();
    assertThat(info().getOffsite().getBegun()).isFalse();
    assertThat(offsite.lastFile().getEnd().getFile()).isZero();
    assertThat(sink.store().rows().keySet()).noneMatch(key -> "tu".indexOf(key.byteAt(0)) >= 0);

    sink.finalizeFormat();

    until(offsite::hasBackup);
    assertThat(info().getOffsite().getBegun()).isTrue();
  }

  private void cutEveryZoneOff() {
    network.hold(packet -> packet.to().equals(SINK) && !packet.from().equals(Call.CLIENT));
    seconds(2);
  }

  private Network.Tap cutOff(String... zones) {
    List<String> names = List.of(zones);
    Network.Tap tap = network.hold(it -> names.contains(it.from()) != names.contains(it.to()));
    seconds(2);
    return tap;
  }

  private SinkInfo info() {
    return ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance())).getGetSink();
  }

  private Reply ask(Request.Builder request) {
    return new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "a"), request.build())
        .await();
  }
}
