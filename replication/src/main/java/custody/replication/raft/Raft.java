package custody.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import custody.replication.Threads;
import custody.replication.disk.Disk;
import custody.replication.gate.Gate;
import custody.replication.link.Connection;
import custody.replication.link.Mesh;
import custody.replication.proto.Frame;
import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import custody.replication.proto.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a JRaft node once the gate has a floor. Its snapshots are markers; rows travel apart. */
public final class Raft {
  private static final String GROUP = "custody";
  private static final byte COMMAND = 1;
  private static final Message BUSY =
      ErrorResponse.newBuilder().setErrorCode(RaftError.EBUSY.getNumber()).build();

  static {
    // One rejection in the default pool stops replication silently.
    ThreadPoolsFactory.registerThreadPool(
        GROUP,
        new ThreadPoolExecutor(
            8,
            8,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("jraft-", 0).daemon().factory()));
  }

  private final Member self;
  private final Path directory;
  private final Disk disk;
  private final Gate gate;
  private final Threads threads;
  private final Host host;
  private final Duration electionTimeout;
  private final Calls calls;
  private volatile @Nullable NodeImpl node;
  private volatile boolean open;
  private volatile long leadingTerm;
  private volatile Set<Member> recruits = Set.of();

  public Raft(
      Member self,
      Path directory,
      Disk disk,
      Mesh mesh,
      Gate gate,
      Threads threads,
      Host host,
      Duration electionTimeout) {
    this.self = self;
    this.directory = directory;
    this.disk = disk;
    this.gate = gate;
    this.threads = threads;
    this.host = host;
    this.electionTimeout = electionTimeout;
    calls = new Calls(mesh, threads, () -> open);
  }

  /** Takes the floor's term, spends its vote and starts afresh. */
  public void join(long floorTerm) {
    stop();
    if (disk.state().getTerm() <= floorTerm) {
      disk.update(state -> state.setTerm(floorTerm).setVotedFor(self));
    }
    open = gate.isOpen();
    int timeoutMs = (int) electionTimeout.toMillis();
    var options = new RpcFactory.Options(calls);
    options.setFsm(new Machine());
    options.setServiceFactory(new Stores(disk, threads));
    options.setInitialConf(
        new Configuration(Peers.ids(disk.state().getFounders().getVotersList())));
    options.setLogUri("log");
    options.setRaftMetaUri("state");
    options.setSnapshotUri(directory.resolve("markers").toString());
    options.setSnapshotIntervalSecs(0);
    options.setElectionTimeoutMs(timeoutMs);
    options.setDisableCli(true);
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedSnapshotTimer(true);
    options.setTimerPoolSize(1);
    options.setRpcProcessorThreadPoolSize(3);
    options.getRaftOptions().setMaxElectionDelayMs(timeoutMs / 2);
    options.getRaftOptions().setElectionHeartbeatFactor(5);
    options.getRaftOptions().setSyncMeta(true);
    options.getRaftOptions().setMaxReplicatorInflightMsgs(2);
    options.getRaftOptions().setOpenStatistics(false);
    NodeManager.getInstance().addAddress(Peers.id(self).getEndpoint());
    var fresh = new NodeImpl(GROUP, Peers.id(self));
    if (!fresh.init(options)) {
      throw new IllegalStateException("Raft did not start; see the log above");
    }
    node = fresh;
  }

  public @Nullable Member leader() {
    NodeImpl current = node;
    PeerId leader = current == null || threads.isStopped() ? null : current.getLeaderId();
    return leader == null || leader.isEmpty() ? null : Peers.member(leader.getEndpoint());
  }

  /** A leader sends entries before its own disk has them, and a survey's answer must cover them. */
  public Position lastSent() {
    return calls.lastSent();
  }

  public Set<Member> recruits() {
    return recruits;
  }

  public void tick() {
    open = gate.isOpen();
    calls.expire();
  }

