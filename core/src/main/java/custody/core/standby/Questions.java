package custody.core.standby;

import com.google.common.collect.Maps;
import custody.api.CopyAnswer;
import custody.api.CopyCall;
import custody.api.GetHeadsRequest;
import custody.api.JobIds;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Lru;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.term.Lane;
import custody.core.term.Term;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Asks peers and the sink questions that change nothing. They bypass the channels that moves use,
 * where a slow answer would make the zone stop sealing. Each listener is called exactly once.
 */
public final class Questions {
  private static final int PATIENCE_MS = 5000;
  private static final int LEAST_PATIENCE_FOR_STATES_MS = 15_000;
  private static final int MAX_OVERDUE_FETCHES = 1024;

  /** The ids of channels and probes leave this remainder free. */
  private static final int ID_REMAINDER = 7;

  private static final int ID_STEP = 8;
  private static final int ID_BITS_FOR_ONE_TERM = 40;

  private record Asked(String zone, long id) {}

  private record Open<A>(long deadlineMs, Consumer<A> listener) {}

  private final Term term;
  private final SinkLinks sink;
  private final Map<Asked, Open<CopyAnswer>> toPeers = new LinkedHashMap<>();
  private final Map<Long, Open<Reply>> toSink = new LinkedHashMap<>();
  private final Lru<Asked, Consumer<CopyAnswer>> overdueFetches = new Lru<>(MAX_OVERDUE_FETCHES);

  /** By zone, how long its last states took to come. */
  private final Map<String, Long> fetchMs = new HashMap<>();

  private long lastId;

  Questions(Term term, SinkLinks sink) {
    this.term = term;
    this.sink = sink;
    this.lastId = (term.number() << ID_BITS_FOR_ONE_TERM) + ID_REMAINDER;
  }

  /** The listener gets an empty answer if none comes in time. */
  void askPeer(String zone, CopyCall.Builder question, Consumer<CopyAnswer> listener) {
    ask(nextTo(zone), question, PATIENCE_MS, listener);
  }

  /**
   * The same for a fetch. Only its states' arrival shows how narrow the link is. So an answer that
   * comes too late goes to {@code onLate}, and the zone then gets twice as long as that took.
   */
  void askForStates(
      String zone, List<String> jobs, Consumer<CopyAnswer> listener, Consumer<CopyAnswer> onLate) {
    Asked asked = nextTo(zone);
    long askedMs = term.nowMs();
    Consumer<CopyAnswer> timing =
        answer -> {
          if (answer.getFetchedCount() > 0) {
            fetchMs.put(zone, term.nowMs() - askedMs);
          }
        };
    ask(
        asked,
        CopyCall.newBuilder().setFetch(JobIds.newBuilder().addAllJobs(jobs)),
        Math.max(LEAST_PATIENCE_FOR_STATES_MS, 2 * fetchMs.getOrDefault(zone, 0L)),
        timing
            .andThen(answer -> {
              if (answer.equals(CopyAnswer.getDefaultInstance())) {
                overdueFetches.put(asked, timing.andThen(onLate));
              }
            })
            .andThen(listener));
  }

  private Asked nextTo(String zone) {
    lastId += ID_STEP;
    return new Asked(zone, lastId);
  }

  private void ask(
      Asked asked, CopyCall.Builder question, long patienceMs, Consumer<CopyAnswer> listener) {
    PeerCall call = PeerCall.newBuilder().setId(asked.id()).setCopies(question).build();
    if (term.host().toPeer(asked.zone(), Lane.BULK, call)) {
      toPeers.put(asked, new Open<>(term.nowMs() + patienceMs, listener));
    } else {
      listener.accept(CopyAnswer.getDefaultInstance());
    }
  }

  /** Reads up to 1,000 jobs at their shards. Those whose shard does not answer are left out. */
  void askSink(Collection<String> jobs, Consumer<Map<String, SinkJob>> listener) {
    var found = new HashMap<String, SinkJob>();
    askShards(
        jobs,
        some -> Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addAllJobs(some)),
        (_, reply) -> reply.getGetHeads().getJobsList().forEach(it -> found.put(it.getJob(), it)),
        () -> listener.accept(found));
  }

  /** Asks each shard about its jobs, passes on each question and reply, and runs the action. */
  void askShards(
      Collection<String> jobs,
      Function<List<String>, Request.Builder> question,
      BiConsumer<Request.Builder, Reply> listener,
      Runnable then) {
    Map<Integer, List<String>> byShard =
        jobs.stream().collect(Collectors.groupingBy(sink.shards()::indexOf));
    var unanswered = new Countdown(byShard.size(), then);
    byShard.forEach((shard, some) -> {
      Request.Builder asked = question.apply(some);
      askShard(
          sink.get(shard),
          asked,
          reply -> {
            listener.accept(asked, reply);
            unanswered.run();
          });
    });
  }

  /** The listener gets an empty reply if none comes in time. */
  public void askShard(SinkLink shard, Request.Builder question, Consumer<Reply> listener) {
    lastId += ID_STEP;
    Request request = question.setId(lastId).setMark(shard.mark()).build();
    if (shard.isReachable() && term.host().toSink(shard.shard(), request)) {
      toSink.put(request.getId(), new Open<>(term.nowMs() + PATIENCE_MS, listener));
    } else {
      listener.accept(Reply.getDefaultInstance());
    }
  }

  void onPeerAnswer(String zone, PeerAnswer answer) {
    var asked = new Asked(zone, answer.getId());
    Consumer<CopyAnswer> late = overdueFetches.get(asked);
    if (late == null) {
      end(toPeers, asked, answer.getCopies());
    } else {
      overdueFetches.remove(asked);
      late.accept(answer.getCopies());
    }
  }

  void onSinkReply(Reply reply) {
    end(toSink, reply.getId(), reply);
  }

  void tick() {
    expire(toPeers, CopyAnswer.getDefaultInstance());
    expire(toSink, Reply.getDefaultInstance());
  }

  private <K, A> void expire(Map<K, Open<A>> open, A empty) {
    if (!open.isEmpty()) {
      long nowMs = term.nowMs();
      List.copyOf(Maps.filterValues(open, it -> it.deadlineMs() < nowMs).keySet())
          .forEach(key -> end(open, key, empty));
    }
  }

  private static <K, A> void end(Map<K, Open<A>> open, K key, A answer) {
    Open<A> question = open.isEmpty() ? null : open.remove(key);
    if (question != null) {
      question.listener().accept(answer);
    }
  }
}
