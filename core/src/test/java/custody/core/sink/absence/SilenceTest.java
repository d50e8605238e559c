package custody.core.sink.absence;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.WriteOffReply;
import custody.core.Format;
import custody.core.Proposals;
import custody.core.ScriptedHost;
import custody.core.log.ShardNote;
import custody.core.sink.ShardMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilenceTest {
  private static final long RAN_ON = 1;

  private final ScriptedHost host = new ScriptedHost();
  private final ShardMetadata metadata =
      new ShardMetadata(
          ShardNote.newBuilder().addProcesses(ShardNote.Process.newBuilder().setId(RAN_ON)).build(),
          new Proposals<>(host, () -> Format.NEWEST),
          () -> Format.NEWEST);
  private Silence silence = ledBy(RAN_ON);

  @Test
  void aNewLeaderThatNoZoneHasFoundHasTheCallerWaitButNotForEver() {
    assertThat(ask().getWaitMs()).isEqualTo(90_000);
    assertThat(ask().getUnheard()).isTrue();

    host.nowMs += 10_000;

    assertThat(ask().getWaitMs()).isEqualTo(90_000);
    assertThat(ask().getUnheard()).isFalse();
  }

  @Test
  void electionsPutOffNoWriteOff() {
    for (int term = 0; term < 6; term++) {
      silence = ledBy(RAN_ON);
      listen(15);
    }
    assertThat(ask().getWaitMs()).isZero();
  }

  @Test
  void butEachLeaderListensForAWhileItself() {
    listen(200);
    silence = ledBy(RAN_ON);
    listen(1);
    assertThat(ask().getWaitMs()).isEqualTo(9000);
  }

  @Test
  void aSignOfLifeOutlastsAnElectionToo() {
    listen(60);
    silence.onHeard("z02", "z01");
    listen(1);
    silence = ledBy(RAN_ON);
    listen(1);
    assertThat(ask().getWaitMs()).isEqualTo(89_000);
  }

  @Test
  void aProcessThatHasOnlyNowStartedTakesOverNoSilence() {
    listen(60);
    silence = ledBy(RAN_ON + 1);
    listen(1);
    assertThat(ask().getWaitMs()).isEqualTo(89_000);
  }

  private Silence ledBy(long process) {
    return new Silence(
        "sink", () -> List.of("z01", "z02"), host, new Silence.Log(metadata, process));
  }

  private void listen(int seconds) {
    for (int i = 0; i < seconds; i++) {
      silence.onCall("z01");
      host.nowMs += 1000;
      silence.log(90_000);
    }
  }

  private WriteOffReply ask() {
    var reply = WriteOffReply.newBuilder();
    silence.addWhatIsLeft("z02", 90_000, reply);
    return reply.build();
  }
}
