package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.GetDrainReply;
import custody.api.MoveReply;
import custody.api.OrderTakeoverRequest;
import custody.api.PreviewDrainRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SendToJobRequest;
import custody.api.UndoDrainRequest;
import custody.core.zone.Drains;
import custody.core.zone.ZoneRoom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No caller fills a site's disks, and a site that is full still pays and settles its moves. */
final class SmallDisksTest extends Script {
  private static final int STATE_BYTES = 128 << 10;
  private static final int MARGIN_BYTES = 8 * STATE_BYTES;
  private static final int HOUR_MS = 3_600_000;
  private static final long AMPLE = 1L << 40;

  private final SimulatedSink sink = world.sinks.getFirst();
  private int names;

  SmallDisksTest() {
    sink.setUpOffsiteLog();
  }

  @AfterEach
  @Override
  void settle() {
    for (SimulatedSite<?> site : world.sites()) {
      assertThat(site.disk.leastFreeBytes()).as("the least free in %s", site.name).isPositive();
      site.disk.limit(MARGIN_BYTES, AMPLE);
    }
    super.settle();
  }

  @Test
  void aZoneThatIsShortOfDiskStoresNoCheckpoint() {
    z1.operator.create("fast", "eu", 50, PayingJob.FOR_EVER, STATE_BYTES).await();
    z1.disk.limit(MARGIN_BYTES, -MARGIN_BYTES / 2);
    seconds(1);

    seconds(10);
    assertThat(z1.view().storedStep("fast")).isZero();

    z1.disk.limit(MARGIN_BYTES, AMPLE);
    until(() -> z1.view().storedStep("fast") > 0);
    z1.operator.retire("fast").await();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noMixOfWorkFillsADisk(long seed) {
    var dice = new Dice(seed);
    List<SimulatedZone> zones = List.of(z1, z2, z3);
    zones.forEach(zone -> createPausedLive(zone, "till-" + zone.name));
    world.sites().forEach(site -> leaveRoomFor(dice.between(4, 30), site));
    for (int round = 0; round < 40; round++) {
      SimulatedZone zone = dice.pick(zones);
      SimulatedZone other = dice.pick(zones.stream().filter(it -> !it.equals(zone)).toList());
      switch (dice.between(0, 9)) {
        case 0, 1, 2 -> create(zone, dice.between(1, 24));
        case 3, 4 -> zone.operator.drain(drainOfBigJobs(other));
        case 5 -> zone.operator.setStandbys(0, other.name);
        case 6, 7 -> {
          for (int calls = dice.between(1, 60); calls > 0; calls--) {
            send(zone, "till-" + zone.name);
          }
        }
        case 8 -> zone.replaceLeader();
        default -> {
          takeOver(zone);
          seconds(dice.between(1, 5));
          network.heal();
          undoTakeover(zone, other);
        }
      }
      world.time.runFor(dice.spread(10, 8000));
    }

    assertThat(world.calls)
        .as("the work was more than fits")
        .filteredOn(Call::isAnswered)
        .anyMatch(call -> call.await().getRefusal().getMessage().contains("short of disk"));
  }

  @Test
  void aDrainAndItsDryRunSendOnlyWhatFitsAndNameTheRest() {
    create(z1, 40).forEach(Call::await);
    leaveRoomFor(15, z2);
    seconds(3);
    DrainPlan.Builder plan = drainOfBigJobs(z2);

    DrainPreview preview = dryRun(plan);
    z1.operator.drain(plan).await();
    GetDrainReply end = awaitEnd(z1, plan.getId());

    assertThat(preview.getDestinationsMap().get("z2")).isBetween(14L, 15L);
    assertThat(preview.getBlockedMap()).containsOnlyKeys(ZoneRoom.lackOfDisk("z2"));
    assertThat(end.getDrain().getMoved()).isBetween(12L, 15L);
    assertThat(end.getLeftJobsList())
        .hasSize(40 - (int) end.getDrain().getMoved())
        .allMatch(job -> job.getReason().equals(ZoneRoom.lackOfDisk("z2")));
    assertThat(z2.operator.getZone().await().getGetZone().getFull()).isTrue();
  }

  @Test
  void aJobThatWasSealedBeforeItsReceiverFilledGoesBack() {
    network.cut("z1", "z2");
    Call move = z1.operator.move(JOB, "z2");
    until(() -> z1.view().countUnsettledTo("z2") == 1);
    leaveRoomFor(0, z2);
    network.heal();

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.RETURNED);
    assertThat(move.await().getMove().getDetail()).contains(ZoneRoom.lackOfDisk("z2"));
    assertPaysIn(z1);
  }

