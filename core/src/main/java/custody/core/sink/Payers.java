package custody.core.sink;

import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Proposals;
import custody.core.Refused;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Queues workers' writes behind every other call. A worker resends whatever is slow, so a resend
 * shares the answer of the request that is still waiting: otherwise a backlog would feed itself.
 */
final class Payers {
  private static final int MAX_COPIES = 16;

  /** Cheaper to hash than the request, which is compared only if this matches. */
  private record Label(String zone, String worker, long id) {}

  private record Waiting(Request request, List<Answer> answers) {}

  private final Proposals<Reply.Builder> proposals;
  private final Map<Label, Waiting> waiting = new HashMap<>();

  Payers(Proposals<Reply.Builder> proposals) {
    this.proposals = proposals;
  }

  void queue(String zone, Request request, Answer answer) {
    var label = new Label(zone, request.getWrite().getWorker(), request.getId());
    Waiting earlier = waiting.get(label);
    boolean resent = earlier != null && earlier.request().equals(request);
    if (earlier != null && resent && earlier.answers().size() < MAX_COPIES) {
      earlier.answers().add(answer);
    } else if (resent || proposals.isBulkBacklogged()) {
      throw Refused.overloaded("payments are waiting at the sink");
    } else {
      var answers = new ArrayList<>(List.of(answer));
      waiting.put(label, new Waiting(request, answers));
      proposals.submitBulk(
          SinkRequests.command(zone, request),
          reply -> {
            waiting.remove(label);
            answers.forEach(each -> each.send(reply));
          });
    }
  }
}
