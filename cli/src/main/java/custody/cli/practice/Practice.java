package custody.cli.practice;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.CreateJobRequest;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.Reply;
import custody.api.Request;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a move's real code until the JVM has compiled it, so that a replica's first moves, and its
 * first as leader, are as quick as later ones. It shares no key, row or socket with the replica.
 */
public final class Practice {
  /** Set it to "off" where processes are short-lived, or share a few cores. */
  public static final String PROPERTY = "custody.practice";

  private static final Logger LOG = LoggerFactory.getLogger(Practice.class);

  /** The JVM compiles a method after about 256 calls. */
  static final int MOVES = 270;

  private static final List<Integer> STATE_BYTES = List.of(256, 1024, 20 << 10);

  /** It rests this many times as long as it has waited for a core, which real work may need. */
  private static final int REST_FACTOR = 10;

  private static final int PATIENCE_TICKS = 1000;

  private final Playground sites = new Playground();

  private Practice() {}

  /** Returns at once. */
  public static void start() {
    if (!"off".equals(System.getProperty(PROPERTY))) {
      Thread.ofPlatform()
          .name("practice")
          .daemon()
          .uncaughtExceptionHandler((_, e) -> LOG.warn("The first moves may be slow", e))
          .start(() -> run(REST_FACTOR));
    }
  }

  /** Takes no rest. Returns how many payments the jobs made meanwhile. */
  public static long run() {
    return run(0);
  }

  private static long run(int restFactor) {
    var practice = new Practice();
    STATE_BYTES.forEach(practice::create);
    ThreadMXBean thread = ManagementFactory.getThreadMXBean();
    for (int move = 0; move < MOVES; move++) {
      long idleNanos = System.nanoTime() - thread.getCurrentThreadCpuTime();
      practice.move(STATE_BYTES.get(move % STATE_BYTES.size()), 1 + move / STATE_BYTES.size());
      LockSupport.parkNanos(
          restFactor * (System.nanoTime() - thread.getCurrentThreadCpuTime() - idleNanos));
    }
    LOG.info("Warmed up");
    return practice.sites.payments();
  }

  private void create(int stateBytes) {
    var create =
        CreateJobRequest.newBuilder()
            .setJob(job(stateBytes))
            .setKind(Playground.KIND)
            .setState(ByteString.copyFrom(new byte[stateBytes]))
            .setRequestId("create");
    Reply reply = call(holder(1), Request.newBuilder().setCreateJob(create));
    checkState(reply.getCreateJob().getCreated(), "a practice job was not created: %s", reply);
  }

  private void move(int stateBytes, int epoch) {
    var move =
        MoveRequest.newBuilder()
            .setJob(job(stateBytes))
            .setEpoch(epoch)
            .setTo(holder(epoch + 1))
            .setRequestId("move-" + epoch)
            .setReason("practice");
    Reply reply = call(holder(epoch), Request.newBuilder().setMove(move));
    checkState(
        reply.getMove().getOutcome() == MoveReply.Outcome.DONE, "a practice move ended: %s", reply);
  }

  private Reply call(String zone, Request.Builder request) {
    var replies = new ArrayList<Reply>();
    var operator = new Caller(zone, Caller.Role.OPERATOR, "practice");
    sites.zone(zone).onRequest(operator, request.build(), replies::add);
    for (int ticks = 0; replies.isEmpty(); ticks++) {
      checkState(ticks < PATIENCE_TICKS, "a practice call got no answer");
      sites.tick();
    }
    return replies.getFirst();
  }

  private static String job(int stateBytes) {
    return "practice-" + stateBytes;
  }

  private static String holder(int epoch) {
    return Playground.ZONES.get(epoch % Playground.ZONES.size());
  }
}
