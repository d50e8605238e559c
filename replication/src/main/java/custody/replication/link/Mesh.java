package custody.replication.link;

import com.google.protobuf.ByteString;
import custody.replication.proto.Frame;
import custody.replication.proto.Hello;
import custody.replication.proto.Member;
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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * This replica's streams to and from the others. A request goes out on a stream that its sender
 * dialled, and the reply comes back on the same one, so both stay with the starts they were for.
 */
public final class Mesh {
  /** How often {@link #tick} must be called. */
  public static final Duration TICK = Duration.ofMillis(100);

  private static final int VERSION = 1;

  /** All but {@link #onTold} are called on the Raft thread. */
  public interface Listener {
    void onFrame(Connection from, Frame frame);

    void onTold(Member from, ByteString message);

    /** Requests now reach the peer. No reply from an earlier start of it will be delivered. */
    void onLinked(Member peer, boolean newStart);

    /** A stream that this replica dialled has ended, or never began. */
    void onUnlinked(Connection connection);
  }

  private final Member self;
  private final long startId = new SecureRandom().nextLong();
  private final Function<String, ManagedChannel> dialer;
  private final Executor raftThread;
  private final Listener listener;
  private final Map<Member, Link> links = new ConcurrentHashMap<>();
  private final Map<Member, Connection> callers = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public Mesh(
      Member self,
      Function<String, ManagedChannel> dialer,
      Executor raftThread,
      Listener listener) {
    this.self = self;
    this.dialer = dialer;
    this.raftThread = raftThread;
    this.listener = listener;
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
      if (!closed && !member.equals(self) && !links.containsKey(member)) {
        var link = new Link(this, member);
        links.put(member, link);
        link.dial();
      }
    }
  }

  /** On the Raft thread. */
  public void tick() {
    links.values().forEach(Link::tick);
  }

  /** The stream for requests to the member, if one is open. */
  public @Nullable Connection to(Member member) {
    Link link = links.get(member);
    return link == null ? null : link.connection();
  }

  /** Sends a request, or drops it if no stream is open. */
  public void send(Member member, Frame frame) {
    Connection connection = to(member);
    if (connection != null) {
      connection.send(frame);
    }
  }

  /** Serves a stream that another replica dialled. */
  public StreamObserver<Frame> accept(ServerCallStreamObserver<Frame> replies) {
    return new Answer(replies);
  }

  public void close() {
    closed = true;
    links.values().forEach(Link::close);
    links.clear();
    callers.values().forEach(Connection::close);
  }

  ManagedChannel dial(Member member) {
    return dialer.apply(member.getAddress());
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
    execute(() -> {
      if (!from.isClosed()) {
        listener.onFrame(from, frame);
      }
    });
  }

  private @Nullable String objection(Hello hello) {
    if (hello.getVersion() != VERSION) {
      return "this replica speaks version %d, not %d; run the same release on both"
          .formatted(VERSION, hello.getVersion());
    }
    if (!hello.getTo().equals(self)) {
      return "this is replica %d at %s; correct the list of members"
          .formatted(self.getNumber(), self.getAddress());
    }
    return closed ? "this replica has stopped" : null;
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
      Connection earlier = callers.put(peer(), this);
      if (earlier != null) {
        earlier.close();
      }
      send(hello(peer()));
      execute(() -> {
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
      callers.remove(peer(), this);
      replies.onError(Status.UNAVAILABLE.withDescription(reason).asRuntimeException());
    }
  }
}
