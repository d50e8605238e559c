package custody.server;

import custody.api.Reply;
import custody.api.SetSiteReply;
import custody.core.Answer;
import custody.core.Refused;
import java.util.ArrayList;
import java.util.List;

/** Callers whose description of this site is logged, and who wait for its replicas to match. */
final class SiteWaiters {
  static final int MAX_WAITING = 100;

  private final List<Answer> waiting = new ArrayList<>();
  private long newestVersion;

  /** A newer version always finds room, since it may mend a change that can never finish. */
  void add(long version, Answer answer) {
    if (waiting.size() >= MAX_WAITING) {
      if (version <= newestVersion) {
        answer.send(Refused.overloaded("callers are waiting for the replicas to change").reply());
        return;
      }
      answerAll(
          Refused.notNow(
                  "version %d replaced this description before the replicas matched it; send that one"
                      .formatted(version))
              .reply());
    }
    newestVersion = version;
    waiting.add(answer);
  }

  void acknowledgeAll() {
    answerAll(Reply.newBuilder().setSetSite(SetSiteReply.getDefaultInstance()));
  }

  private void answerAll(Reply.Builder reply) {
    waiting.forEach(answer -> answer.send(reply));
    waiting.clear();
  }
}
