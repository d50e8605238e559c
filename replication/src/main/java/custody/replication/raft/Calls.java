package custody.replication.raft;

import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import custody.replication.Threads;
import custody.replication.gate.Gate;
import custody.replication.link.Connection;
import custody.replication.link.Mesh;
import custody.replication.proto.Frame;
import custody.replication.proto.Member;
import custody.replication.proto.Position;
import custody.replication.proto.RaftCall;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** JRaft's requests, matched with their replies. */
final class Calls {
  private static final Map<String, Message> TYPES =
      Stream.<Message>of(
              AppendEntriesRequest.getDefaultInstance(),
              AppendEntriesResponse.getDefaultInstance(),
              RequestVoteRequest.getDefaultInstance(),
              RequestVoteResponse.getDefaultInstance(),
              InstallSnapshotRequest.getDefaultInstance(),
              InstallSnapshotResponse.getDefaultInstance(),
              TimeoutNowRequest.getDefaultInstance(),
              TimeoutNowResponse.getDefaultInstance(),
              GetFileRequest.getDefaultInstance(),
              GetFileResponse.getDefaultInstance(),
              ErrorResponse.getDefaultInstance())
          .collect(Collectors.toMap(type -> type.getClass().getSimpleName(), type -> type));

  private record Pending(Connection via, long lastIndex, InvokeCallback done, long deadline) {}

  private final Mesh mesh;
  private final Threads threads;
  private final BooleanSupplier mayCampaign;
  private final AtomicLong ids = new AtomicLong();
  private final Map<Long, Pending> pending = new ConcurrentHashMap<>();
  private final Map<Member, Long> acknowledged = new ConcurrentHashMap<>();

  private final AtomicReference<Position> lastSent =
      new AtomicReference<>(Position.getDefaultInstance());

  Position lastSent() {
    return java.util.Objects.requireNonNull(lastSent.get());
  }

  Calls(Mesh mesh, Threads threads, BooleanSupplier mayCampaign) {
    this.mesh = mesh;
    this.threads = threads;
    this.mayCampaign = mayCampaign;
  }

  static Message decode(RaftCall call) {
    try {
      return java.util.Objects.requireNonNull(TYPES.get(call.getType()))
          .getParserForType()
          .parseFrom(call.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** A reply has the negation of its request's id. */
  static Frame encode(long id, Message message) {
    var call = RaftCall.newBuilder().setId(id).setType(message.getClass().getSimpleName());
    return Frame.newBuilder().setRaft(call.setBody(message.toByteString())).build();
  }

  @SuppressWarnings("NullAway")
  void call(Member to, Message request, InvokeCallback done, long timeoutMs) {
    Connection via = mesh.to(to);
    if (via == null || (request instanceof RequestVoteRequest && !mayCampaign.getAsBoolean())) {
      threads.onRaft(() -> done.complete(null, new RemotingException("no link")));
      return;
    }
    long lastIndex =
        request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0
            ? append.getPrevLogIndex() + append.getEntriesCount()
            : 0;
    if (lastIndex > 0 && request instanceof AppendEntriesRequest append) {
      long term = append.getEntriesList().getLast().getTerm();
      var sent = Position.newBuilder().setTerm(term).setIndex(lastIndex).build();
      lastSent.accumulateAndGet(sent, BinaryOperator.maxBy(Gate.POSITIONS));
    }
    long id = ids.incrementAndGet();
    pending.put(id, new Pending(via, lastIndex, done, System.nanoTime() + timeoutMs * 1_000_000));
    via.send(encode(id, request));
  }

  @SuppressWarnings("NullAway")
  void onReply(RaftCall call) {
    Pending asked = pending.remove(-call.getId());
    if (asked != null) {
      Message reply = decode(call);
      if (reply instanceof AppendEntriesResponse append && append.getSuccess()) {
        acknowledged.merge(asked.via.peer(), asked.lastIndex, Math::max);
      }
      asked.done.complete(reply, null);
    }
  }

  /** Forgets, and returns, the highest index that the member has acknowledged. */
  long forget(Member member) {
    Long index = acknowledged.remove(member);
    return index == null ? 0 : index;
  }

  @SuppressWarnings("NullAway")
  void expire() {
    long now = System.nanoTime();
    pending.forEach((id, asked) -> {
      if ((asked.via.isClosed() || now - asked.deadline > 0) && pending.remove(id, asked)) {
        asked.done.complete(null, new InvokeTimeoutException("no reply"));
      }
    });
  }
}