  @Test
  void aFullZoneRefusesCreatesAndCanStillBeDrained() {
    leaveRoomFor(10, z1);

    List<Reply> replies = create(z1, 30).stream().map(Call::await).toList();

    assertThat(replies)
        .filteredOn(Reply::hasRefusal)
        .hasSizeBetween(20, 21)
        .allMatch(it -> it.getRefusal().getMessage().contains(ZoneRoom.lackOfDisk("z1")));
    awaitPayment(JOB);
    z1.operator.drain(DrainPlan.newBuilder().setId("all")).await();
    assertThat(awaitEnd(z1, "all").getLeftJobsList()).isEmpty();
  }

  @Test
  void aFullZoneLogsNoStateOfTheJobsThatADrainGetsBack() {
    List<String> jobs = createPaying(20, STATE_BYTES, PayingJob.FOR_EVER);
    skipCanariesTo(z2);
    stopJobsFirstIn(z1);
    network.cut("z1", "z2");
    z1.operator.drain(drainOfBigJobs(z2)).await();
    until(() -> z1.view().countUnsettledTo("z2") >= 6);

    leaveRoomFor(0, z2);
    network.heal();
    until(() -> count(RecordType.RETURN) >= 6);

    assertThat(z1.disk.leastFreeBytes()).isPositive();
    jobs.forEach(this::awaitPayment);
  }

  @Test
  void aFullZoneSealsJobsWithTheStatesThatItHasStored() {
    List<String> jobs = createPaying(20, STATE_BYTES, PayingJob.FOR_EVER);

    List<Call> moves = jobs.stream().map(job -> z1.operator.move(job, "z2")).toList();

    assertThat(moves).allMatch(move -> move.outcome() == MoveReply.Outcome.DONE);
    assertThat(z1.disk.leastFreeBytes()).isPositive();
    jobs.forEach(this::awaitPayment);
  }

  @Test
  void aDryRunCountsStatesThatHaveGrownSinceTheyWereStored() {
    createPaying(20, PayingJob.SMALL, PayingJob.growingTo(STATE_BYTES));
    assertThat(dryRun(drainOfBigJobs(z2)).getStateBytes()).isEqualTo(20L * STATE_BYTES);

    leaveRoomFor(5, z2);
    seconds(3);
    assertThat(dryRun(drainOfBigJobs(z2)).getDestinationsMap().get("z2")).isBetween(4L, 5L);
  }

  @Test
  void aStandbyStoresTheCopiesThatFitSaysWhyNoMoreAndTakesThoseOver() {
    List<String> jobs = createAndAwait(z1, 30);
    leaveRoomFor(10, z2);
    z1.operator.setStandbys(0, "z2").await();
    seconds(20);

    var protection = z1.operator.getZone().await().getGetZone().getProtection();
    assertThat(protection.getProtectedJobs()).isBetween(9L, 11L);
    assertThat(protection.getStandbys(0).getProblem()).isEqualTo("is short of disk");

    takeOver(z1);
    until(() -> jobs.stream().filter(z2.view()::holds).count() >= 9);
  }

  @Test
  void undoingATakeoverNeedsNoDiskForBothStatesOfEachJob() {
    List<String> jobs = createAndAwait(z1, 24);
    z1.operator.setStandbys(0, "z2").await();
    seconds(10);
    // z2's own standby never gets a copy, so z1 must keep its old states.
    z2.operator.setStandbys(0, "z3").await();
    leaveRoomFor(0, z3);
    takeOver(z1);
    until(() -> jobs.stream().allMatch(z2.view()::holds));
    network.heal();
    until(() -> jobs.stream().noneMatch(z1.view()::holds));
    leaveRoomFor(9, z1);

    String id = undoTakeover(z1, z2);

    within(
        600_000,
        () ->
            z2.view().drains().stream()
                .anyMatch(it -> it.getPlan().getId().equals(id) && Drains.hasEnded(it)));
    assertThat(jobs).allMatch(z1.view()::holds);
  }

  @Test
  void theSinkRefusesInstructionsBeforeItStopsPaying() {
    createPausedLive(z1, "till");
    leaveRoomFor(4, sink);

    List<Reply> replies = IntStream.range(0, 40).mapToObj(_ -> send(z1, "till").await()).toList();

    assertThat(replies.getFirst().getSendToJob().getAcceptedCount()).isOne();
    assertThat(replies.getLast().getRefusal().getMessage()).contains("sink is short of disk");
    seconds(1);
    assertThat(z1.operator.create("new", "eu").await().getRefusal().getMessage())
        .contains("sink is short of disk");
    awaitPayment(JOB);
    moveAndWait(z1, z2);
  }

  @Test
  void theSinkKeepsDiskForConsumingTheInstructionsThatItAccepts() {
    createPausedLive(z1, "till");
    leaveRoomFor(24, sink);
    long accepted =
        IntStream.range(0, 60).filter(_ -> !send(z1, "till").await().hasRefusal()).count();

    z1.operator.live().setPaused("till", false).await();
    until(() -> world.books.live("till").consumed() == accepted);

    assertThat(accepted).isGreaterThan(20);
    // The inbox's rows may not have been compacted away yet.
    assertThat(sink.disk.freeBytes() - accepted * 60_000).isGreaterThan(MARGIN_BYTES / 2);
    awaitPayment(JOB);
  }

