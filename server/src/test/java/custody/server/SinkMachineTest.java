package custody.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import custody.api.Federation;
import custody.core.Committed;
import custody.core.Format;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.Setting;
import custody.core.log.ClockReading;
import custody.core.log.Command;
import custody.core.log.HistoryRow;
import custody.core.log.JudgeMark;
import custody.core.log.OffsiteEnd;
import custody.core.log.OffsiteFile;
import custody.core.log.ShardNote;
import custody.core.log.SinkMessage;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.server.migration.MigratingSink;
import custody.server.offsite.OffsiteLocation;
import custody.server.offsite.SeenLog;
import custody.server.offsite.UnbegunLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SinkMachineTest {
  private static final String SHARD = Shard.WHOLE.site();

  @Test
  void aReplicaThatWouldGiveTheDatabaseUpTakesTheLeadFromNoneThatFeedsIt(@TempDir Path archive) {
    assertThat(machine("none", archive).equipment())
        .isLessThan(machine("jdbc:postgresql://localhost/ledger", null).equipment());
  }

  @Test
  void aReplicaThatHasTheOffsiteLogLeadsBeforeOneThatHasAllElse() {
    var allElse = Map.of("ledger", "jdbc:postgresql://localhost/ledger", "archive", "/archive");

    assertThat(machine(Map.of("offsite", "/offsite")).equipment())
        .isGreaterThan(machine(allElse).equipment());
  }

  @Test
  void aFollowerIsBetterThanAFailingLeaderOnlyIfItReachesWhatFails(@TempDir Path root)
      throws Exception {
    SinkMachine machine = machine(Map.of(Setting.OFFSITE, root.toString()));
    int well = machine.equipment();
    var question = ClockReading.newBuilder().setChecksOffsiteLog(true).setShippingFails(true);
    Callable<Integer> whenAsked =
        () -> {
          machine.onMessage(2, SinkMessage.newBuilder().setClock(question).build().toByteString());
          return machine.equipment();
        };

    assertThat(whenAsked.call()).isLessThan(well);

    assertThat(OffsiteLocation.of(root).initialize(SHARD)).isTrue();
    await().atMost(Duration.ofMinutes(2)).until(() -> whenAsked.call() == well);
  }

  @Test
  void theArchiveIsInTheOffsiteDirectoryUnlessItHasItsOwn() {
    assertThat(SinkSettings.of(Map.of("offsite", "/o")).archive()).hasToString("/o");
    assertThat(SinkSettings.of(Map.of("offsite", "/o", "archive", "/a")).archive())
        .hasToString("/a");
    assertThat(SinkSettings.of(Map.of("offsite", "none")).archive()).isNull();
  }

  @Test
  void rowsThatHaveAHaltAreCondemnedBeforeAnyEntryIsApplied() {
    var rows = new MemoryStore();
    rows.put(Key.of('e'), HistoryRow.newBuilder().setHalted("restored").build());
    SinkMachine machine = machine(null, null);

    machine.load(rows);

    assertThat(machine.isCondemned()).isTrue();
  }

  @Test
  void aHaltIsKnownByItsEntryBeforeThatIsApplied() {
    Command halt = Command.newBuilder().setJudgeMark(JudgeMark.getDefaultInstance()).build();
    Command other = Command.newBuilder().setFreePayments(1).build();
    SinkMachine machine = machine(null, null);

    assertThat(machine.condemns(new Committed(Committed.entry(0, List.of(other, halt))))).isTrue();
    assertThat(machine.condemns(new Committed(Committed.entry(0, List.of(other))))).isFalse();
  }

  @Test
  void aReplicaThatIsStillApplyingItsLogAnswersForItsClockUnlessItsRowsMustDecide() {
    Machine machine = new MigratingSink(machine(null, null));
    Predicate<ClockReading.Builder> overtakes =
        it ->
            machine.mayOvertakeEntries(
                SinkMessage.newBuilder().setClock(it).build().toByteString());

    assertThat(overtakes).accepts(ClockReading.newBuilder().setChecksOffsiteLog(true));
    assertThat(overtakes)
        .rejects(ClockReading.newBuilder())
        .rejects(ClockReading.newBuilder().setChecksOffsiteLog(true).setTimeMs(1));
  }

  @Test
  void aRestartedReplicaIsUnnotedUntilItAppliesANoteThatHasItsProcess() {
    long own = new ClockExchange(new NoSiblings(), SinkSettings.of(Map.of()), null).process();
    var rows = new MemoryStore();
    rows.put(Key.of('w'), noteOf(own + 1));
    Machine machine = new MigratingSink(machine(null, null));

    machine.load(rows);
    assertThat(machine.isUnnoted()).isTrue();

    follow(machine, noteOf(own + 2));
    assertThat(machine.isUnnoted()).isTrue();

    follow(machine, noteOf(own));
    assertThat(machine.isUnnoted()).isFalse();
  }

  @Test
  void soIsOneThatIsStillReplayingUpToTheFirstNote() {
    SinkMachine machine = machine(null, null);
    machine.load(new MemoryStore());
    assertThat(machine.isUnnoted()).isTrue();
  }

  @Test
  void noNoteIsAwaitedWhileTheLeaderSaysThatItIsWaiting() {
    SinkMachine machine = machine(null, null);
    machine.load(new MemoryStore());

    for (boolean waiting : List.of(true, false)) {
      var question = ClockReading.newBuilder().setWaiting(waiting);
      machine.onMessage(2, SinkMessage.newBuilder().setClock(question).build().toByteString());
      assertThat(machine.isUnnoted()).isEqualTo(!waiting);
    }
  }

  @Test
  void oldDataBesideALogThatHasBegunGivesItsClockOnlyToALeaderThatChecksTheLog(@TempDir Path root)
      throws IOException {
    var directory = OffsiteLocation.of(root);
    var first = OffsiteFile.newBuilder().setEnd(OffsiteEnd.newBuilder().setFile(1)).build();
    var atOnce = new Offsite(directory.storage(SHARD), work -> work.get().run());
    var unbegun = new UnbegunLog(atOnce, SHARD);
    assertThat(unbegun.isShown()).as("while the storage is not mounted").isFalse();
    assertThat(directory.initialize(SHARD)).isTrue();
    assertThat(unbegun.isShown()).isTrue();
    assertThat(new LogFiles(directory.storage(SHARD)).append(first)).isTrue();
    assertThat(new UnbegunLog(atOnce, SHARD).isShown()).isFalse();

    var siblings = new NoSiblings();
    SinkMachine machine = machineAmong(Map.of(Setting.OFFSITE, root.toString()), siblings);
    machine.load(new MemoryStore());
    machine.follow(new Committed(Format.V4.entry(0)));
    for (boolean checks : List.of(false, true)) {
      var question = ClockReading.newBuilder().setChecksOffsiteLog(checks);
      machine.onMessage(2, SinkMessage.newBuilder().setClock(question).build().toByteString());
      assertThat(siblings.hasTold()).isEqualTo(checks);
    }
  }

  @Test
  void butAProcessThatIsInTheLogGivesItThoughTheStorageIsAway(@TempDir Path mountPoint) {
    var siblings = new NoSiblings();
    long own = new ClockExchange(siblings, SinkSettings.of(Map.of()), null).process();
    SinkMachine machine = machineAmong(Map.of(Setting.OFFSITE, mountPoint.toString()), siblings);
    machine.load(new MemoryStore());
    var question = SinkMessage.newBuilder().setClock(ClockReading.getDefaultInstance());

    for (long logged : List.of(own + 1, own)) {
      Command note = Command.newBuilder().setNoteShard(noteOf(logged)).build();
      machine.follow(new Committed(Committed.entry(Format.V4, 0, List.of(note))));
      machine.onApplied();
      machine.onMessage(2, question.build().toByteString());
      assertThat(siblings.hasTold()).isEqualTo(logged == own);
    }
  }

  @Test
  void aReplicaTellsItsLeaderWhichLogItSees(@TempDir Path root) throws IOException {
    var directory = OffsiteLocation.of(root);
    var atOnce = new Offsite(directory.storage(SHARD), work -> work.get().run());
    var siblings = new NoSiblings();
    var clocks = new ClockExchange(siblings, SinkSettings.of(Map.of()), new SeenLog(atOnce, SHARD));
    var question = ClockReading.newBuilder().setWantsOffsiteLog(true).build();

    clocks.onMessage(2, question);
    assertThat(directory.initialize(SHARD)).isTrue();
    clocks.onMessage(2, question);

    assertThat(siblings.told)
        .map(message -> ((SinkMessage) message).getClock())
        .allMatch(ClockReading::hasOffsiteLog)
        .map(ClockReading::getOffsiteLog)
        .containsExactly(ByteString.EMPTY, new LogFiles(directory.storage(SHARD)).id(SHARD));
  }

  @Test
  void norAfterAHalt() {
    var rows = new MemoryStore();
    SinkMachine machine = machine(null, null);

    rows.put(Key.of('w'), noteOf(2));
    rows.put(Key.of('e'), HistoryRow.newBuilder().setHalted("restored").build());
    machine.load(rows);
    assertThat(machine.isUnnoted()).isFalse();
  }

  private static ShardNote noteOf(long process) {
    return ShardNote.newBuilder()
        .addProcesses(ShardNote.Process.newBuilder().setId(process))
        .build();
  }

  private static void follow(Machine machine, ShardNote note) {
    Command command = Command.newBuilder().setNoteShard(note).build();
    machine.follow(new Committed(Committed.entry(0, List.of(command))));
    machine.onApplied();
  }

  private static SinkMachine machine(@Nullable String ledger, @Nullable Path archive) {
    var given = new HashMap<String, String>();
    given.put(Setting.LEDGER, ledger);
    given.put(Setting.ARCHIVE, Objects.toString(archive, null));
    return machine(given);
  }

  private static SinkMachine machine(Map<String, String> settings) {
    return machineAmong(settings, new NoSiblings());
  }

  private static SinkMachine machineAmong(Map<String, String> settings, Siblings siblings) {
    return new SinkMachine(
        Shard.WHOLE,
        Federation.getDefaultInstance(),
        Ledger.TINY_CACHE_BYTES,
        SinkSettings.of(settings),
        siblings);
  }
}
