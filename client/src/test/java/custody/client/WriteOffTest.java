package custody.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.HeadsReply;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.WriteOffReply.Stage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client's side of a write-off, before two scripted shards. */
class WriteOffTest {
  private static final String FIRST = "sink-1-of-2";
  private static final String SECOND = "sink-2-of-2";
  private static final long STAMP = 7;

  @AutoClose private final ScriptedSites sites;
  private final WriteOff writeOff;
  private final Set<String> declaredAt = ConcurrentHashMap.newKeySet();

  WriteOffTest(@TempDir Path home) throws IOException {
    sites = new ScriptedSites(home, new Shards(2));
    writeOff =
        sites
            .client(Duration.ofSeconds(10), FIRST + "/operator", SECOND + "/operator")
            .sink()
            .writeOff("z02", _ -> {});
    sites.serve(FIRST, request -> answer(FIRST, request));
  }

  @Test
  void theShardsThatAreUpTakeItAndARepeatFinishesIt() {
    assertThatThrownBy(() -> writeOff.complete(true))
        .hasMessageContainingAll(SECOND + " is left out", "z02 is declared lost at " + FIRST + ".");
    assertThat(declaredAt).containsExactly(FIRST);

    sites.serve(SECOND, request -> answer(SECOND, request));

    assertThat(writeOff.complete(false)).isEmpty();
    assertThat(declaredAt).containsExactlyInAnyOrder(FIRST, SECOND);
  }

  @Test
  void noShardBeginsWhatAnotherRefuses() {
    var denied = Refusal.newBuilder().setCode(Refusal.Code.PERMISSION_DENIED).setMessage("no");
    sites.serve(
        SECOND,
        request ->
            request.hasWriteOff()
                ? Reply.newBuilder().setRefusal(denied)
                : answer(SECOND, request));

    assertThatThrownBy(() -> writeOff.complete(true)).hasMessageContaining("Nothing was changed");
    assertThat(declaredAt).isEmpty();
  }

  @Test
  void onlyTheJobsThatWereListedAreGivenUp() {
    List.of(FIRST, SECOND).forEach(shard -> sites.serve(shard, it -> heldUp(shard, it)));
    WriteOff brief =
        sites
            .client(Duration.ofSeconds(3), FIRST + "/operator", SECOND + "/operator")
            .sink()
            .writeOff("z02", _ -> {});

    assertThatThrownBy(() -> brief.complete(false))
        .hasMessageContainingAll(
            "waits for z03 to save jobs: z03 is closed",
            "are job-at-" + FIRST + ", job-at-" + SECOND,
            "--give-up 2");
    assertThatThrownBy(() -> writeOff.givingUp(1).complete(false))
        .hasMessageContaining("2 jobs are left, and not 1");
    assertThat(declaredAt).isEmpty();

    var _ = writeOff.givingUp(2).complete(false);

    assertThat(declaredAt).containsExactlyInAnyOrder(FIRST, SECOND);
  }

  /** A shard whose write-off waits for a standby, until its one job is given up. */
  private Reply.Builder heldUp(String shard, Request request) {
    var reply = Reply.newBuilder();
    if (declaredAt.contains(shard) || request.getWriteOff().getGiveUp() == STAMP) {
      return answer(shard, request);
    } else if (request.hasGetSink()) {
      reply
          .getGetSinkBuilder()
          .addDeclaredLostBuilder()
          .setZone("z02")
          .addWaitingFor("z03")
          .putSaving("z03", "z03 is closed")
          .setStamp(STAMP);
    } else if (request.getListHeads().getCountOnly()) {
      reply.getListHeadsBuilder().setGuarded(true).setCount(1);
    } else {
      reply.getListHeadsBuilder().setGuarded(true).addJobsBuilder().setJob("job-at-" + shard);
    }
    return reply;
  }

  /** A shard that makes a write-off final at once. */
  private Reply.Builder answer(String shard, Request request) {
    var reply = Reply.newBuilder();
    if (request.hasWriteOff()) {
      if (!request.getWriteOff().getDryRun()) {
        declaredAt.add(shard);
      }
      reply
          .getWriteOffBuilder()
          .setStage(declaredAt.contains(shard) ? Stage.FINAL : Stage.IN_SERVICE);
    } else if (request.hasGetSink()) {
      reply
          .getGetSinkBuilder()
          .getFederationBuilder()
          .addZonesBuilder()
          .setName("z02")
          .setWrittenOff(declaredAt.contains(shard));
    } else {
      reply.setListHeads(HeadsReply.newBuilder().setGuarded(true));
    }
    return reply;
  }
}
