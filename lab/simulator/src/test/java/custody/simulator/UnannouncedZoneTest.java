package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.GAVE_UP;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.LinkInfo;
import custody.api.MoveReply;
import custody.api.Shards;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The zones know z3, and so does every shard of the sink but the first. */
class UnannouncedZoneTest extends Script {
  private final SimulatedSink first = world.sinks.getFirst();

  UnannouncedZoneTest() {
    super(new Shards(3));
    first.unannounced.add("z3");
  }

  @AfterEach
  void announce() {
    first.unannounced.clear();
    first.replaceLeader();
  }

  @Test
  void aDrainSendsThereOnlyTheJobsThatCanPayThere() {
    var jobs = createJobs(z1, "us", 30, 1000);
    z1.operator.drain(DrainPlan.newBuilder().setId("night"));

    assertThat(awaitEnd(z1, "night").getLeftJobsList()).isEmpty();

    assertThat(jobs)
        .filteredOn(z3.view()::holds)
        .isNotEmpty()
        .noneMatch(job -> world.shards.siteOf(job).equals(first.name));
    jobs.forEach(this::awaitPayment);
  }

  @Test
  void aMoveWaitsUnsealedUntilTheJobsShardKnowsTheZone() {
    MoveReply reply = z1.operator.move(JOB, 1, "z3", 5000).await().getMove();
    assertThat(reply.getOutcome()).isEqualTo(GAVE_UP);
    assertThat(reply.getDetail()).contains("sink", "z3");
    assertThat(z1.operator.getZone().await().getGetZone().getLinksList())
        .filteredOn(LinkInfo::getUnknownToSink)
        .extracting(LinkInfo::getZone)
        .containsExactly("z3");
    Call move = z1.operator.move(JOB, "z3");
    assertPaysIn(z1);

    announce();

    assertThat(move.outcome()).isEqualTo(DONE);
    assertPaysIn(z3);
  }
}
