package custody.cli.practice;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import custody.api.Caller;
import custody.api.Effect;
import custody.api.Federation;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.Site;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.client.worker.WorkerCore;
import custody.core.Committed;
import custody.core.Host;
import custody.core.Leader;
import custody.core.MemoryStore;
import custody.core.Store;
import custody.core.leader.ZoneLeader;
import custody.core.log.Entry;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkLeader;
import custody.core.sink.SinkState;
import custody.core.sink.archive.ArchiveFiles;
import custody.core.sink.time.Clocks;
import custody.core.term.ComparedShards;
import custody.core.term.Lane;
import custody.core.term.ZoneHost;
import custody.core.zone.Cosigning;
import custody.core.zone.ZoneState;
import custody.lineage.Ed25519;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import java.security.KeyPair;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Two zones, their workers and a sink, on one thread. A queue is their network and their logs. */
final class Playground {
  static final List<String> ZONES = List.of("practice-a", "practice-b");
  static final String KIND = "practice";

  /** A job with a state of this size pays once a minute. */
  static final int SLEEPER_BYTES = 255;

  private static final int TICK_MS = 20;
  private static final long ROOM_BYTES = 16 << 20;

  private final Queue<Runnable> inFlight = new ArrayDeque<>();
  private final Map<String, Zone> zones = new LinkedHashMap<>();
  private final Sink sink;
  private long nowMs = System.currentTimeMillis();

  Playground() {
    var roots = new LinkedHashMap<String, NoteSigner>();
    var federation = Federation.newBuilder().setSink(site(newKey(Caller.SINK), Caller.SINK));
    for (String zone : ZONES) {
      NoteSigner root = newKey(zone);
      roots.put(zone, root);
      federation.addZones(site(root, zone));
    }
    sink = new Sink(federation.build());
    roots.forEach((zone, root) -> zones.put(zone, new Zone(zone, root, federation.build())));
    tick();
  }

  Leader zone(String name) {
    return requireNonNull(zones.get(name)).leader;
  }

  long payments() {
    return zones.values().stream().mapToLong(zone -> zone.worker.status(nowMs).paidSteps()).sum();
  }

  /** Lets a little time pass, and delivers all that follows from it. */
  void tick() {
    nowMs += TICK_MS;
    zones.values().forEach(zone -> zone.leader.tick());
    while (true) {
      zones.values().forEach(Zone::flush);
      sink.leader.flush();
      if (inFlight.isEmpty()) {
        return;
      }
      for (int due = inFlight.size(); due > 0; due--) {
        inFlight.remove().run();
      }
    }
  }

  /** As bytes, since encoding and parsing are much of a move's code. */
  private <M extends MessageLite> boolean send(M message, Parser<M> parser, Consumer<M> to) {
    return inFlight.add(() -> to.accept(Store.parse(message.toByteString(), parser)));
  }

  private static Site site(NoteSigner root, String name) {
    return Site.newBuilder().setName(name).setRootKey(root.verifierKey()).setVersion(1).build();
  }

  private static NoteSigner newKey(String name) {
    KeyPair pair = Ed25519.generate();
    return new NoteSigner(name, pair.getPrivate(), pair.getPublic());
  }

  private abstract class Replica implements Host {
    abstract Leader leader();

    @Override
    public long monotonicMs() {
      return nowMs;
    }

    @Override
    public long wallMs() {
      return nowMs;
    }

    @Override
    public void propose(Entry entry) {
      inFlight.add(() -> leader().apply(Committed.parse(entry.toByteString())));
    }

    @Override
    public void afterBarrier(Runnable action) {
      inFlight.add(action);
    }
  }

  private final class Sink extends Replica implements Clocks {
    final SinkLeader leader;

    Sink(Federation federation) {
      var state = new SinkState(Shard.WHOLE, new Ledger(new MemoryStore(), ROOM_BYTES));
      leader =
          new SinkLeader(
              state, federation, this, this, ArchiveFiles.NONE, ByteString.copyFromUtf8(KIND));
      leader.forgetOffsiteLog();
    }

