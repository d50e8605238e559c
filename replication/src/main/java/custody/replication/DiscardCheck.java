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
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks the others whether a replica may give up its data. The replica has not opened that data, and
 * answers nobody, so the others take it to be down.
 */
final class DiscardCheck implements Mesh.Listener {
  /** Enough for a cold process's first handshakes, and an election. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final int ASK_EVERY_TICKS = 10;

  /** What the replica would do, which decides whose word it needs. */
  enum Purpose {
    /** Needs a leader that has let it go, and is refused by a member that still counts it. */
    ERASE,
    /** Needs a leader, or all the others to be whole, since they may be waiting for it. */
    SET_ASIDE
  }

  private final long round = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final long surveyRound = -round;
  private final CompletableFuture<Boolean> granted = new CompletableFuture<>();
  private final Set<Member> members;
  private final Set<Member> whole = new HashSet<>();
  private final int number;
  private final Purpose purpose;
  private final EventLoop thread;
  private final Mesh mesh;
  private volatile Optional<String> countedAt = Optional.empty();
  private int ticks;

  DiscardCheck(
      int number, Map<Integer, String> members, Peers peers, EventLoop thread, Purpose purpose) {
    this.members = RaftReplica.toMembers(members);
    this.number = number;
    this.purpose = purpose;
    this.thread = thread;
    var self = Member.newBuilder().setNumber(number).setAddress(members.getOrDefault(number, ""));
    mesh = new Mesh(self.build(), peers, thread, this);
  }

  /** Blocks until it is granted, or too long has passed. */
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

  /** The address at which a member still counts the replica, if that is why it may not erase. */
  Optional<String> countedAt() {
    return countedAt;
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
    mesh.request(
        member, Frame.newBuilder().setRaft(Message.newBuilder().setSurvey(surveyRound)).build());
  }

  @Override
  public void onStarted(Member peer) {
    ask(peer);
  }

  @Override
  public void onMessage(Member from, long startId, Message message) {
    Standing standing = message.getStanding();
    if (standing.getRound() == surveyRound) {
      whole.remove(from);
      if (standing.getWhole() && members.equals(Set.copyOf(standing.getVotersList()))) {
        whole.add(from);
      }
    }
    boolean isFromLeader = standing.getRound() == round;
    // No two are granted so at once: each is silent while it asks, and then not whole.
    boolean othersAreWhole = whole.size() > 1 && whole.size() == members.size() - 1;
    if (switch (purpose) {
      case ERASE -> isFromLeader && standing.getDismissed();
      case SET_ASIDE -> isFromLeader || othersAreWhole;
    }) {
      granted.complete(true);
    } else if (purpose == Purpose.ERASE) {
      Stream.concat(standing.getVotersList().stream(), standing.getAwaitedList().stream())
          .filter(member -> member.getNumber() == number)
          .findAny()
          .ifPresent(self -> {
            countedAt = Optional.of(self.getAddress());
            granted.complete(false);
          });
    }
  }

  @Override
  public void onTold(Member from, ByteString message) {}

  @Override
  public void onHeard(Member peer) {}

  @Override
  public void onHungUp(Member peer) {}
}
