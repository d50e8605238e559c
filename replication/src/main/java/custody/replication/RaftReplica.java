package custody.replication;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import custody.replication.disk.Disk;
import custody.replication.disk.Log;
import custody.replication.gate.Gate;
import custody.replication.link.Connection;
import custody.replication.link.Mesh;
import custody.replication.proto.CopyRequest;
import custody.replication.proto.FilePart;
import custody.replication.proto.Floor;
import custody.replication.proto.Frame;
import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import custody.replication.proto.Position;
import custody.replication.proto.ReplicationGrpc;
import custody.replication.proto.Standing;
import custody.replication.raft.Host;
import custody.replication.raft.Raft;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Joins a replica's parts: links, gate, Raft, storage and the state machine. */
final class RaftReplica<E> implements Replica {
  private final Member self;
  private final Set<Member> configured;
  private final StateMachine<E> machine;
  private final Storage storage;
  private final Disk disk;
  private final Threads threads;
  private final Applier<E> applier;
  private final RowCopier copier;
  private final Mesh mesh;
  private final Gate gate;
  private final Raft raft;
  private final Retention retention;
  private volatile String waitingFor;
  private long compactedNanos = System.nanoTime();

  RaftReplica(ReplicaConfig config, StateMachine<E> machine, Storage storage, Retention retention) {
    this.machine = machine;
    this.storage = storage;
    this.retention = retention;
    disk = storage.disk();
    configured = toMembers(config.members());
    self = configured.stream().filter(m -> m.getNumber() == config.number()).findAny().get();
    threads =
        new Threads(
            config.number(),
            config.loop(),
            failure -> {
              halt(failure);
              config.onFailure().accept(failure);
            });
    applier = new Applier<>(machine, storage.rows(), threads);
    copier = new RowCopier(storage.rows(), applier, threads, config.dialer());
    var parts = new Parts();
    mesh = new Mesh(self, config.dialer(), threads::onRaft, parts);
    gate = new Gate(self, configured, parts);
    raft =
        new Raft(
            self,
            storage.directory().replica(),
            disk,
            mesh,
            gate,
            threads,
            parts,
            config.electionTimeout());
    waitingFor = gate.waitingFor();
  }

  @Override
  public ServerServiceDefinition service() {
    return new ReplicationGrpc.ReplicationImplBase() {
      @Override
      public StreamObserver<Frame> link(StreamObserver<Frame> replies) {
        return mesh.accept((ServerCallStreamObserver<Frame>) replies);
      }

      @Override
      public void copy(CopyRequest request, StreamObserver<FilePart> parts) {
        copier.serve((ServerCallStreamObserver<FilePart>) parts);
      }
    }.bindService();
  }

  @Override
  public void start() {
    applier.load();
    threads.onRaft(gate::start);
    threads.onRaft(this::tick);
  }

  @Override
  public void propose(long term, ByteString entry) {
    checkArgument(entry.size() <= Log.MAX_COMMAND_BYTES, "an entry is at most 16 MiB; split it");
    raft.propose(term, entry);
  }

  @Override
  public void afterBarrier(long term, Runnable action) {
    Runnable ifStillLeading =
        () -> {
          if (applier.leadingTerm() == term) {
            action.run();
          }
        };
    raft.confirm(term, () -> applier.then(ifStillLeading));
  }

  @Override
  public void tell(int member, ByteString message) {
    for (Member to : voters()) {
      if (to.getNumber() == member && waitingFor.isEmpty()) {
        mesh.send(to, Frame.newBuilder().setTell(message).build());
      }
    }
  }

  @Override
  public Map<Integer, String> members() {
    var members = new TreeMap<Integer, String>();
    voters().forEach(member -> members.put(member.getNumber(), member.getAddress()));
    return members;
  }

  @Override
  public CompletableFuture<Void> changeMembers(Map<Integer, String> members) {
    return raft.changeMembers(toMembers(members));
  }

  @Override
  public void vouch() {
    threads.onRaft(gate::vouch);
  }

  @Override
  public Status status() {
    Member leader = raft.leader();
    return new Status(
        applier.leadingTerm() != 0 && self.equals(leader),
        leader == null ? "" : leader.getAddress(),
        disk.state().getTerm(),
        applier.appliedIndex(),
        waitingFor);
  }

