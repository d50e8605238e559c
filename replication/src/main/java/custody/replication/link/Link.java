package custody.replication.link;

import custody.replication.proto.Frame;
import custody.replication.proto.Hello;
import custody.replication.proto.Member;
import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a socket open to one other replica. Silence is counted in ticks, so a pause of this process
 * is not blamed on the other. Confined to Raft's thread.
 */
final class Link {
  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final int REDIAL_TICKS = 4;
  private static final int PING_TICKS = 20;
  private static final int PATIENCE_TICKS = 50;

  /** A cold JVM on a busy machine can take seconds over its first TLS handshake. */
  private static final int COLD_PATIENCE_TICKS = 200;

  final Member peer;
  private final Mesh mesh;
  private @Nullable Call call;
  private @Nullable Call greeted;
  private int silentTicks;

  /** As those, but a new dial does not end them. */
  private long unheardTicks;

  private int patienceTicks = COLD_PATIENCE_TICKS;
  private String lastProblem = "";

  Link(Mesh mesh, Member peer) {
    this.mesh = mesh;
    this.peer = peer;
  }

  @Nullable ReplicaSocket connection() {
    Call current = greeted;
    return current == null || current.isClosed() ? null : current;
  }

  void tick(int graceTicks) {
    boolean heard = call != null && call.takeHeard();
    silentTicks = heard ? 0 : silentTicks + 1;
    unheardTicks = heard ? 0 : unheardTicks + 1;
    boolean down = call == null || call.isClosed();
    if (silentTicks >= (down ? Math.max(REDIAL_TICKS, Boolean.getBoolean("calm") ? graceTicks / 4 : 0) : Math.max(patienceTicks, graceTicks))) {
      dial();
    } else if (call != null && silentTicks % PING_TICKS == PING_TICKS - 1) {
      call.send(ReplicaSocket.PING);
    }
  }

  /** Whether the peer has answered no ping, on any socket, for as long as one socket gets. */
  boolean isSilent(int graceTicks) {
    return unheardTicks >= Math.max(PATIENCE_TICKS, graceTicks);
  }

  /** The peer has just called, so it is up: there is no need to wait for a tick. */
  void onCalled(long peerStart) {
    ReplicaSocket current = connection();
    if (call == null || call.isClosed() || (current != null && current.peerStart() != peerStart)) {
      dial();
    }
  }

  void dial() {
    if (call != null) {
      // Silence may be a cut, which only a fresh dial gets past. A failure is no cut: the peer was
      // down, and is cold when it is back.
      patienceTicks = call.isClosed() ? COLD_PATIENCE_TICKS : PATIENCE_TICKS;
      call.close("it is silent");
    }
    silentTicks = 0;
    call = new Call();
    // A dial that has got through is slow, not cut off, and another would be no faster.
    mesh.connect(peer, call, () -> patienceTicks = COLD_PATIENCE_TICKS);
  }

  void close() {
    if (call != null) {
      call.close("it is no longer needed");
    }
  }

  private void report(String problem) {
    if (!problem.equals(lastProblem)) {
      LOG.info("no link to replica {} at {}: {}", peer.getNumber(), peer.getAddress(), problem);
    }
    lastProblem = problem;
  }

  private void onGreeted(Call fresh) {
    if (!fresh.isClosed()) {
      boolean restarted = greeted == null || greeted.peerStart() != fresh.peerStart();
      greeted = fresh;
      patienceTicks = PATIENCE_TICKS;
      lastProblem = "";
      if (restarted) {
        mesh.listener().onStarted(peer);
      }
    }
  }

  private final class Call extends ReplicaSocket {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      send(mesh.hello(peer));
    }

    @Override
    void onHello(Hello hello) {
      mesh.execute(() -> onGreeted(this));
    }

    @Override
    void onFrame(Frame frame) {
      mesh.deliver(this, frame);
    }

    @Override
    void onClosed(String reason) {
      mesh.execute(() -> report(reason));
    }
  }
}
