package custody.core.peers;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.core.ScriptedHost;
import org.junit.jupiter.api.Test;

final class TimeWitnessTest {
  private static final long TOLD_MS = 1_000_000;

  private final ScriptedHost host = new ScriptedHost();
  private final TimeWitness witness = new TimeWitness(host);

  TimeWitnessTest() {
    witness.onReply(AdvanceReply.newBuilder().setCountMs(TOLD_MS).build(), 0);
  }

  @Test
  void ofWhatNtpSlewedItCountsOnlyAnOscillatorsDrift() {
    host.nowMs = 60_000;
    host.slewedMs = 5000;
    assertThat(countMs()).isEqualTo(TOLD_MS + 55_030);
  }

  @Test
  void itDoesNotAddBackWhatNtpTookAway() {
    host.nowMs = 60_000;
    host.slewedMs = -5000;
    assertThat(countMs()).isEqualTo(TOLD_MS + 60_000);
  }

  @Test
  void afterASuspensionItHasNoCount() {
    host.suspendedMs = 5000;
    assertThat(countMs()).isZero();
  }

  @Test
  void itCitesTheNoteThatCameWithItsCount() {
    witness.onReply(AdvanceReply.newBuilder().setCountMs(TOLD_MS).setNotedMs(7).build(), 0);
    witness.onReply(AdvanceReply.newBuilder().setNotedMs(8).build(), 0);
    witness.onReply(AdvanceReply.newBuilder().setCountMs(TOLD_MS).setNotedMs(9).build(), 5000);

    var probe = AdvanceRequest.newBuilder();
    witness.tell(probe);
    assertThat(probe.getNotedMs()).isEqualTo(7);
  }

  private long countMs() {
    var probe = AdvanceRequest.newBuilder();
    witness.tell(probe);
    return probe.getCountMs();
  }
}
