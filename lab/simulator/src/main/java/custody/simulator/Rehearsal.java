package custody.simulator;

import custody.api.Caller;
import custody.api.OrderTakeoverRequest;
import custody.api.PreviewTakeoverRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.lineage.Succession;
import custody.promises.Promise;
import java.util.List;
import java.util.Objects;

/**
 * Ends a run that has come to rest: a zone is cut off, and its takeover is first rehearsed and then
 * ordered. Each job must fare as the rehearsal said.
 */
record Rehearsal(World world) {
  private static final Caller OPERATOR = new Caller(Caller.SINK, Caller.Role.OPERATOR, "ada");
  private static final int SILENCE_MS = 4000;
  private static final int TAKEOVER_MS = 6000;

  void play() {
    List<SimulatedZone> zones = world.remainingZones();
    if (!world.lineages.isHonest() || !world.startingFormats.isEmpty() || zones.isEmpty()) {
      return;
    }
    SimulatedZone zone = world.dice.pick(zones);
    world.sites().forEach(site -> world.network.cut(zone.name, site.name));
    world.time.runFor(SILENCE_MS);
    List<SinkJob> held =
        world.lineages.chains().stream()
            .map(chain -> atSink(chain.job()))
            .filter(job -> job.getHead().getZone().equals(zone.name))
            .filter(job -> Succession.opensEpoch(job.getHead().getType()))
            .toList();
    List<SinkJob> expected = held.stream().filter(job -> wouldBeTaken(job, zone)).toList();
    if (held.isEmpty() || !world.sinks.stream().allMatch(shard -> order(shard, zone))) {
      return;
    }
    world.time.runFor(TAKEOVER_MS);
    for (SinkJob job : held) {
      boolean isTaken =
          atSink(job.getJob()).getHead().getEpoch()
              >= Succession.nextTakeoverEpoch(job.getHead().getEpoch());
      world.trace.reachIf(!isTaken, Rarity.REHEARSAL_LEFT_A_JOB);
      Promise.DRY_RUN_AGREES.require(
          isTaken == expected.contains(job),
          "%s was %s, against the dry run",
          job.getJob(),
          isTaken ? "taken over" : "left");
    }
  }

  private SinkJob atSink(String job) {
    return Objects.requireNonNullElse(
        world.sinks.get(world.shards.indexOf(job)).ledger().job(job), SinkJob.getDefaultInstance());
  }

  private boolean wouldBeTaken(SinkJob job, SimulatedZone holder) {
    var preview =
        PreviewTakeoverRequest.newBuilder().addHeads(job.getHead()).addSaltTags(job.getSaltTag());
    return world.remainingZones().stream()
        .filter(zone -> holder.view().standbysOf(holder.name).contains(zone.name))
        .map(standby -> call(standby, Request.newBuilder().setPreviewTakeover(preview)))
        .anyMatch(reply -> reply.getPreviewTakeover().getJobs(0).getObstacle().isEmpty());
  }

  private boolean order(SimulatedSink shard, SimulatedZone zone) {
    var order = OrderTakeoverRequest.newBuilder().setZone(zone.name);
    return call(shard, Request.newBuilder().setOrderTakeover(order))
        .getOrderTakeover()
        .hasAbsence();
  }

  private Reply call(SimulatedSite<?> site, Request.Builder request) {
    return new Call(world, site, OPERATOR, request.build()).await();
  }
}
