package custody.client;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.AcceptedInstruction;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.PauseJobReply;
import custody.api.PauseJobRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.SendToJobReply;
import custody.api.SinkJob;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** z01 never answers, and z02 takes every instruction. */
class JobClientTest {
  @TempDir Path home;
  private final Set<Long> callsToZ01 = ConcurrentHashMap.newKeySet();
  private ScriptedSites sites;

  @BeforeEach
  void start() throws Exception {
    sites = new ScriptedSites(home);
    sites.serve(
        "z01",
        request -> {
          callsToZ01.add(request.getId());
          return null;
        });
    var accepted = AcceptedInstruction.newBuilder().setNumber(7).build();
    sites.serve(
        "z02",
        _ -> Reply.newBuilder().setSendToJob(SendToJobReply.newBuilder().addAccepted(accepted)));
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  private static Reply.Builder heldBy(String zone) {
    var head = Head.newBuilder().setJob("j").setType(RecordType.ADMIT).setZone(zone);
    var job = SinkJob.newBuilder().setJob("j").setHead(head);
    return Reply.newBuilder().setGetHeads(HeadsReply.newBuilder().setGuarded(true).addJobs(job));
  }

  private AcceptedInstruction send(Duration timeout) {
    CustodyClient client = sites.client(timeout, "z01/operator", "z02/operator");
    return await(client.job("j").send("key", ByteString.EMPTY));
  }

  @Test
  void aSlowHolderGetsNoSecondCopyOfAnInstruction() {
    sites.serve("sink", _ -> heldBy("z01"));

    assertThatThrownBy(() -> send(Duration.ofSeconds(4))).isInstanceOf(CustodyException.class);

    assertThat(callsToZ01).hasSizeLessThan(2);
  }

  /** An earlier call that timed out names this epoch, and may still be on its way. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseOrResumeEndsTheEpochEvenIfTheJobIsAsWanted(boolean paused) {
    Reply.Builder heads = heldBy("z02");
    heads.getGetHeadsBuilder().getJobsBuilder(0).setPaused(paused).getHeadBuilder().setEpoch(5);
    sites.serve("sink", _ -> heads.clone());
    var asked = new CopyOnWriteArrayList<PauseJobRequest>();
    sites.serve(
        "z02",
        request -> {
          asked.add(request.getPauseJob());
          return Reply.newBuilder().setPauseJob(PauseJobReply.newBuilder().setDone(true));
        });
    JobClient job = sites.client(Duration.ofDays(1), "z02/operator").job("j");

    assertThat(await(paused ? job.pause("") : job.resume(""))).as("it has changed").isFalse();

    assertThat(asked).isNotEmpty().allMatch(it -> it.getEpoch() == 5 && it.getPaused() == paused);
  }

  @Test
  void theHistoryOfAStrandedJobIsNotAskedOfItsLostZone() {
    Reply.Builder heads = heldBy("z01");
    heads.getGetHeadsBuilder().getJobsBuilder(0).setStrandedBy("z01");
    sites.serve("sink", _ -> heads.clone());
    JobClient job = sites.client(Duration.ofSeconds(20), "z01/operator").job("j");

    assertThatThrownBy(() -> job.inbox().forEach(_ -> {}))
        .hasMessageContaining("z01 is written off");

    assertThat(callsToZ01).isEmpty();
  }

  @Test
  void anInstructionLeavesASilentZoneOnceAnotherHasItsJob() {
    sites.serve("sink", _ -> heldBy(callsToZ01.isEmpty() ? "z01" : "z02"));

    assertThat(send(Duration.ofDays(1)).getNumber()).isEqualTo(7);
    assertThat(callsToZ01).hasSize(1);
  }
}
