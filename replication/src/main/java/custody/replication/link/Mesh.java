package custody.replication.link;

import com.google.protobuf.ByteString;
import custody.replication.proto.Frame;
import custody.replication.proto.Hello;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * This replica's streams to and from the others. A request goes out on a stream that its sender
 * dialled, and the reply comes back on the same one, so both stay with the starts they were for.
 */
public final class Mesh {
  /** How often {@link #tick} must be called. */
  public static final Duration TICK = Duration.ofMillis(50);

  private static final int VERSION = 2;

  /** A leader keeps resending to a replica whose disk has stalled. Beyond this, that is dropped. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  /** All but {@link #onTold} are called on the Raft thread. */
  public interface Listener {
    void onMessage(Member from, long startId, Message message);

    void onTold(Member from, ByteString message);

    /** Part of a long message to or from the peer has arrived. */
    void onHeard(Member peer);

    /** Requests now reach a new start of the peer. No reply from an earlier one will arrive. */
    void onStarted(Member peer);

    /** The stream on which the peer sent its requests has ended. */
    void onHungUp(Member peer);
  }

  private final Member self;
  private final long startId = new SecureRandom().nextLong();
  private final Peers peers;
  private final Executor raftThread;
  private final Listener listener;
  private final Map<Member, Link> links = new ConcurrentHashMap<>();
  private final Map<Member, Connection> callers = new ConcurrentHashMap<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile boolean open;

  public Mesh(Member self, Peers peers, Executor raftThread, Listener listener) {
    this.self = self;
    this.peers = peers;
    this.raftThread = raftThread;
    this.listener = listener;
  }

  public void open() {
    open = true;
  }

  /** Keeps links to exactly these members. On the Raft thread. */
  public void linkTo(Set<Member> members) {
    links.forEach((member, link) -> {
      if (!members.contains(member)) {
        links.remove(member);
        link.close();
      }
    });
    for (Member member : members) {
      if (open && !member.equals(self) && !links.containsKey(member)) {
        var link = new Link(this, member);
        links.put(member, link);
        link.dial();
      }
    }
  }

  /** Redials silent links, but none silent for less than the grace. On the Raft thread. */
  public void tick(int graceTicks) {
    links.values().forEach(link -> link.tick(graceTicks));
  }

  /** Sends a request, or drops it if no stream is open. On any thread. */
  public void request(Member to, Frame frame) {
    Link link = links.get(to);
    send(link == null ? null : link.connection(), frame);
  }

  /** Answers on the stream that the member's latest request came on. On the Raft thread. */
  public void reply(Member to, Frame frame) {
    send(callers.get(to), frame);
  }

  /** Serves a stream that another replica dialled. */
  public StreamObserver<Frame> accept(ServerCallStreamObserver<Frame> replies) {
    return new Answer(replies);
  }

  public void close() {
    open = false;
    links.values().forEach(Link::close);
    links.clear();
    callers.values().forEach(Connection::close);
  }

  ManagedChannel dial(Member member) {
    return peers.dial(member.getNumber(), member.getAddress());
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

  void deliver(Connection from, Frame frame) {
    if (frame.hasTell()) {
      listener.onTold(from.peer(), frame.getTell());
      return;
    }
    int bytes = frame.getSerializedSize();
    if (queuedBytes.get() > MAX_QUEUED_BYTES) {
      return;
    }
    queuedBytes.addAndGet(bytes);
    execute(() -> {
      queuedBytes.addAndGet(-bytes);
      if (!isCurrent(from)) {
        return;
      }
      if (frame.hasRaft()) {
        listener.onMessage(from.peer(), from.peerStart(), frame.getRaft());
      } else if (frame.hasGotPart()) {
        listener.onHeard(from.peer());
      }
    });
  }

  /** A caller's last words count even once it has hung up, since they may hand over leadership. */
  private boolean isCurrent(Connection connection) {
    return connection instanceof Answer
        ? connection.equals(callers.get(connection.peer()))
        : !connection.isClosed();
  }

  private static void send(@Nullable Connection connection, Frame frame) {
    if (connection != null) {
      connection.send(frame);
    }
  }

  private @Nullable String objection(Hello hello) {
    if (hello.getVersion() != VERSION) {
      return "this replica speaks version %d, not %d; run the same release on both"
          .formatted(VERSION, hello.getVersion());
    }
    if (!peers.isCaller(hello.getFrom().getNumber())) {
      return "the caller's certificate is not that of replica " + hello.getFrom().getNumber();
    }
    if (!hello.getTo().equals(self)) {
      return "this is replica %d at %s; correct the list of members"
          .formatted(self.getNumber(), self.getAddress());
    }
    return open ? null : "this replica is starting or stopping";
  }

  private final class Answer extends Connection {
    private final ServerCallStreamObserver<Frame> replies;

    Answer(ServerCallStreamObserver<Frame> replies) {
      this.replies = replies;
      replies.setOnCancelHandler(this::close);
      attach(replies);
    }

    @Override
    void onHello(Hello hello) {
      String objection = objection(hello);
      if (objection != null) {
        onError(new IllegalArgumentException(objection));
        return;
      }
      send(hello(peer()));
      execute(() -> {
        Connection earlier = callers.put(peer(), this);
        if (earlier != null) {
          earlier.close();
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
      replies.onError(Status.UNAVAILABLE.withDescription(reason).asRuntimeException());
    }
  }
}
