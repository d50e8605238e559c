package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.JobCopy;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.core.rows.CopyRow;
import custody.lineage.Hashes;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T13: a standby that lacks a job's copy gets one from whichever zone has a state of it. */
final class FetchCopyTest extends Script {
  @Test
  void theStateThatTheSenderKeptIsFetchedWhateverTheSendersRulesAndErasedOnceItIsNeedless() {
    arriveInZ2WithNoCopy();
    z1.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z3'")).await();
    CopyRow kept = requireNonNull(z1.view().copy(JOB));
    assertThat(requireNonNull(fetch()).getStateHash()).isEqualTo(kept.getStateHash());

    z2.operator.setStandbys(0).await();
    within(90_000, () -> z3.view().copy(JOB) == null);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void anotherStandbysCopyIsCheckedAgainstTheCreateOrTheLedger(int step) {
    z1.operator.setStandbys(0, "z2").await();
    seconds(10 + step);
    z1.operator.setStandbys(0, "z2", "z3").await();
    network.cut("z1", "z3");
    assertThat(requireNonNull(fetch()).getStep()).isEqualTo(step);
  }

  @Test
  void statesThatDoNotFitInOneAnswerComeInSeveral() {
    z1.operator.setStandbys(0, "z2").await();
    List<String> jobs = List.of("a", "b", "c", "d");
    jobs.forEach(
        job -> z1.operator.create(job, "eu", 3_600_000, PayingJob.FOR_EVER, 400_000).await());
    seconds(5);
    z1.operator.setStandbys(0, "z2", "z3").await();
    network.cut("z1", "z3");
    fetch(jobs);
    assertThat(jobs).allMatch(job -> z3.view().copy(job) != null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"note", "leave", "enter"})
  void noStateIsSentAgainstTheHoldersNoteOrEitherZonesRules(String bar) {
    arriveInZ2WithNoCopy();
    var _ =
        network.hold(
            packet -> packet.body() instanceof PeerCall call && call.getCopies().hasReport());
    (switch (bar) {
          case "note" -> z2.operator.setStandbys(0, "z1");
          case "leave" -> z2.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z3'"));
          default -> z3.operator.setPolicy(Policy.newBuilder().setEnter("from != 'z2'"));
        })
        .await();
    Network.Tap states = network.record(FetchCopyTest::givesState);
    assertThat(fetch()).isNull();
    assertThat(z1.view().copy(JOB)).isNotNull();
    assertThat(states.packets()).isEmpty();
  }

  @Test
  void aStateThatTheJobNeverHadIsNotBelieved() {
    arriveInZ2WithNoCopy();
    Network.Tap answers = network.hold(FetchCopyTest::givesState);
    assertThat(fetch()).isNull();

    PeerAnswer.Builder forged = ((PeerAnswer) answers.packets().getFirst().body()).toBuilder();
    JobCopy.Builder copy =
        forged.getCopiesBuilder().getFetchedBuilder(0).setState(PayingJob.loot());
    copy.setStateHash(Hashes.state(copy.getSalt(), copy.getState()));
    z3.hearAnswer(answers.packets().getFirst().from(), forged.build());
    seconds(2);
    assertThat(z3.view().copy(JOB)).isNull();
  }

  /** z3 is the standby of z2, and none of their copies gets through. */
  private void arriveInZ2WithNoCopy() {
    var _ =
        network.hold(
            packet -> packet.body() instanceof PeerCall call && call.getCopies().hasStore());
    z1.operator.setStandbys(0, "z2").await();
    z2.operator.setStandbys(0, "z3").await();
    seconds(2);
    moveAndWait(z1, z2);
  }

  private @Nullable CopyRow fetch() {
    fetch(List.of(JOB));
    return z3.view().copy(JOB);
  }

  private void fetch(List<String> jobs) {
    seconds(1);
    z3.deliver(term -> term.leader().standbys().newMissingStates().fetch(jobs));
    seconds(2);
  }

  private static boolean givesState(Packet packet) {
    return packet.body() instanceof PeerAnswer answer && answer.getCopies().getFetchedCount() > 0;
  }
}
