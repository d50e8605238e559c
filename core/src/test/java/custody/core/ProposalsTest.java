package custody.core;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Limits;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProposalsTest {
  private final ScriptedHost host = new ScriptedHost();
  private final Proposals<String> proposals = new Proposals<>(host, () -> Format.NEWEST);
  private final List<String> heard = new ArrayList<>();

  private static Command.Builder command(String text) {
    return Command.newBuilder().setReclaim(text);
  }

  @Test
  void waitingCommandsShareAnEntryAndEachHearsItsOwnResult() {
    proposals.submit(command("a"), result -> heard.add("a:" + result));
    proposals.submit(command("b"), result -> heard.add("b:" + result));
    proposals.flush();
    proposals.onApplied(List.of("1", "2"));

    assertThat(host.proposed).hasSize(1);
    assertThat(heard).containsExactly("a:1", "b:2");
  }

  @Test
  void commandsThatGoTogetherShareAnEntryThoughItIsFull() {
    proposals.submitWithNext(command("x".repeat(1 << 20)));
    proposals.submitWithNext(command("b"));
    proposals.submit(command("c"));
    proposals.submit(command("d"));
    proposals.flush();

    assertThat(host.proposed).map(entry -> entry.getCommandsCount()).containsExactly(3, 1);
  }

  @Test
  void aFullPipelineHoldsCommandsUntilAnEntryIsApplied() {
    for (int submitted = 0; submitted < Proposals.ENTRIES_IN_FLIGHT; submitted++) {
      proposals.submit(command("early"));
      proposals.flush();
    }
    proposals.submit(command("late"));
    proposals.flush();
    assertThat(host.proposed).hasSize(Proposals.ENTRIES_IN_FLIGHT);

    proposals.onApplied(List.of("ok"));
    proposals.flush();
    assertThat(host.proposed.getLast().getCommands(0).getReclaim()).isEqualTo("late");
  }

  @Test
  void shortOfCpuCommandsGatherButNotForANewLeadersFirstEntriesNorOnceTheyFillOne() {
    host.cpuWaitShare = 0.5;
    for (int entry = 0; entry < Gathering.FIRST_ENTRIES_OF_TERM; entry++) {
      proposals.submit(command("first"));
      proposals.flush();
      assertThat(host.proposed).hasSize(entry + 1);
      proposals.onApplied(List.of("ok"));
    }
    host.proposed.clear();

    for (int command = 0; command < 3; command++) {
      proposals.submit(command("later"));
      host.nowMs += 20;
      proposals.flush();
    }
    proposals.submit(command("x".repeat(1 << 20)));
    proposals.flush();

    assertThat(host.proposed).map(entry -> entry.getCommandsCount()).containsExactly(3, 1);
  }

  @Test
  void starvedOfCpuTheGapGrowsOnlyWhileItGathersCommands() {
    var starved = new Proposals<String>(host, () -> Format.NEWEST, () -> 20);
    host.cpuWaitShare = 0.5;

    int ofManyCallers = countEntries(starved, /* hasOneCaller= */ false);
    boolean wasFarOff = starved.isNextEntryFarOff();
    int ofOneCaller = countEntries(starved, /* hasOneCaller= */ true);

    assertThat(ofManyCallers).isBetween(24, 26);
    assertThat(wasFarOff).isTrue();
    assertThat(ofOneCaller).isGreaterThan(150);
    assertThat(starved.isNextEntryFarOff()).isFalse();
  }

  /** In ten seconds, after as many to settle. It ends just after an entry. */
  private int countEntries(Proposals<String> starved, boolean hasOneCaller) {
    int entries = 0;
    boolean isAnswered = true;
    for (int ms = 0; ms < 20_000 || !isAnswered; ms += 10) {
      host.nowMs += 10;
      if (isAnswered || !hasOneCaller) {
        starved.submit(command("move"));
      }
      starved.flush();
      isAnswered = !host.proposed.isEmpty();
      if (isAnswered) {
        starved.onApplied(nCopies(host.proposed.removeFirst().getCommandsCount(), "ok"));
        entries += ms >= 10_000 ? 1 : 0;
      }
    }
    return entries;
  }

  @Test
  void anUnhurriedCommandRidesAheadOfTheNextUrgentOne() {
    proposals.submitUnhurried(command("unhurried"), heard::add);
    proposals.flush();
    assertThat(host.proposed).isEmpty();

    proposals.submit(command("urgent"));
    proposals.flush();
    assertThat(host.proposed.getFirst().getCommandsList())
        .extracting(Command::getReclaim)
        .containsExactly("unhurried", "urgent");
  }

  @Test
  void anUnhurriedCommandGoesAloneInTheEnd() {
    proposals.submitUnhurried(command("unhurried"), heard::add);
    host.nowMs += 1000;
    proposals.flush();
    assertThat(host.proposed).hasSize(1);
  }

  @Test
  void anUrgentCommandOvertakesABulkBacklogAndResultsStillFindTheirOwners() {
    String megabyte = "x".repeat(1 << 20);
    for (int i = 0; i < 20; i++) {
      proposals.submitBulk(command(megabyte), result -> heard.add("bulk:" + result));
    }
    proposals.flush();
    int ahead = host.proposed.size();

    proposals.submit(command("urgent"), result -> heard.add("urgent:" + result));
    proposals.flush();

    assertThat(host.proposed.get(ahead).getCommands(0).getReclaim()).isEqualTo("urgent");
    IntStream.rangeClosed(0, ahead).forEach(entry -> proposals.onApplied(List.of("" + entry)));
    assertThat(heard).startsWith("bulk:0").endsWith("urgent:" + ahead);
  }

  @Test
  void onlyFullEntriesOfABacklogGoBeyondTheUsualNumberInFlight() {
    String run = "x".repeat(256 << 10);
    for (int i = 0; i < 40; i++) {
      proposals.submitBulk(command(run), heard::add);
      proposals.flush();
    }

    assertThat(host.proposed)
        .extracting(entry -> entry.getCommandsCount())
        .containsExactly(1, 1, 1, 3, 3, 3, 3);
  }

  @Test
  void anUrgentCommandWaitsBehindOnlyAFewPiecesOfABigState() {
    var create = CreateJob.newBuilder().setState(ByteString.copyFrom(new byte[Limits.STATE_BYTES]));
    proposals.submitBulk(Command.newBuilder().setCreate(create), heard::add);
    proposals.flush();
    proposals.submit(command("urgent"));
    proposals.flush();
    assertThat(host.proposed.getLast().getCommands(0).getReclaim()).isEqualTo("urgent");

    for (int entry = 0; entry < host.proposed.size(); entry++) {
      proposals.onApplied(nCopies(host.proposed.get(entry).getCommandsCount(), "" + entry));
      proposals.flush();
    }
    assertThat(host.proposed)
        .allMatch(entry -> entry.getSerializedSize() < Cutting.PIECE_BYTES + 100);
    assertThat(heard).containsExactly("" + (host.proposed.size() - 1));
  }

  @Test
  void aBigStateFillsItsEntriesWhileASmallBulkCommandWaitsBehindIt() {
    var create = CreateJob.newBuilder().setState(ByteString.copyFrom(new byte[Limits.STATE_BYTES]));
    proposals.submitBulk(Command.newBuilder().setCreate(create), heard::add);
    proposals.submitBulk(command("behind"), heard::add);
    proposals.flush();

    assertThat(host.proposed).extracting(entry -> entry.getCommandsCount()).containsOnly(6);
  }

  @Test
  void aBacklogOfBigStatesFillsItsEntries() {
    var create = CreateJob.newBuilder().setState(ByteString.copyFrom(new byte[Limits.STATE_BYTES]));
    proposals.submitBulk(Command.newBuilder().setCreate(create), heard::add);
    proposals.submitBulk(Command.newBuilder().setCreate(create), heard::add);
    proposals.flush();

    assertThat(host.proposed)
        .extracting(entry -> entry.getCommandsCount())
        .containsExactly(6, 6, 6, 6, 6, 3);
  }

  @Test
  void twoCommandsOfTheLargestSizeNeverShareAnEntry() {
    String largest = "x".repeat(Limits.REQUEST_BYTES);
    proposals.submit(command(largest));
    proposals.submitBulk(command(largest), heard::add);
    proposals.flush();
    assertThat(host.proposed).extracting(entry -> entry.getCommandsCount()).containsExactly(1, 1);
  }

  @Test
  void aBacklogIsReportedAndClearsAsEntriesAreApplied() {
    String megabyte = "x".repeat(1 << 20);
    for (int i = 0; i < 40; i++) {
      proposals.submit(command(megabyte));
    }
    assertThat(proposals.isBacklogged()).isTrue();

    for (int i = 0; i < 40; i++) {
      proposals.flush();
      proposals.onApplied(List.of("ok"));
    }
    assertThat(proposals.isBacklogged()).isFalse();
    assertThat(host.proposed).hasSize(40);
  }
}
