package custody.core.sink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.Effect;
import custody.api.Federation;
import custody.api.GetSinkRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.core.Committed;
import custody.core.Host;
import custody.core.MemoryStore;
import custody.core.log.Entry;
import custody.core.sink.archive.ArchiveFiles;
import custody.core.sink.time.Clocks;
import custody.lineage.Descriptions;
import custody.lineage.Ed25519;
import custody.lineage.NoteSigner;
import java.security.KeyPair;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SinkLeaderTest implements Host, Clocks {
  private static final Request PAYMENT =
      Request.newBuilder()
          .setWrite(
              WriteRequest.newBuilder()
                  .setWorker("w")
                  .addWrites(
                      Write.newBuilder()
                          .addEffects(Effect.newBuilder().setReference("x".repeat(60_000)))))
          .build();
  private static final Request GET_SINK =
      Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()).build();
  private static final Request ADVANCE =
      Request.newBuilder()
          .setId(1)
          .setAdvance(AdvanceRequest.newBuilder().addBundles(Bundle.getDefaultInstance()))
          .build();

  private final Queue<Entry> log = new ArrayDeque<>();
  private final List<Reply> replies = new ArrayList<>();
  private final SinkState state = new SinkState(Shard.WHOLE, new Ledger(new MemoryStore()));
  private final SinkLeader leader =
      new SinkLeader(
          state,
          Federation.newBuilder().setSink(Site.newBuilder().setName(Caller.SINK)).build(),
          this,
          this,
          ArchiveFiles.NONE,
          ByteString.copyFromUtf8("secret"));

  private String zone = "z01";
  private long nowMs;

  SinkLeaderTest() {
    leader.forgetOffsiteLog();
  }

  @Test
  void aZonesPaymentOvertakesAnotherZonesFlood() {
    pay(1000);
    replies.clear();
    zone = "z02";
    send(1, Caller.Role.WORKER, PAYMENT.toBuilder().setId(1).build());
    commitAll();
    assertThat(replies).hasSizeGreaterThan(400).allMatch(Reply::hasWrite);
    assertThat(replies.subList(0, 11)).anyMatch(reply -> reply.getId() == 1);
  }

  @Test
  void aZonesAdvanceOvertakesAnotherZonesFloodButNotItsOwn() {
    var padded = Bundle.newBuilder().addRecords(ByteString.copyFrom(new byte[100_000]));
    Request.Builder big =
        Request.newBuilder().setAdvance(AdvanceRequest.newBuilder().addBundles(padded));
    for (int id = 100; id < 300; id++) {
      send(1, Caller.Role.PEER, big.setId(id).build());
    }
    send(1, Caller.Role.PEER, ADVANCE.toBuilder().setId(2).build());
    zone = "z02";
    send(1, Caller.Role.PEER, ADVANCE);
    commitAll();
    assertThat(replies).hasSize(202);
    assertThat(replies.subList(0, 20)).anyMatch(reply -> reply.getId() == ADVANCE.getId());
    assertThat(replies.getLast().getId()).isEqualTo(2);
  }

  @Test
  void aZoneWhosePaymentsHaveWaitedTooLongIsRefusedAndOthersAreNot() {
    pay(20);
    nowMs += WriteQueues.LONGEST_WAIT_MS;
    send(1, Caller.Role.WORKER, PAYMENT.toBuilder().setId(1).build());
    zone = "z02";
    send(1, Caller.Role.WORKER, PAYMENT.toBuilder().setId(2).build());
    commitAll();
    assertThat(replies).hasSize(22);
    assertThat(replies).filteredOn(Reply::hasRefusal).extracting(Reply::getId).containsExactly(1L);
  }

  @Test
  void anAdvanceOvertakesQueuedPayments() {
    pay(400);
    send(1, Caller.Role.PEER, ADVANCE);
    commitAll();
    assertThat(replies).hasSize(401);
    assertThat(replies.subList(0, 20)).anyMatch(reply -> reply.getId() == ADVANCE.getId());
  }

  @Test
  void aFloodOfPaymentsIsRefusedWhileAdvancesAreStillTaken() {
    pay(1000);
    assertThat(replies)
        .hasSizeGreaterThan(400)
        .allMatch(reply -> reply.getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED);
    replies.clear();
    send(1, Caller.Role.PEER, ADVANCE);
    assertThat(replies).isEmpty();
    commitAll();
    assertThat(replies).anyMatch(reply -> reply.getId() == ADVANCE.getId());
  }

  @Test
  void firstPaymentsOvertakeAFloodOfPeriodicOnes() {
    pay(1000);
    replies.clear();
    send(1, Caller.Role.WORKER, arrival(1));
    commitAll();
    assertThat(replies).hasSizeGreaterThan(400).allMatch(Reply::hasWrite);
    assertThat(replies.subList(0, 30)).anyMatch(reply -> reply.getId() == 1);
  }

  @Test
  void periodicPaymentsAreNotStarvedByAFloodOfFirstOnes() {
    for (int id = 1000; id < 2000; id++) {
      send(1, Caller.Role.WORKER, arrival(id));
    }
    replies.clear();
    pay(1);
    commitAll();
    assertThat(replies).hasSizeGreaterThan(400).allMatch(Reply::hasWrite);
    assertThat(replies.subList(0, 30)).anyMatch(reply -> reply.getId() == 100);
  }

  @Test
  void aResendSharesTheAnswerOfTheRequestThatIsStillWaiting() {
    send(3, Caller.Role.WORKER, PAYMENT);
    commitAll();
    assertThat(replies).hasSize(3).allMatch(Reply::hasWrite);
    assertThat(state.read(GET_SINK).getGetSink().getStaleRejected()).isEqualTo(1);

    send(1, Caller.Role.WORKER, PAYMENT);
    commitAll();
    assertThat(state.read(GET_SINK).getGetSink().getStaleRejected()).isEqualTo(2);
  }

  @Test
  void anotherRequestWithTheSameIdGetsItsOwnAnswer() {
    send(1, Caller.Role.WORKER, PAYMENT);
    send(1, Caller.Role.WORKER, PAYMENT.toBuilder().mergeFrom(PAYMENT).build());
    commitAll();
    assertThat(replies)
        .extracting(reply -> reply.getWrite().getResultsCount())
        .containsExactly(1, 2);
  }

  @Test
  void aNewLeaderLogsNoDescriptionOfTheSinkThatFreesAReplicasNumber() {
    KeyPair keys = Ed25519.generate();
    var root = new NoteSigner(Caller.SINK, keys.getPrivate(), keys.getPublic());
    var sink = Site.newBuilder().setName(Caller.SINK).setRootKey(root.verifierKey());
    Site present = Descriptions.sign(sink.setVersion(3).setHighestNumber(4).build(), root);
    Site fromBackup = Descriptions.sign(sink.setVersion(4).clearHighestNumber().build(), root);
    var shard = new SinkState(Shard.WHOLE, new Ledger(new MemoryStore()));
    shard.trust().learn(present);
    var file = Federation.newBuilder().setSink(fromBackup).build();

    new SinkLeader(shard, file, this, this, ArchiveFiles.NONE, ByteString.copyFromUtf8("secret"))
        .flush();

    assertThat(log).isNotEmpty();
    log.forEach(entry -> shard.apply(new Committed(entry)));
    assertThat(shard.trust().site(Caller.SINK)).isEqualTo(present);
  }

  private static Request arrival(long id) {
    return PAYMENT.toBuilder()
        .setId(id)
        .setWrite(PAYMENT.getWrite().toBuilder().setArrivals(true))
        .build();
  }

  private void pay(int requests) {
    for (int i = 0; i < requests; i++) {
      send(1, Caller.Role.WORKER, PAYMENT.toBuilder().setId(100 + i).build());
    }
  }

  private void send(int copies, Caller.Role role, Request request) {
    for (int i = 0; i < copies; i++) {
      leader.onRequest(new Caller(zone, role, "test"), request, replies::add);
      leader.flush();
    }
  }

  private void commitAll() {
    while (!log.isEmpty()) {
      leader.apply(new Committed(log.remove()));
      leader.flush();
    }
  }

  @Override
  public Set<Integer> replicas() {
    return Set.of();
  }

  @Override
  public long process() {
    return 1;
  }

  @Override
  public void ask(long round) {}

  @Override
  public long monotonicMs() {
    return nowMs;
  }

  @Override
  public long wallMs() {
    return PayingSink.START_MS;
  }

  @Override
  public void propose(Entry entry) {
    log.add(entry);
  }

  @Override
  public void afterBarrier(Runnable action) {
    throw new AssertionError("nothing here reads");
  }
}
