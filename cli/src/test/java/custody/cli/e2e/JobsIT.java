package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.Code;
import custody.api.CreateJobReply;
import custody.api.Effect;
import custody.api.Head;
import custody.api.Limits;
import custody.api.MoveReply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.cli.job.CodeDrop;
import custody.cli.local.PaymentCheck;
import custody.client.CustodyClient;
import custody.drill.job.SettlementJob;
import custody.lineage.Hashes;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(Cluster.Shared.class)
class JobsIT {
  private final Cluster cluster;

  JobsIT(Cluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void acceptingClocksThatAreNotInDoubtChangesNothing() {
    cluster.ok("clocks", "accept", "--overdue", "pay").says("Nothing was changed");
    cluster.run("clocks", "accept", "z01").exits(2).says("there is no shard");
  }

  @Test
  void aJobIsCreatedFoundMovedAndRetired() {
    cluster
        .ok("job", "create", "life", "--zone", "z01", "-l", "test=life")
        .says("Created life in z01");
    eventually(() -> cluster.ok("job", "show", "life").says("z01", "running", "test=life"));

    cluster.ok("move", "life", "--to", "z02").says("done", "z02", "epoch 2");
    cluster.ok("move", "life", "--to", "z02").says("already there");
    cluster.ok("job", "create", "life", "--zone", "z01", "-l", "test=life").says("already created");
    cluster
        .run("job", "create", "life", "--zone", "z01")
        .exits(1)
        .says("taken", "another kind, labels");
    assertThat(cluster.ok("job", "list", "-l", "test=life", "--json").jsonLines())
        .singleElement()
        .satisfies(job -> assertThat(job.get("zone").getAsString()).isEqualTo("z02"));

    cluster.ok("job", "retire", "life", "--reason", "over").says("retired");
    cluster.ok("job", "retire", "life").says("already ended");
    cluster.ok("job", "create", "life", "--zone", "z01", "-l", "test=life").says("has ended");
    cluster.run("move", "life", "--to", "z01").exits(1).says("retired");
    cluster.run("job", "create", "life", "--zone", "z03").exits(1).says("taken", "z01");
    cluster.ok("job", "list", "-l", "test=life").says("No jobs");
  }

  @Test
  void badInputNamesItsCauseAndChangesNothing() throws IOException {
    cluster.ok("job", "create", "steady", "--zone", "z01");
    Path huge = Files.write(cluster.file("huge"), new byte[Limits.STATE_BYTES + 1]);

    cluster.run("job", "show", "nobody").exits(2).says("no job \"nobody\"");
    cluster.run("move", "nobody", "--to", "z02").exits(2).says("no job \"nobody\"");
    cluster.run("move", "steady", "--to", "z09").exits(2).says("no zone \"z09\"", "z01, z02, z03");
    cluster.run("move", "steady", "--to", "sink").exits(2).says("no zone \"sink\"");
    cluster
        .run("job", "create", "big", "--zone", "z01", "--state-file", huge)
        .exits(2)
        .says("4 MiB");
    cluster.run("job", "show", "big").exits(2);
    cluster
        .run("policy", "set", "z01", "--enter", "labels.region ==")
        .exits(2)
        .says("enter rule", "CEL");
    cluster.run("drain", "z01", "--label", "").exits(2).says("KEY=VALUE");
    cluster.run("drain", "z01", "--per-minute", "-1").exits(2).says("pace");
    cluster.run("abort", "steady").exits(1).says("no unsettled transfer");

    assertThat(cluster.ok("job", "show", "steady", "--json").json().get("epoch").getAsLong())
        .isEqualTo(1);
    JsonObject zone = cluster.run("status", "z01", "--json").json().getAsJsonObject("zone");
    assertThat(zone.get("closed").getAsBoolean()).isFalse();
  }

  @Test
  void aVersionIsNotDroppedWhileAJobOfAnyZoneNeedsItHoweverNewThatIs() {
    try (CustodyClient client = cluster.client()) {
      var drop = new CodeDrop(client, "twice", 1, Duration.ofSeconds(30));
      for (String zone : List.of("z01", "z02", "z03")) {
        var second = Code.newBuilder().setKind("twice").setVersion(2).build();
        assertThat(client.zone(zone).acceptCode(second).join()).isTrue();
        drop.addZone(zone);
      }
      drop.requireUnused();
      cluster.ok("job", "create", "old-code", "--zone", "z01", "--kind", "twice", "--state", "0");

      assertThatThrownBy(drop::dropUnlessUsed).hasMessageContaining("such as old-code");

      assertThat(client.zone("z01").info().join().getCodeList())
          .contains(Code.newBuilder().setKind("twice").setVersion(1).build());
    }
    cluster.run("code", "drop", "twice", "1", "--zone", "z02").exits(1).says("such as old-code");
    cluster.ok("job", "retire", "old-code");
    cluster.ok("code", "drop", "twice", "1").says("z01", "z02", "z03");
  }

  @Test
  void theLargestStateMovesIntact() throws IOException {
    ByteString state = SettlementJob.initialState("large", Limits.STATE_BYTES, 200);
    Path file = Files.write(cluster.file("large"), state.toByteArray());
    cluster.ok("job", "create", "large", "--zone", "z01", "--state-file", file);
    cluster.ok("move", "large", "--to", "z03");

    try (CustodyClient client = cluster.client()) {
      eventually(() ->
          assertThat(client.sink().payments("large")).anyMatch(it -> it.getZone().equals("z03")));
      cluster.ok("job", "retire", "large");
      PaymentCheck.check(state, client.sink().payments("large").toList());
    }
  }

  @Test
  void usersTextStaysText() {
    cluster.ok("job", "create", "=SUM(1,2)", "--zone", "z01", "-l", "test=text");
    cluster.ok("job", "create", "å\u202e", "--zone", "z01", "-l", "test=text");

    cluster.ok("job", "list", "-l", "test=text", "--csv").says("\"'=SUM(1,2)\",z01");
    cluster.ok("job", "list", "-l", "test=text").says("å\\u202e");
  }

  @Test
  void onceDoneIsHeardTheOldEpochCannotPay() {
    try (CustodyClient client = cluster.client();
        CustodyClient oldWorker =
            CustodyClient.open(
                cluster.home().resolve("federation.json"), cluster.home().resolve("z01/worker"))) {
      // No worker has this kind, so the test alone pays for the job.
      var _ = await(client.create("z01", "fenced", "by-hand", Map.of(), ByteString.EMPTY));
      eventually(() ->
          assertThat(await(client.sink().heads(List.of("fenced"))).getFirst().hasHead()).isTrue());
      eventually(() -> cluster.run("status").says("no worker has the kind of"));
      Head opening = await(client.sink().heads(List.of("fenced"))).getFirst().getHead();
      assertThat(write(oldWorker, opening, 1)).isEqualTo(Written.Result.PAID);

      assertThat(await(client.move("fenced", "z02", "")).getOutcome())
          .isEqualTo(MoveReply.Outcome.DONE);

      assertThat(write(oldWorker, opening, 2)).isEqualTo(Written.Result.STALE);
      assertThat(client.sink().payments("fenced")).hasSize(1);
      var _ = await(client.retire("fenced", ""));
    }
  }

  private static Written.Result write(CustodyClient worker, Head opening, long step) {
    var write =
        Write.newBuilder()
            .setJob(opening.getJob())
            .setEpoch(opening.getEpoch())
            .setOpening(opening.getHash())
            .setStep(step)
            .setStateHash(Hashes.sha256(ByteString.EMPTY))
            .addEffects(
                Effect.newBuilder().setPayer("a").setPayee("b").setAmount(1).setCurrency("EUR"));
    var request =
        Request.newBuilder().setWrite(WriteRequest.newBuilder().setWorker("test").addWrites(write));
    return await(worker.call(Caller.SINK, request.build())).getWrite().getResults(0).getResult();
  }

  @Test
  void oneIdCreatedInTwoZonesAtOnceGivesOneJob() {
    try (CustodyClient client = cluster.client()) {
      for (int i = 0; i < 100; i++) {
        String job = "twice-" + i;
        ByteString state = SettlementJob.initialState(job, 16, 3_600_000);
        List<CreateJobReply> replies =
            Stream.of("z01", "z02")
                .map(zone ->
                    client.create(zone, job, SettlementJob.KIND, Map.of("test", "twice"), state))
                .toList()
                .stream()
                .map(CustodyClient::await)
                .toList();
        assertThat(replies).filteredOn(CreateJobReply::getCreated).hasSize(1);
        assertThat(replies.getFirst().getZone()).isEqualTo(replies.getLast().getZone());
      }
    }
    assertThat(cluster.ok("job", "list", "-l", "test=twice", "--json").jsonLines()).hasSize(100);
  }

  @Test
  void aListIsIncompleteIfTheFileLacksAJobsZone() throws IOException {
    cluster.ok("job", "create", "unlisted", "--zone", "z03", "-l", "test=unlisted");
    var sites = Shards.sitesIn(FederationFile.read(cluster.home().resolve("federation.json")));
    Path older = cluster.file("older-federation.json");
    FederationFile.write(
        older,
        FederationFile.of(sites.stream().filter(it -> !it.getName().equals("z03")).toList()));

    cluster.run("job", "list", "-l", "test=unlisted", "--federation", older).exits(3).says("z03");
    cluster.run("transfers", "--federation", older).exits(3).says("lacks z03");
    cluster.run("drain", "list", "--federation", older).exits(3).says("lacks z03");
    cluster.run("status", "--federation", older).exits(3).says("lacks z03");
    cluster.ok("transfers", "--from", "z01", "--federation", older);
    cluster.ok("job", "retire", "unlisted", "--timeout=999999d");
  }

  @Test
  void aJobThatDoesNotExistIsNotSaidToHaveNoPayments() {
    cluster.run("payments", "mistyped").exits(2).says("no job");
    cluster.run("payments", "").exits(2);
  }
}
