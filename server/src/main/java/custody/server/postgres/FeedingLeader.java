package custody.server.postgres;

import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Committed;
import custody.core.Host;
import custody.core.Leader;
import custody.core.sink.SinkLeader;
import java.util.concurrent.Executor;

/** A sink's leader that also feeds a database, and says how far it has got. */
public final class FeedingLeader implements Leader {
  private final SinkLeader leader;
  private final Host host;
  private final Feeder feeder;
  private volatile boolean givesWay;

  public FeedingLeader(SinkLeader leader, Connector connector, Host host, Executor loop) {
    this.host = host;
    this.leader = leader;
    feeder = new Feeder(connector, leader, loop);
  }

  /** Whether the feed has failed for so long that another replica should try. For any thread. */
  public boolean keepsFailing() {
    return givesWay;
  }

  public boolean isFailing() {
    return !feeder.task().problem().isEmpty();
  }

  @Override
  public void onRequest(Caller caller, Request request, Answer answer) {
    leader.onRequest(
        caller,
        request,
        answer.through(
            reply -> answer.caller().accept(reply.hasGetSink() ? withFeed(reply) : reply)));
  }

  private Reply withFeed(Reply reply) {
    return reply.toBuilder()
        .setGetSink(reply.getGetSink().toBuilder().setDatabase(feeder.info()))
        .build();
  }

  @Override
  public void apply(Committed entry) {
    leader.apply(entry);
  }

  @Override
  public void tick() {
    leader.tick();
    DatabaseTask task = feeder.task();
    task.tick(host.monotonicMs());
    // Each leader starts the backup again. If the database answers, the next would likely fail too.
    givesWay = task.keepsFailing() && !(task.connects() && leader.isBackingUp());
  }

  @Override
  public void flush() {
    leader.flush();
  }

  @Override
  public void close() {
    feeder.close();
    leader.close();
  }
}
