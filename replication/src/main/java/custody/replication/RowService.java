package custody.replication;

import custody.replication.link.Peers;
import custody.replication.proto.Member;
import custody.replication.proto.Part;
import custody.replication.proto.ReplicationGrpc;
import custody.replication.proto.ScrubReply;
import custody.replication.proto.ScrubRequest;
import custody.replication.proto.Spans;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets present members copy this replica's rows, or have it check them. */
final class RowService extends ReplicationGrpc.ReplicationImplBase {
  private static final Status NOT_A_MEMBER =
      Status.PERMISSION_DENIED.withDescription(
          "this replica does not know the caller as a present member");

  private final Peers peers;
  private final Supplier<View> view;
  private final CopySender sender;
  private final RowCopier copier;
  private final Scrubber scrubber;

  RowService(
      Peers peers, Supplier<View> view, CopySender sender, RowCopier copier, Scrubber scrubber) {
    this.peers = peers;
    this.view = view;
    this.sender = sender;
    this.copier = copier;
    this.scrubber = scrubber;
  }

  @Override
  public StreamObserver<Spans> copy(StreamObserver<Part> parts) {
    List<Member> caller = caller();
    return sender.serve((ServerCallStreamObserver<Part>) parts, () -> objectionToCopy(caller));
  }

  @Override
  public StreamObserver<Spans> resume(StreamObserver<Part> parts) {
    List<Member> caller = caller();
    return sender.resume((ServerCallStreamObserver<Part>) parts, () -> objectionToCopy(caller));
  }

  @Override
  public void scrub(ScrubRequest request, StreamObserver<ScrubReply> reply) {
    if (caller().isEmpty()) {
      reply.onError(NOT_A_MEMBER.asException());
    } else {
      scrubber.hurry();
      reply.onNext(ScrubReply.getDefaultInstance());
      reply.onCompleted();
    }
  }

  /** The present members that have the number of the replica whose call this thread is serving. */
  private List<Member> caller() {
    return view.get()
        .presentMembers()
        .filter(member -> peers.isCaller(member.getNumber()))
        .toList();
  }

  /** Asked throughout a copy. Outdated rows would undo its progress, and bring erased values. */
  private @Nullable Status objectionToCopy(List<Member> caller) {
    if (view.get().presentMembers().noneMatch(caller::contains)) {
      return NOT_A_MEMBER;
    }
    return view.get().leader() == null || copier.isCopying()
        ? io.grpc.Status.UNAVAILABLE.withDescription("this replica's rows may be outdated")
        : null;
  }
}
