package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.EPOCH_NOT_HELD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import custody.api.Caller;
import custody.api.Limits;
import custody.api.MoveRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadTest extends Script {
  @Test
  void aFloodIsRefusedPastTheLineAndTheRefusedJobsStayUntilAskedForAgain() {
    List<String> jobs = createJobs(z1, "us", 13_000, 600_000);
    seconds(4);
    List<Call> moves = jobs.stream().map(job -> z1.operator.move(job, "z2")).toList();
    Call elsewhere = z1.operator.move(JOB, "z3");
    assertThat(elsewhere.outcome()).isEqualTo(DONE);
    List<Call> refused = moves.stream().filter(move -> move.await().hasRefusal()).toList();

    assertThat(refused)
        .isNotEmpty()
        .allMatch(move -> move.await().getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED);
    assertThat(z1.view().countHeld()).isEqualTo(refused.size());
    assertThat(refused.stream().map(Call::again).toList()).allMatch(move -> move.outcome() == DONE);
  }

  /** No move waits for its turn here. They all wait for the sink's answer, after their Seals. */
  @Test
  void movesAreRefusedWhereverTheEarlierOnesQueueAndTakenAgainAfterwards() {
    List<String> jobs = createJobs(z1, "us", 3000, 600_000);
    seconds(4);
    world.sinks.getFirst().setQuorumDelay(1200);
    var moves = new ArrayList<Call>();
    for (String job : jobs) {
      moves.add(z1.operator.move(job, "z2"));
      world.time.runFor(moves.size() % 2);
    }
    world.sinks.getFirst().setQuorumDelay(2);
    List<Call> refused = moves.stream().filter(move -> move.await().hasRefusal()).toList();

    assertThat(refused)
        .hasSizeBetween(1000, 2000)
        .allMatch(move -> move.await().getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED);
    seconds(2);
    assertThat(z1.view().countHeld()).isEqualTo(refused.size() + 1);
    assertThat(refused.stream().map(Call::again).toList()).allMatch(move -> move.outcome() == DONE);
  }

  @Test
  void nothingMoreIsSealedToADestinationThatIsFarBehind() {
    List<String> jobs = IntStream.range(0, 1000).mapToObj(i -> "queued-" + i).toList();
    jobs.stream()
        .map(job -> z1.operator.create(job, "eu", 600_000, PayingJob.FOR_EVER, 6000))
        .toList()
        .forEach(Call::await);
    z2.setQuorumDelay(5000);
    List<Call> moves = jobs.stream().map(job -> z1.operator.move(job, "z2")).toList();
    seconds(2);
    Call last = z1.operator.move(JOB, "z2");
    seconds(1);

    assertThat(lineage()).isEqualTo("z1 CREATE");
    z2.setQuorumDelay(2);
    assertThat(last.outcome()).isEqualTo(DONE);
    assertThat(moves).allMatch(move -> move.outcome() == DONE);
  }

  @Test
  void asManyMovesWaitingForACutLinkAreNoFlood() {
    List<String> jobs = createJobs(z1, "us", 21_000, 600_000);
    network.cut("z1", "z2");
    seconds(3);
    List<Call> moves = moveToZ2WithinASecond(jobs);
    Call last = z1.operator.move(JOB, "z2");

    network.heal();
    assertThat(last.outcome()).isEqualTo(DONE);
    assertThat(moves).allMatch(move -> move.outcome() == DONE);
  }

  private List<Call> moveToZ2WithinASecond(List<String> jobs) {
    var moves = new ArrayList<Call>();
    for (List<String> some : Lists.partition(jobs, jobs.size() / 2)) {
      some.forEach(job -> moves.add(z1.operator.move(job, "z2")));
      world.time.runFor(400);
    }
    return moves;
  }

  @Test
  void everyCopyOfAMoveIsAnsweredAndOnlyTheLatestAreRefused() {
    var move = MoveRequest.newBuilder().setJob(JOB).setEpoch(1).setTo("z2").setRequestId("copied");
    var replies = new TreeMap<Long, Reply>();
    for (int id = 1; id <= 1005; id++) {
      Request copy = Request.newBuilder().setId(id).setMove(move).build();
      var caller = new Caller("z1", Caller.Role.OPERATOR, "ada");
      z1.deliver(term ->
          term.leader().onRequest(caller, copy, reply -> replies.put(reply.getId(), reply)));
    }

    until(() -> replies.size() == 1005);

    assertThat(replies.headMap(1001L).values())
        .allMatch(reply -> reply.getMove().getOutcome() == DONE);
    assertThat(replies.tailMap(1001L).values())
        .allMatch(reply -> reply.getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED);
    assertThat(z1.operator.call(Request.newBuilder().setMove(move)).outcome()).isEqualTo(DONE);
  }

  @Test
  void aFloodOfMovesOfAnEndedEpochIsBoundedAndTheOneThatEndedItStillHearsItsOutcome() {
    var sealed = MoveRequest.newBuilder().setJob(JOB).setEpoch(1).setTo("z2").setRequestId("first");
    assertThat(z1.operator.call(Request.newBuilder().setMove(sealed)).outcome()).isEqualTo(DONE);
    var stale = sealed.clone().setReason("x".repeat(Limits.REASON_CHARS));
    long flood = (40 << 20) / Limits.REASON_CHARS;
    var caller = new Caller("z1", Caller.Role.OPERATOR, "ada");
    var replies = new TreeMap<Long, Reply>();
    z1.deliver(term -> {
      for (long id = 0; id <= flood; id++) {
        var move = id == flood ? sealed : stale.setRequestId("stale-" + id);
        Request request = Request.newBuilder().setId(id).setMove(move).build();
        term.leader().onRequest(caller, request, reply -> replies.put(reply.getId(), reply));
      }
    });

    until(() -> replies.size() > flood);

    assertThat(replies.pollLastEntry().getValue().getMove().getOutcome()).isEqualTo(DONE);
    assertThat(replies.firstEntry().getValue().getMove().getOutcome()).isEqualTo(EPOCH_NOT_HELD);
    assertThat(replies.lastEntry().getValue().getRefusal().getCode())
        .isEqualTo(Refusal.Code.RESOURCE_EXHAUSTED);
  }
}
