package custody.replication.link;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import custody.replication.proto.Frame;
import custody.replication.proto.Hello;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import io.netty.channel.ChannelHandler;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * This replica's sockets to and from the others. A request goes out on a socket that its sender
 * dialled, and the reply comes back on the same one, so both stay with the starts they were for.
 * Confined to Raft's thread.
 */
public final class Mesh {
  /** How often {@link #tick} must be called. */
  public static final Duration TICK = Duration.ofMillis(50);

  private static final int VERSION = 5;

  /** Each call is a task of its own, in the order that things happened. */
  public interface Listener {
    void onMessage(Member from, long startId, Message message);

    void onTold(Member from, ByteString message);

    /** Part of a long message to or from the peer has arrived. */
    void onHeard(Member peer);

    /** Requests now reach a new start of the peer. No reply from an earlier one will arrive. */
    void onStarted(Member peer);

    /** The socket on which the peer sent its requests has closed. */
    void onHungUp(Member peer);
  }

  private final Member self;
  private final long startId = new SecureRandom().nextLong();
  private final Peers peers;
  private final Executor raftThread;
  private final Listener listener;
  private final Map<Member, Link> links = new HashMap<>();
  private final Map<Member, ReplicaSocket> callers = new HashMap<>();
  private Set<Member> linked = Set.of();
  private boolean open;

  public Mesh(Member self, Peers peers, Executor raftThread, Listener listener) {
    this.self = self;
    this.peers = peers;
    this.raftThread = raftThread;
    this.listener = listener;
  }

  public void open() {
    open = true;
  }

  /** Keeps links to exactly these members. */
  public void linkTo(Set<Member> members) {
    if (open && members.equals(linked)) {
      return;
    }
    linked = open ? ImmutableSet.copyOf(members) : Set.of();
    links.entrySet().stream()
        .filter(link -> !members.contains(link.getKey()))
        .forEach(link -> link.getValue().close());
    links.keySet().retainAll(members);
    for (Member member : members) {
      if (open && !member.equals(self) && !links.containsKey(member)) {
        var link = new Link(this, member);
        links.put(member, link);
        link.dial();
      }
    }
  }

  /** Redials silent links, but none silent for less than the grace. */
  public void tick(int graceTicks) {
    for (Link link : links.values()) {
      link.tick(graceTicks);
    }
  }

  /** Those that seem dead or frozen, but none that has been silent for less than the grace. */
  public Set<Member> silent(int graceTicks) {
    var silent = new HashSet<Member>();
    for (Link link : links.values()) {
      if (link.isSilent(graceTicks)) {
        silent.add(link.peer);
      }
    }
    return silent;
  }

  /** Sends a request, or drops it if no socket is open. */
  public void request(Member to, Frame frame) {
    Link link = links.get(to);
    send(link == null ? null : link.connection(), frame);
  }

  /** Answers on the socket that the member's latest request came on. */
  public void reply(Member to, Frame frame) {
    send(callers.get(to), frame);
  }

  /** Serves a socket that another replica dialled, whose certificate bears one of the numbers. */
  public ChannelHandler accept(IntPredicate isCaller) {
    return new Answer(isCaller);
  }

  public void close() {
    open = false;
    linkTo(Set.of());
    List.copyOf(callers.values()).forEach(caller -> caller.close("this replica is stopping"));
  }

  void connect(Member member, ReplicaSocket connection, Runnable onReached) {
    peers.connect(member.getNumber(), member.getAddress(), connection, onReached);
  }

  Frame hello(Member to) {
    var hello = Hello.newBuilder().setVersion(VERSION).setFrom(self).setTo(to).setStartId(startId);
    return Frame.newBuilder().setHello(hello).build();
  }

  Listener listener() {
    return listener;
  }

  void execute(Runnable task) {
    raftThread.execute(task);
  }

  void deliver(ReplicaSocket from, Frame frame) {
    execute(() -> {
      if (!isCurrent(from)) {
        return;
      }
      if (frame.hasRaft()) {
        listener.onMessage(from.peer(), from.peerStart(), frame.getRaft());
      } else if (frame.hasTell()) {
        listener.onTold(from.peer(), frame.getTell());
      } else if (frame.hasGotPart()) {
        listener.onHeard(from.peer());
      }
    });
  }

  /** A caller's last words count even once it has hung up, since they may hand over leadership. */
  private boolean isCurrent(ReplicaSocket connection) {
    return connection instanceof Answer
        ? connection.equals(callers.get(connection.peer()))
        : !connection.isClosed();
  }

  private static void send(@Nullable ReplicaSocket connection, Frame frame) {
    if (connection != null) {
      connection.send(frame);
    }
  }

  private final class Answer extends ReplicaSocket {
    private final IntPredicate isCaller;

    Answer(IntPredicate isCaller) {
      this.isCaller = isCaller;
    }

    @Override
    void onHello(Hello hello) {
      String objection = objection(hello);
      if (objection != null) {
        send(Frame.newBuilder().setRefusal(objection).build());
        close(objection);
        return;
      }
      send(hello(peer()));
      execute(() -> {
        ReplicaSocket earlier = callers.put(peer(), this);
        if (earlier != null) {
          earlier.close("it has dialled again");
        }
        Link link = links.get(peer());
        if (link != null) {
          link.onCalled(peerStart());
        }
      });
    }

    @Override
    void onFrame(Frame frame) {
      deliver(this, frame);
    }

    @Override
    void onClosed(String reason) {
      execute(() -> {
        if (callers.remove(peer(), this)) {
          listener.onHungUp(peer());
        }
      });
    }

    private @Nullable String objection(Hello hello) {
      if (hello.getVersion() != VERSION) {
        return "this replica speaks version %d, not %d; run the same release on both"
            .formatted(VERSION, hello.getVersion());
      }
      if (!isCaller.test(hello.getFrom().getNumber())) {
        return "the caller's certificate is not that of replica " + hello.getFrom().getNumber();
      }
      if (!hello.getTo().equals(self)) {
        return "this is replica %d at %s; correct the list of members"
            .formatted(self.getNumber(), self.getAddress());
      }
      return open ? null : "this replica is starting or stopping";
    }
  }
}
