package custody.core.sink;

import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.WriteOffReply;
import custody.api.WriteOffRequest;
import custody.core.Answer;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.Trust;
import custody.lineage.Descriptions;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Decides write-offs, which nothing else may. One cannot be undone, so it needs a long silence. */
final class WriteOffDesk {
  /** Longer than links are known to stay dark. */
  private static final int SILENCE_MS = 90_000;

  private record Heard(long timeMs, String by) {}

  private final String shard;
  private final Trust trust;
  private final Proposals<Reply.Builder> proposals;
  private final Host host;
  private final long ledSinceMs;
  private final Map<String, Heard> lastHeard = new HashMap<>();

  WriteOffDesk(SinkState state, Proposals<Reply.Builder> proposals, Host host) {
    this.shard = state.shard().site();
    this.trust = state.trust();
    this.proposals = proposals;
    this.host = host;
    this.ledSinceMs = host.monotonicMs();
  }

  /** A lost zone's workers go on calling, so only a replica shows that its zone runs. */
  void hear(Caller caller, Request request) {
    if (caller.role() == Caller.Role.PEER) {
      hear(caller.site(), shard);
      request.getAdvance().getHeardList().forEach(zone -> hear(zone, caller.site()));
    }
  }

  private void hear(String zone, String by) {
    if (trust.isZone(zone)) {
      lastHeard.put(zone, new Heard(host.monotonicMs(), by));
    }
  }

  void decide(WriteOffRequest request, Answer answer) {
    String zone = Inputs.name("the zone's name", request.getZone());
    if (!trust.isZone(zone)) {
      throw Refused.notFound("zone " + zone + " is unknown here; check its name");
    }
    WriteOffReply left =
        request.getForce() || trust.isWrittenOff(zone)
            ? WriteOffReply.getDefaultInstance()
            : silenceLeft(zone);
    if (request.getDryRun()) {
      answer.send(Reply.newBuilder().setWriteOff(left));
      return;
    }
    if (left.getWaitMs() > 0) {
      throw Refused.notNow(left.getObstacle());
    }
    var lost =
        SetSiteRequest.newBuilder()
            .setSite(Descriptions.writtenOff(Objects.requireNonNull(trust.site(zone))));
    proposals.submit(
        SinkRequests.command(shard, Request.newBuilder().setSetSite(lost).build()),
        applied ->
            answer.send(applied.hasRefusal() ? applied : Reply.newBuilder().setWriteOff(left)));
  }

  private WriteOffReply silenceLeft(String zone) {
    Heard heard = lastHeard.get(zone);
    long silentMs = host.monotonicMs() - (heard == null ? ledSinceMs : heard.timeMs());
    if (silentMs >= SILENCE_MS) {
      return WriteOffReply.getDefaultInstance();
    }
    String why =
        heard == null ? "the leader of " + shard + " took office" : heard.by() + " heard " + zone;
    return WriteOffReply.newBuilder()
        .setWaitMs(SILENCE_MS - silentMs)
        .setObstacle(
            "%s %s s ago, and a zone is written off only after %s s of silence"
                .formatted(why, silentMs / 1000, SILENCE_MS / 1000))
        .build();
  }
}
