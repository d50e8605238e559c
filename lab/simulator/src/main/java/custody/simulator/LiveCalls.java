package custody.simulator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import custody.api.Code;
import custody.api.PauseJobRequest;
import custody.api.QueryJobReply;
import custody.api.QueryJobRequest;
import custody.api.Request;
import custody.api.SendToJobRequest;
import custody.api.SetCodeRequest;
import custody.api.UpgradeJobRequest;
import custody.promises.Promise;
import java.util.List;
import java.util.function.LongSupplier;

/** Pauses, queries and instructs jobs, and checks each answer against the books. */
record LiveCalls(World world, SimulatedZone zone) {
  @CanIgnoreReturnValue
  Call setPaused(String job, boolean paused) {
    long epoch = zone.view().head(job).getEpoch();
    var pause = PauseJobRequest.newBuilder().setJob(job).setEpoch(epoch).setPaused(paused);
    Call call = zone.operator.call(Request.newBuilder().setPauseJob(pause));
    call.then(reply ->
        Promise.TRUTHFUL_ANSWERS.require(
            !reply.getPauseJob().getDone()
                || !world.lineages.isHonest()
                || world.books.hasTaken(
                    job,
                    it -> it.getEpoch() == epoch + 1 && it.getLabels().equals("paused=" + paused)),
            "the sink lacks the change of %s that was called done",
            job));
    return call;
  }

  @CanIgnoreReturnValue
  Call upgrade(String job, int version) {
    long epoch = zone.view().head(job).getEpoch();
    var upgrade = UpgradeJobRequest.newBuilder().setJob(job).setEpoch(epoch).setVersion(version);
    return zone.operator.call(Request.newBuilder().setUpgradeJob(upgrade));
  }

  @CanIgnoreReturnValue
  Call accept(String kind, int version) {
    var code = Code.newBuilder().setKind(kind).setVersion(version);
    code.setFingerprint(zone.build.present()).setFormerFingerprint(zone.build.former());
    return zone.operator.call(
        Request.newBuilder().setSetCode(SetCodeRequest.newBuilder().setCode(code)));
  }

  @CanIgnoreReturnValue
  Call query(String job) {
    LongSupplier paid = world.books.stepsPaidAndNotLost(job);
    var query = QueryJobRequest.newBuilder().setJob(job).setQuestion("hash ");
    Call call = zone.operator.call(Request.newBuilder().setQueryJob(query));
    call.then(reply -> {
      long stepsBefore = paid.getAsLong();
      QueryJobReply heard = reply.getQueryJob();
      Promise.TRUTHFUL_ANSWERS.require(
          !heard.hasAnswer()
              || !world.lineages.isHonest()
              || (heard.getStep() >= stepsBefore
                  && world
                      .books
                      .hashesOfState(job, heard.getStep())
                      .anyMatch(it -> heard.getAnswer().equals("hash " + it))),
          "%s had paid %d steps, and answered %s",
          job,
          stepsBefore,
          heard);
    });
    return call;
  }

  @CanIgnoreReturnValue
  Call send(String job, List<String> keys) {
    var send = SendToJobRequest.newBuilder().setJob(job);
    keys.forEach(
        key -> send.addInstructionsBuilder().setKey(key).setBody(ByteString.copyFromUtf8(key)));
    Call call = zone.operator.call(Request.newBuilder().setSendToJob(send));
    call.then(reply -> {
      for (int i = 0;
          i < reply.getSendToJob().getAcceptedCount() && !world.books.wasMisused(job);
          i++) {
        world
            .books
            .live(job)
            .onAcknowledged(keys.get(i), reply.getSendToJob().getAccepted(i).getNumber());
      }
    });
    return call;
  }

  /** A paused job would never settle. It goes on until no pause is left on its way. */
  static void keepResuming(World world) {
    for (SimulatedZone zone : world.remainingZones()) {
      for (String job : world.books.pausedJobs()) {
        if (zone.view().holds(job) && zone.view().unconfirmedRecords(job) == 0) {
          new LiveCalls(world, zone).setPaused(job, false);
        }
      }
    }
    world.time.after(1000, () -> keepResuming(world));
  }
}