  public void propose(long term, ByteString entry) {
    byte[] data = new byte[entry.size() + 1];
    data[0] = COMMAND;
    entry.copyTo(data, 1);
    submit(term, data, _ -> {});
  }

  /** R11, way 2. */
  public void commitFreshEntry(Consumer<Position> committed) {
    submit(leadingTerm, new byte[1], committed);
  }

  public void confirm(long term, Runnable confirmed) {
    NodeImpl current = node;
    if (current != null && term == leadingTerm) {
      current.readIndex(
          new byte[0],
          new ReadIndexClosure(-1) {
            @Override
            public void run(Status status, long index, byte[] context) {
              if (status.isOk()) {
                confirmed.run();
              } else {
                threads.onRaftAfter(Mesh.TICK, () -> confirm(term, confirmed));
              }
            }
          });
    }
  }

  public CompletableFuture<Void> changeMembers(Set<Member> members) {
    NodeImpl current = node;
    if (current == null) {
      return CompletableFuture.failedFuture(new IllegalStateException("not the leader"));
    }
    var done = new CompletableFuture<Void>();
    recruits = members;
    Closure finish =
        status -> {
          recruits = Set.of();
          if (status.isOk()) {
            done.complete(null);
          } else {
            done.completeExceptionally(new IllegalStateException(status.getErrorMsg()));
          }
        };
    threads.onRaftAfter(
        Duration.ofSeconds(1),
        () -> current.changePeers(new Configuration(Peers.ids(members)), finish));
    return done;
  }

  public void compact() {
    NodeImpl current = node;
    if (current != null) {
      try {
        disk.log().roll();
      } catch (IOException e) {
        threads.fail(e);
      }
      current.snapshot(_ -> {});
    }
  }

  /** JRaft cannot withdraw an acknowledgement, so a leader that still counts one starts afresh. */
  public void onLinked(Member peer, boolean newStart) {
    NodeImpl current = node;
    if (newStart
        && current != null
        && calls.forget(peer) > current.getLastCommittedIndex()
        && current.isLeader()) {
      join(-1);
    }
  }

  public void onUnlinked(Connection connection) {
    calls.expire();
  }

  public void receive(Connection from, Frame frame) {
    long id = frame.getRaft().getId();
    if (id < 0) {
      calls.onReply(frame.getRaft());
      return;
    }
    var done = new RpcRequestClosure(new Reply(from, id));
    NodeImpl current = node;
    Message reply =
        current == null ? BUSY : handle(current, from.peer(), Calls.decode(frame.getRaft()), done);
    if (reply != null) {
      done.sendResponse(reply);
    }
  }

  /** Hands over leadership and stops. */
  public void close() {
    NodeImpl current = node;
    if (current != null && current.isLeader() && !threads.isStopped()) {
      current.transferLeadershipTo(PeerId.ANY_PEER);
      for (int i = 0; i < 50 && (leader() == null || self.equals(leader())); i++) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }
    stop();
  }

  private @Nullable Message handle(
      NodeImpl current, Member from, Message request, RpcRequestClosure done) {
    return switch (request) {
      case AppendEntriesRequest append -> current.handleAppendEntriesRequest(append, done);
      case RequestVoteRequest vote -> {
        if (!gate.mayVoteFor(position(vote.getLastLogTerm(), vote.getLastLogIndex()))) {
          yield BUSY;
        }
        yield vote.getPreVote()
            ? current.handlePreVoteRequest(vote)
            : current.handleRequestVoteRequest(vote);
      }
      case TimeoutNowRequest now -> open ? current.handleTimeoutNowRequest(now, done) : BUSY;
      case InstallSnapshotRequest install -> {
        if (host.appliedIndex() < install.getMeta().getLastIncludedIndex()) {
          host.fetchRows(from);
          yield BUSY;
        }
        threads
            .background()
            .execute(() -> {
              Message refusal = current.handleInstallSnapshot(install, done);
              if (refusal != null) {
                done.sendResponse(refusal);
              }
            });
        yield null;
      }
      case GetFileRequest file -> FileService.getInstance().handleGetFile(file, done);
      default -> BUSY;
    };
  }

