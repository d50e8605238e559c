package custody.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.LiveState;
import custody.api.SinkJob;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoppedJobsTest {
  private static List<String> csvOf(SinkJob.Builder... jobs) {
    PrintStream usual = System.out;
    var bytes = new ByteArrayOutputStream();
    System.setOut(new PrintStream(bytes, true, UTF_8));
    try {
      var listing = new Listing();
      listing.csv = true;
      StoppedJobs.print(listing, "", Arrays.stream(jobs).map(SinkJob.Builder::build));
    } finally {
      System.setOut(usual);
    }
    return bytes.toString(UTF_8).lines().toList();
  }

  private static SinkJob.Builder job(String id, LiveState.Builder live) {
    return SinkJob.newBuilder().setJob(id).setLastStep(9).setLive(live.setConsumed(4));
  }

  @Test
  void namesTheInstructionsThatAJobNeverConsumed() {
    assertThat(
            csvOf(
                job("none", LiveState.newBuilder().setAccepted(4)),
                job("some", LiveState.newBuilder().setAccepted(7)),
                job("skipped", LiveState.newBuilder().setAccepted(7).setSkippedInInbox(1)),
                job("doubted", LiveState.newBuilder().setAccepted(4).setInboxInDoubt(true))))
        .containsExactly(
            "job,kind,labels,last_step,next_due,paused,unconsumed",
            "none,,,9,,false,",
            "some,,,9,,false,5 to 7",
            "skipped,,,9,,false,5 to 7 (1 skipped)",
            "doubted,,,9,,false,in doubt from 5");
  }

  @Test
  void aWaitWithNoDeadlineHasNoDate() {
    assertThat(
            csvOf(
                SinkJob.newBuilder().setJob("dated").setDueMs(1000),
                SinkJob.newBuilder().setJob("waits").setDueMs(1L << 50)))
        .map(row -> row.split(",", -1)[4])
        .containsExactly("next_due", "1970-01-01T00:00:01.000Z", "never");
  }
}
