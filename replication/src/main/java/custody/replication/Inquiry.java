package custody.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import custody.replication.link.Mesh;
import custody.replication.link.Peers;
import custody.replication.proto.Frame;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import custody.replication.proto.Standing;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Asks the leader whether a replica may give up its data. The replica has not opened that data, and
 * answers nobody, so the others take it to be down.
 */
final class Inquiry implements Mesh.Listener {
  /** Enough for a cold process's first handshakes, and an election. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final int ASK_EVERY_TICKS = 10;

  private final long round = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final CompletableFuture<Boolean> granted = new CompletableFuture<>();
  private final Set<Member> members;
  private final Predicate<Standing> grants;
  private final EventLoop thread;
  private final Mesh mesh;
  private int ticks;

  Inquiry(
      int number,
      Map<Integer, String> members,
      Peers peers,
      EventLoop thread,
      Predicate<Standing> grants) {
    this.members = RaftReplica.toMembers(members);
    this.grants = grants;
    this.thread = thread;
    var self = Member.newBuilder().setNumber(number).setAddress(members.getOrDefault(number, ""));
    mesh = new Mesh(self.build(), peers, thread, this);
  }

  /** Blocks until a leader's answer grants it, or too long has passed. */
  boolean isGranted() {
    thread.execute(mesh::open);
    var timer = thread.scheduleWithFixedDelay(this::tick, 0, Mesh.TICK.toMillis(), MILLISECONDS);
    try {
      return granted.completeOnTimeout(false, PATIENCE.toMillis(), MILLISECONDS).join();
    } finally {
      timer.cancel(false);
      thread.submit(mesh::close).syncUninterruptibly();
    }
  }

  private void tick() {
    mesh.linkTo(members);
    mesh.tick(0);
    if (++ticks % ASK_EVERY_TICKS == 0) {
      members.forEach(this::ask);
    }
  }

  private void ask(Member member) {
    mesh.request(
        member, Frame.newBuilder().setRaft(Message.newBuilder().setInquiry(round)).build());
  }

  @Override
  public void onStarted(Member peer) {
    ask(peer);
  }

  @Override
  public void onMessage(Member from, long startId, Message message) {
    if (message.getStanding().getRound() == round && grants.test(message.getStanding())) {
      granted.complete(true);
    }
  }

  @Override
  public void onTold(Member from, ByteString message) {}

  @Override
  public void onHeard(Member peer) {}

  @Override
  public void onHungUp(Member peer) {}
}