  @Override
  public void close() {
    raft.close();
    threads.stop();
    mesh.close();
    threads.awaitStopped(Duration.ofSeconds(5));
    try {
      storage.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void halt(Throwable failure) {
    waitingFor = "a restart, since it failed: " + failure;
    mesh.close();
    storage.onFailure(failure);
  }

  private void tick() {
    gate.tick(raft.leader() == null);
    var wanted = new HashSet<>(disk.everyone());
    wanted.addAll(gate.surveyed());
    wanted.addAll(raft.recruits());
    mesh.linkTo(wanted);
    mesh.tick();
    raft.tick();
    waitingFor = gate.waitingFor();
    if (disk.log().newBytes() > retention.logBytes()
        || System.nanoTime() - compactedNanos > retention.logAge().toNanos()) {
      compactedNanos = System.nanoTime();
      raft.compact();
    }
    threads.onRaftAfter(Mesh.TICK, this::tick);
  }

  private List<Member> voters() {
    List<Member> voters = disk.committed().getVotersList();
    return voters.isEmpty() ? List.copyOf(configured) : voters;
  }

  private static Set<Member> toMembers(Map<Integer, String> addresses) {
    var members = new LinkedHashSet<Member>();
    new TreeMap<>(addresses)
        .forEach((n, at) -> members.add(Member.newBuilder().setNumber(n).setAddress(at).build()));
    return members;
  }

  private final class Parts implements Mesh.Listener, Gate.Host, Host {
    @Override
    public void onFrame(Connection from, Frame frame) {
      switch (frame.getKindCase()) {
        case SURVEY -> {
          var standing = disk.standing().toBuilder().setRound(frame.getSurvey());
          if (Gate.POSITIONS.compare(raft.lastSent(), standing.getLast()) > 0) {
            standing.setLast(raft.lastSent());
          }
          from.send(Frame.newBuilder().setStanding(standing).build());
        }
        case STANDING -> gate.onStanding(from.peer(), from.peerStart(), frame.getStanding());
        case REJOIN ->
            raft.commitFreshEntry(entry -> {
              var floor = Floor.newBuilder().setTerm(entry.getTerm()).setPosition(entry);
              floor.setFounders(disk.state().getFounders());
              from.send(Frame.newBuilder().setRejoined(floor).build());
            });
        case REJOINED -> gate.onRejoined(frame.getRejoined());
        default -> raft.receive(from, frame);
      }
      waitingFor = gate.waitingFor();
    }

    @Override
    public void onTold(Member from, ByteString message) {
      if (waitingFor.isEmpty()) {
        threads.loop().execute(() -> machine.onMessage(from.getNumber(), message));
      }
    }

    @Override
    public void onLinked(Member peer, boolean newStart) {
      raft.onLinked(peer, newStart);
      gate.onLinked();
    }

    @Override
    public void onUnlinked(Connection connection) {
      raft.onUnlinked(connection);
    }

    @Override
    public Standing standing() {
      return disk.standing();
    }

    @Override
    public Position last() {
      return disk.last();
    }

    @Override
    public void send(Member to, Frame request) {
      mesh.send(to, request);
    }

    @Override
    public void onFloor(Floor floor) {
      if (disk.last().getIndex() == 0) {
        Membership founders =
            floor.getFounders().getVotersCount() > 0
                ? floor.getFounders()
                : Membership.newBuilder().addAllVoters(configured).build();
        disk.update(state -> state.setFounders(founders));
      }
      raft.join(floor.getTerm());
      waitingFor = gate.waitingFor();
    }

    @Override
    public void apply(long index, int bytes, Supplier<ByteString> command) {
      applier.apply(index, bytes, command);
    }

    @Override
    public void skip(long index) {
      applier.skip(index);
    }

    @Override
    public void lead(long term) {
      applier.lead(term);
    }

    @Override
    public void depose() {
      applier.depose();
    }

    @Override
    public CompletableFuture<Long> flush() {
      return applier.flush();
    }

    @Override
    public long appliedIndex() {
      return applier.appliedIndex();
    }

    @Override
    public void fetchRows(Member source) {
      copier.fetch(source);
    }
  }
}
