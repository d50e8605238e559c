package custody.drill.run;

import custody.api.Reply;
import custody.api.Request;
import custody.client.CustodyClient;
import custody.drill.DrillException;
import custody.drill.record.Call;
import java.util.concurrent.CompletableFuture;

/**
 * The scenario's calls, each recorded.
 *
 * @param runId tells this drill's requests from an earlier one's on the same cluster
 */
record Calls(CustodyClient client, Recorder recorder, String runId, LostZones lost) {
  String requestId(Cue cue) {
    return "drill-" + runId + "-" + cue.line();
  }

  /** Takes a refusal for overload as the answer, as an open loop must. */
  CompletableFuture<Call> offer(Cue cue, String site, Request request) {
    return recorder.call(
        cue,
        site,
        request,
        it -> lost.unlessDestroyed(site, client.exchange(site, it, client.timeout())));
  }

  /** Waits out overload. */
  CompletableFuture<Call> insist(Cue cue, String site, Request request) {
    return recorder.call(
        cue, site, request, it -> lost.unlessDestroyed(site, client.call(site, it)));
  }

  /** Blocks for a call that must succeed. */
  Reply require(Cue cue, String site, Request.Builder request) {
    return replyOf(insist(cue, site, request.build()).join());
  }

  static Reply replyOf(Call call) {
    if (call.hasError()) {
      throw new DrillException("Scenario line " + call.getLine() + ": " + call.getError());
    }
    return call.getReply();
  }
}
