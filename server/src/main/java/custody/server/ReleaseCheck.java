package custody.server;

import custody.api.Caller;
import custody.api.FinalizeReply;
import custody.api.Request;
import custody.api.Site;
import custody.core.Answer;
import custody.core.Leader;
import custody.core.OpenCalls;
import custody.core.Refused;
import custody.server.health.Releases;
import custody.server.health.ReplicaReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Holds a {@code Finalize} back until every replica has said that it can read the format. Used on
 * the loop.
 *
 * <p>A replica may still go back a release just after it has answered. It then stops at the entry
 * that raises the format, with its data whole, and is given no copy of the newer rows.
 */
final class ReleaseCheck {
  private final Supplier<Site> described;
  private final Supplier<Map<Integer, String>> voters;
  private final Function<Site, List<ReplicaReport>> survey;

  /** By caller, since the leader has yet to check each one's role. */
  private final Map<Caller, OpenCalls> open = new HashMap<>();

  /**
   * Makes the check of one term.
   *
   * @param described the site's logged description, which has its newcomers too
   * @param voters by number, the addresses of Raft's voters, whether or not they are suspended
   * @param survey asks each replica of the site, and blocks
   */
  ReleaseCheck(
      Supplier<Site> described,
      Supplier<Map<Integer, String>> voters,
      Function<Site, List<ReplicaReport>> survey) {
    this.described = described;
    this.voters = voters;
    this.survey = survey;
  }

  /**
   * A copy joins the open call, so that it cannot act after that one is refused. The loop must run
   * nothing once the leader's term has ended.
   */
  void finalizeSite(Leader leader, Executor loop, Caller caller, Request request, Answer answer) {
    OpenCalls calls = open.computeIfAbsent(caller, _ -> new OpenCalls());
    answer.attempt(() ->
        calls.joinOrStart(
            "finalize", request, answer, all -> start(leader, loop, caller, request, all)));
  }

  private void start(Leader leader, Executor loop, Caller caller, Request request, Answer answer) {
    var dryRun = request.toBuilder();
    dryRun.getFinalizeBuilder().setDryRun(true);
    leader.onRequest(
        caller,
        dryRun.build(),
        planned -> {
          FinalizeReply plan = planned.getFinalize();
          if (planned.hasRefusal() || plan.getFormat() == plan.getFormatBefore()) {
            answer.caller().accept(planned);
            return;
          }
          Site asked = described.get();
          Thread.startVirtualThread(() -> {
            List<ReplicaReport> replicas = survey.apply(asked);
            loop.execute(() ->
                answer.attempt(() -> {
                  check(asked, replicas, plan.getFormat());
                  leader.onRequest(caller, request, answer);
                }));
          });
        });
  }

  private void check(Site asked, List<ReplicaReport> replicas, int format) {
    List<String> missing = Releases.missing(replicas, format);
    if (!missing.isEmpty()) {
      throw Refused.notNow(Releases.refusal(asked.getName(), format, missing));
    }
    if (!asked.equals(described.get()) || !Membership.addresses(asked).equals(voters.get())) {
      throw Refused.notNow(
          "the replicas of %1$s are being changed. Finish that with `custody replica apply %1$s`"
              .formatted(asked.getName()));
    }
  }
}