  private void submit(long term, byte[] data, Consumer<Position> committed) {
    NodeImpl current = node;
    if (current != null && term != 0 && term == leadingTerm) {
      current.apply(new Task(ByteBuffer.wrap(data), new Outcome(committed), term));
    }
  }

  private void stop() {
    NodeImpl current = node;
    node = null;
    if (current != null) {
      current.shutdown();
      try {
        current.join();
      } catch (InterruptedException e) {
        threads.fail(e);
      }
      leadingTerm = 0;
      host.depose();
    }
  }

  private static Position position(long term, long index) {
    return Position.newBuilder().setTerm(term).setIndex(index).build();
  }

  private record Outcome(Consumer<Position> committed) implements Closure {
    @Override
    public void run(Status status) {}
  }

  @SuppressWarnings("NullAway")
  private record Reply(Connection to, long id) implements RpcContext {
    @Override
    public void sendResponse(Object response) {
      to.send(Calls.encode(-id, (Message) response));
    }

    @Override
    public com.alipay.sofa.jraft.rpc.Connection getConnection() {
      return null;
    }

    @Override
    public String getRemoteAddress() {
      return to.peer().getAddress();
    }
  }

  private final class Machine extends StateMachineAdapter {
    @Override
    public void onApply(Iterator entries) {
      try {
        for (; entries.hasNext(); entries.next()) {
          ByteString data = UnsafeByteOperations.unsafeWrap(entries.getData().slice());
          if (data.byteAt(0) == COMMAND) {
            host.apply(entries.getIndex(), data.size() - 1, () -> data.substring(1));
          } else if (entries.done() instanceof Outcome outcome) {
            outcome.committed.accept(position(entries.getTerm(), entries.getIndex()));
          }
        }
        announceCommit();
      } catch (RuntimeException e) {
        threads.fail(e);
      }
    }

    /** A read's heartbeats carry the commit index, which followers would otherwise wait for. */
    private void announceCommit() {
      NodeImpl current = node;
      if (current != null && leadingTerm != 0) {
        current.handleReadIndexRequest(
            ReadIndexRequest.newBuilder()
                .setGroupId(GROUP)
                .setServerId(current.getServerId().toString())
                .build(),
            new RpcResponseClosureAdapter<ReadIndexResponse>() {
              @Override
              public void run(Status status) {}
            });
      }
    }

    @Override
    public void onLeaderStart(long term) {
      leadingTerm = term;
      host.lead(term);
    }

    @Override
    public void onLeaderStop(Status status) {
      leadingTerm = 0;
      host.depose();
    }

    @Override
    public void onConfigurationCommitted(Configuration conf) {
      var voters = Peers.members(conf.listPeers());
      for (Membership later : disk.log().membershipsAfter(disk.committed().getIndex())) {
        if (later.getOthersCount() == 0
            && Set.copyOf(voters).equals(Set.copyOf(later.getVotersList()))) {
          disk.commit(later);
          return;
        }
      }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
      SnapshotMeta meta = writer.getCurrentMeta();
      host.skip(meta.getLastIncludedIndex());
      var _ =
          host.flush()
              .thenRun(() -> mark(meta))
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  threads.fail(failure);
                }
                done.run(failure == null ? Status.OK() : new Status(RaftError.EIO, "failed"));
              });
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
      mark(reader.load());
      return true;
    }

    @Override
    public void onError(RaftException e) {
      threads.fail(e);
    }

    private void mark(SnapshotMeta meta) {
      long index = meta.getLastIncludedIndex();
      var voters = Peers.members(meta.getPeersList().stream().map(PeerId::parsePeer).toList());
      if (meta.getOldPeersCount() == 0) {
        disk.commit(Membership.newBuilder().setIndex(index).addAllVoters(voters).build());
      }
      disk.update(state ->
          state.getSnapshotBuilder().setPosition(position(meta.getLastIncludedTerm(), index)));
    }
  }
}
