package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.GetSinkRequest;
import custody.api.Request;
import custody.api.SinkInfo;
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

  private SinkInfo info() {
    var request = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()).build();
    return new Call(world, sink, new Caller(SINK, Caller.Role.AUDITOR, "a"), request)
        .await()
        .getGetSink();
  }
}
