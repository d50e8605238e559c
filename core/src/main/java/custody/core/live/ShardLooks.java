package custody.core.live;

import com.google.common.collect.Sets;
import custody.api.GetHeadsRequest;
import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Answer;
import custody.core.peers.SinkLink;
import custody.core.term.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * J8: reads jobs' heads at one shard for callers who look at those jobs. What this zone sent there
 * and has given up on is then either in what they see, or never accepted. One call is open at a
 * time.
 */
final class ShardLooks {
  private static final int PATIENCE_MS = 2000;
  private static final int MOST_WAITING_JOBS = 20_000;

  /**
   * A refusal holds up the calls of moves for a moment, so it answers the looks that follow too.
   */
  private static final int REFUSED_FOR_MS = 500;

  /**
   * The heads in the order asked, or why there are none.
   *
   * @param isFenced whether the shard turns late calls away, as one of 0.5.0 does not
   */
  record Seen(List<SinkJob> heads, boolean isFenced, String problem) {}

  private record Look(List<String> jobs, long sinceMs, Consumer<Seen> listener) {}

  private final Term term;
  private final SinkLink link;
  private final Predicate<String> hasAbandonedCall;
  private final Deque<Look> waiting = new ArrayDeque<>();
  private final List<Look> asked = new ArrayList<>();
  private final Set<Answer> openSkips = Sets.newIdentityHashSet();
  private int waitingJobs;
  private boolean isAsking;
  private String refusal = "";
  private long refusedUntilMs = Long.MIN_VALUE;

  /** No shard gives this first one, so the term's first look fences its predecessors' calls. */
  private long token = 1;

  /** A call that carries the token may be on its way, and nobody awaits it. */
  private boolean isTokenSpent;

  private boolean isTokenStale;

  /** {@code hasAbandonedCall} says whether a job has a call on its way whose caller has gone. */
  ShardLooks(Term term, SinkLink link, Predicate<String> hasAbandonedCall) {
    this.term = term;
    this.link = link;
    this.hasAbandonedCall = hasAbandonedCall;
  }

  long token() {
    return token;
  }

  /** Whether the shard would turn {@link #token} away. A new one is then being fetched. */
  boolean isTokenStale() {
    return isTokenStale;
  }

  void onTurnedAway(long carried) {
    isTokenStale |= carried == token;
  }

  void spendToken() {
    isTokenSpent = true;
  }

  /** The way to answer a skip that is about to leave, and whose caller may give up. */
  Answer watchSkip(Answer answer) {
    openSkips.add(answer);
    return answer.through(reply -> {
      openSkips.remove(answer);
      answer.caller().accept(reply);
    });
  }

  /** For up to a page of jobs. The listener hears within a few seconds. */
  void look(List<String> jobs, Consumer<Seen> listener) {
    if (waitingJobs >= MOST_WAITING_JOBS) {
      listener.accept(unknown("too many reads are waiting for the sink"));
      return;
    }
    waiting.add(new Look(jobs, term.nowMs(), listener));
    waitingJobs += jobs.size();
    flush();
  }

  void flush() {
    if (waiting.isEmpty() && asked.isEmpty() && !isTokenStale) {
      return;
    }
    long nowMs = term.nowMs();
    boolean isRefused = nowMs < refusedUntilMs;
    boolean isHopeless = isRefused || !link.isReachable();
    Seen unknown = unknown(isRefused ? refusal : "the sink does not answer " + term.state().name());
    if (!asked.isEmpty() && nowMs - asked.getFirst().sinceMs() >= PATIENCE_MS) {
      takeAsked().forEach(look -> look.listener().accept(unknown));
    }
    while (!waiting.isEmpty()
        && (isHopeless || nowMs - waiting.getFirst().sinceMs() >= PATIENCE_MS)) {
      takeWaiting().listener().accept(unknown);
    }
    if (!isAsking && !isHopeless && (isTokenStale || !waiting.isEmpty())) {
      ask();
    }
  }

  private void ask() {
    var get = GetHeadsRequest.newBuilder();
    while (!waiting.isEmpty()
        && get.getJobsCount() + waiting.getFirst().jobs().size() <= Limits.PAGE_ITEMS) {
      asked.add(takeWaiting());
      get.addAllJobs(asked.getLast().jobs());
    }
    boolean renews =
        isTokenSpent
            || openSkips.stream().anyMatch(Answer::hasExpired)
            || get.getJobsList().stream().anyMatch(hasAbandonedCall);
    isTokenSpent = false;
    isAsking = true;
    link.ask(
        Request.newBuilder().setGetHeads(get.setInboxToken(renews ? 0 : token)).build(),
        reply -> onReply(reply, renews),
        () -> {
          isAsking = false;
          isTokenSpent |= renews;
          for (Look look : takeAsked().reversed()) {
            waiting.addFirst(look);
            waitingJobs += look.jobs().size();
          }
        });
  }

  private void onReply(Reply reply, boolean wasToRenew) {
    HeadsReply heads = reply.getGetHeads();
    if (reply.hasRefusal()) {
      isAsking = false;
      isTokenSpent |= wasToRenew;
      refusal = reply.getRefusal().getMessage();
      refusedUntilMs = term.nowMs() + REFUSED_FOR_MS;
      takeAsked().forEach(look -> look.listener().accept(unknown(refusal)));
    } else if (heads.getInboxToken() == 0 || heads.getInboxToken() == token) {
      answer(heads);
    } else {
      // A deposed leader must get no token that is newer than its successor's.
      term.barriers()
          .afterConfirmation(() -> {
            token = heads.getInboxToken();
            answer(heads);
          });
    }
  }

  private void answer(HeadsReply heads) {
    isAsking = false;
    isTokenStale = false;
    int from = 0;
    for (Look look : takeAsked()) {
      List<SinkJob> own = heads.getJobsList().subList(from, from + look.jobs().size());
      from += own.size();
      look.listener().accept(new Seen(own, heads.getInboxToken() != 0, ""));
    }
  }

  private Look takeWaiting() {
    waitingJobs -= waiting.getFirst().jobs().size();
    return waiting.removeFirst();
  }

  private List<Look> takeAsked() {
    List<Look> all = List.copyOf(asked);
    asked.clear();
    return all;
  }

  private static Seen unknown(String problem) {
    return new Seen(List.of(), /* isFenced= */ false, problem);
  }
}
