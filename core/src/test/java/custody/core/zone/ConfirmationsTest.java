package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Advanced;
import custody.api.Head;
import custody.core.rows.JobRow;
import custody.core.rows.UnconfirmedRow;
import custody.lineage.Hashes;
import org.junit.jupiter.api.Test;

class ConfirmationsTest {
  /**
   * Held from an Admit at position 2, which the sink has yet to confirm, like the Seal before it.
   */
  private static final JobRow ADMITTED =
      JobRow.newBuilder()
          .setStanding(JobRow.Standing.HELD)
          .setHead(
              Head.newBuilder()
                  .setPosition(2)
                  .setEpoch(2)
                  .setJob("job")
                  .setHash(Hashes.sha256(hash(2))))
          .addUnconfirmed(UnconfirmedRow.newBuilder().setPosition(1).setHash(hash(1)))
          .addUnconfirmed(UnconfirmedRow.newBuilder().setPosition(2).setHash(hash(2)))
          .build();

  private static JobRow after(JobRow row, Advanced answer) {
    ZoneJob job = JobRows.decode("job", row);
    Confirmations.takeIn(job, answer);
    return job.row();
  }

  private static boolean mayRun(JobRow row) {
    return JobRows.decode("job", row).mayRun();
  }

  private static ByteString hash(long position) {
    return ByteString.copyFromUtf8("record " + position);
  }

  private static Advanced.Builder answer(Advanced.Result result, long position) {
    return Advanced.newBuilder()
        .setResult(result)
        .setPosition(position)
        .setHash(hash(position))
        .setHeadPosition(position);
  }

  @Test
  void aJobMayRunOnlyOnceItsOpeningRecordIsTaken() {
    assertThat(mayRun(after(ADMITTED, answer(Advanced.Result.TAKEN, 1).build()))).isFalse();
    assertThat(mayRun(after(ADMITTED, answer(Advanced.Result.BEHIND, 2).build()))).isFalse();
    assertThat(mayRun(after(ADMITTED, answer(Advanced.Result.TAKEN, 2).build()))).isTrue();
  }

  @Test
  void aLateAnswerUndoesNothing() {
    JobRow confirmed =
        after(ADMITTED, answer(Advanced.Result.TAKEN, 2).setEndedEpoch(1).setLastStep(9).build());
    assertThat(after(confirmed, answer(Advanced.Result.TAKEN, 1).setLastStep(4).build()))
        .isEqualTo(confirmed);
  }

  @Test
  void anAnswerAboutAnotherBranchConfirmsNothing() {
    assertThat(after(ADMITTED, answer(Advanced.Result.TAKEN, 2).setHash(hash(99)).build()))
        .isEqualTo(ADMITTED);
  }

  @Test
  void aForkOrAHeadBeyondTheHoldersOwnDisputesTheJob() {
    assertThat(after(ADMITTED, answer(Advanced.Result.FORKED, 1).build()).getStanding())
        .isEqualTo(JobRow.Standing.DISPUTED);
    assertThat(
            after(ADMITTED, answer(Advanced.Result.TAKEN, 2).setHeadPosition(3).build())
                .getStanding())
        .isEqualTo(JobRow.Standing.DISPUTED);
  }
}