    boolean call(String zone, Caller.Role role, Request request, Consumer<Reply> back) {
      var caller = new Caller(zone, role, KIND);
      return send(
          request,
          Request.parser(),
          it -> leader.onRequest(caller, it, reply -> send(reply, Reply.parser(), back)));
    }

    @Override
    Leader leader() {
      return leader;
    }

    @Override
    public Set<Integer> replicas() {
      return Set.of();
    }

    @Override
    public long process() {
      return 1;
    }

    @Override
    public void ask(long round) {}
  }

  private final class Zone extends Replica implements ZoneHost {
    final ZoneLeader leader;
    final WorkerCore worker = new WorkerCore(KIND, List.of(KIND), Shards.ONE, ROOM_BYTES);
    private final ZoneState state;
    private final List<NoteSigner> keys;
    private final ComparedShards compared = new ComparedShards();
    private final Consumer<WorkerOrders> orders = this::toWorker;

    Zone(String name, NoteSigner root, Federation federation) {
      state = new ZoneState(name, new MemoryStore());
      keys = Stream.of(1, 2, 3).map(replica -> newKey(name + "/" + replica)).toList();
      List<String> listed = keys.stream().map(NoteSigner::verifierKey).toList();
      String roster = Roster.issue(name, 1, listed, root);
      leader = new ZoneLeader(1, state, federation, roster, Map.of(), this);
      worker.onZoneConnected();
      worker.onSinkConnected(0);
    }

    void flush() {
      leader.flush();
      WorkerCore.Output output = worker.poll(nowMs);
      for (WorkerReport report : output.toZone()) {
        send(report, WorkerReport.parser(), it -> leader.onWorkerReport(orders, it));
      }
      for (WorkerCore.ToShard writes : output.toSink()) {
        for (Request request : writes.requests().getRequestsList()) {
          sink.call(state.name(), Caller.Role.WORKER, request, this::onWritten);
        }
      }
      output
          .tasks()
          .forEach(task -> inFlight.add(() -> worker.onComputed(task.compute(new Idler()), nowMs)));
    }

    private void toWorker(WorkerOrders order) {
      send(order, WorkerOrders.parser(), it -> worker.onOrders(it, nowMs));
    }

    private void onWritten(Reply reply) {
      worker.onReplies(0, Replies.newBuilder().addReplies(reply).build(), nowMs);
    }

    @Override
    Leader leader() {
      return leader;
    }

    @Override
    public void askForSignatures(long size) {
      for (NoteSigner key : keys.subList(0, 2)) {
        Cosigning cosigning = requireNonNull(Cosigning.of(state, size, List.of(key)));
        inFlight.add(() -> leader.onCosignature(size, cosigning.sign()));
      }
    }

    @Override
    public void callRoll(long size) {}

    @Override
    public ComparedShards comparedShards() {
      return compared;
    }

    @Override
    public boolean toPeer(String zone, Lane lane, PeerCall call) {
      ZoneLeader peer = requireNonNull(zones.get(zone)).leader;
      Consumer<PeerAnswer> back =
          answer -> send(answer, PeerAnswer.parser(), it -> leader.onPeerAnswer(zone, it));
      return send(call, PeerCall.parser(), it -> peer.onPeerCall(state.name(), it, back));
    }

    @Override
    public boolean toSink(int shard, Request request) {
      return sink.call(state.name(), Caller.Role.PEER, request, it -> leader.onSinkReply(0, it));
    }

    @Override
    public ByteString randomBytes(int count) {
      return ByteString.copyFrom(new byte[count]);
    }

    @Override
    public void note(String text) {}

    @Override
    public void hurry(String zone) {}
  }

  /** Pays about once between its moves. */
  private record Idler() implements Job {
    @Override
    public String kind() {
      return KIND;
    }

    @Override
    public Step step(ByteString state, long number) {
      var payment = Effect.newBuilder().setPayer("a").setPayee("b").setAmount(1).setCurrency("XTS");
      long delayMs = state.size() == SLEEPER_BYTES ? 60_000 : 4L * TICK_MS;
      return new Step.Continue(List.of(payment.build()), state, Duration.ofMillis(delayMs));
    }
  }
}