  @Test
  void aRestartedSinkStillCountsTheInstructionsThatWait() {
    createPausedLive(z1, "till");
    createPausedLive(z1, "other");
    leaveRoomFor(24, sink);
    while (!send(z1, "till").await().hasRefusal()) {}

    sink.replaceLeader();
    awaitPayment(JOB);

    assertThat(send(z1, "other").await().getRefusal().getMessage()).contains("short of disk");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aZoneThatFloodsTheSinkLeavesRoomForTheOthers(boolean isPaused) {
    createPausedLive(z1, "till");
    createPausedLive(z2, "quiet");
    z1.operator.live().setPaused("till", isPaused).await();
    leaveRoomFor(24, sink);
    while (!send(z1, "till").await().hasRefusal()) {}
    seconds(2);

    assertThat(send(z2, "quiet").await().getSendToJob().getAcceptedCount()).isOne();
    assertThat(z2.operator.create("new", "eu").await().hasRefusal()).isFalse();
  }

  @Test
  void paymentsWaitRatherThanFillTheSinksLastDisk() {
    sink.disk.limit(MARGIN_BYTES, -MARGIN_BYTES / 2);
    seconds(1);
    Call move = z1.operator.move(JOB, "z2");
    assertPaysNothingFor(10);
    assertThat(lineage()).isEqualTo("z1 CREATE");

    leaveRoomFor(4, sink);
    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertPaysIn(z2);
  }

  private static void leaveRoomFor(int states, SimulatedSite<?> site) {
    site.disk.limit(MARGIN_BYTES, ZoneRoom.diskBytesOf(2L * states, (long) states * STATE_BYTES));
  }

  private List<Call> create(SimulatedZone zone, int count) {
    var calls = new ArrayList<Call>();
    while (calls.size() < count) {
      calls.add(zone.operator.create("big-" + ++names, "big", HOUR_MS, 0, STATE_BYTES));
    }
    return calls;
  }

  /** Leaves z1 with no disk for checkpoints, and waits until each job has a newer state. */
  private List<String> createPaying(int count, int stateBytes, int steps) {
    List<String> jobs = IntStream.range(0, count).mapToObj(_ -> "big-" + ++names).toList();
    jobs.stream()
        .map(job -> z1.operator.create(job, "big", 4000, steps, stateBytes))
        .toList()
        .forEach(Call::await);
    z1.disk.limit(MARGIN_BYTES, -MARGIN_BYTES / 2);
    seconds(7);
    assertThat(jobs).allMatch(job -> world.books.steps(job) > z1.view().storedStep(job));
    return jobs;
  }

  private List<String> createAndAwait(SimulatedZone zone, int count) {
    int first = names + 1;
    create(zone, count).forEach(Call::await);
    return IntStream.rangeClosed(first, names).mapToObj(it -> "big-" + it).toList();
  }

  private void createPausedLive(SimulatedZone zone, String job) {
    seconds(3);
    zone.operator.createLive(job, "eu", HOUR_MS).await();
    until(() -> world.books.steps(job) == 1);
    zone.operator.live().setPaused(job, true).await();
  }

  private Call send(SimulatedZone zone, String job) {
    var send = SendToJobRequest.newBuilder().setJob(job);
    String key = "key-" + ++names;
    send.addInstructionsBuilder()
        .setKey(key)
        .setBody(ByteString.copyFromUtf8(key + " ".repeat(60_000)));
    return zone.operator.call(Request.newBuilder().setSendToJob(send));
  }

  private DrainPlan.Builder drainOfBigJobs(SimulatedZone to) {
    return DrainPlan.newBuilder()
        .setId("drain-" + ++names)
        .putLabels("region", "big")
        .addTo(to.name);
  }

  private DrainPreview dryRun(DrainPlan.Builder plan) {
    var preview = PreviewDrainRequest.newBuilder().setPlan(plan);
    return z1.operator
        .call(Request.newBuilder().setPreviewDrain(preview))
        .await()
        .getPreviewDrain();
  }

  private void takeOver(SimulatedZone zone) {
    world.sites().stream()
        .filter(site -> !site.equals(zone))
        .forEach(site -> network.cut(zone.name, site.name));
    seconds(4);
    var order = OrderTakeoverRequest.newBuilder().setZone(zone.name);
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    new Call(world, sink, operator, Request.newBuilder().setOrderTakeover(order).build()).await();
  }

  private String undoTakeover(SimulatedZone home, SimulatedZone standby) {
    var undo = UndoDrainRequest.newBuilder().setId("undo-" + ++names);
    undo.getDrainBuilder().setZone(home.name).setTakeover(true);
    standby.operator.call(Request.newBuilder().setUndoDrain(undo));
    return undo.getId();
  }
}
