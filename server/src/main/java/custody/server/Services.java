package custody.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import custody.api.Caller;
import custody.api.Caller.Role;
import custody.api.Encodings;
import custody.api.GetReplicaRequest;
import custody.api.PeerAnswer;
import custody.api.PeersGrpc;
import custody.api.ReplicaGrpc;
import custody.api.ReplicaInfo;
import custody.api.Replies;
import custody.api.SessionGrpc;
import custody.api.SinkGrpc;
import custody.api.VouchRequest;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.api.WorkersGrpc;
import custody.api.ZoneGrpc;
import custody.core.Access;
import custody.core.leader.ZoneLeader;
import custody.transport.Denials;
import custody.transport.Hearing;
import custody.transport.Listener;
import custody.transport.Origin;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC services of a replica, and who may open each stream. {@link Access} judges each call.
 */
record Services(String site, SiteStateMachine stateMachine, Supplier<ReplicaInfo> info) {
  /** A worker that follows no protocol tells the sink no due times, and could pay early. */
  private static final Status NO_PROTOCOL =
      Status.INVALID_ARGUMENT.withDescription(
          "the inventory has no protocol: see docs/worker-protocol.md, or use this release's worker");

  private interface Opener<I, O> {
    Inbound.Handler<I> open(
        Caller caller, Origin origin, LeaderTerm leaderTerm, Consumer<O> stream);
  }

  List<ServerServiceDefinition> all() {
    var services = new ArrayList<ServerServiceDefinition>();
    services.add(only(caller -> isOwn(caller, Role.PEER), stateMachine.replica().service()));
    services.add(replica());
    services.add(only(Services::isReader, ProtoReflectionServiceV1.newInstance().bindService()));
    services.add(
        stream(SessionGrpc.getOpenMethod(), Replies.getDefaultInstance(), SessionCalls::new));
    if (stateMachine.machine() instanceof ZoneMachine zone) {
      services.add(UnaryCalls.of(ZoneGrpc.getServiceDescriptor(), stateMachine));
      services.add(only(caller -> isOwn(caller, Role.WORKER), workers(zone)));
      services.add(only(this::isOtherZone, peers(zone)));
    } else {
      services.add(UnaryCalls.of(SinkGrpc.getServiceDescriptor(), stateMachine));
    }
    return services;
  }

  private ServerServiceDefinition workers(ZoneMachine zone) {
    return stream(
        Encodings.sharing(WorkersGrpc.getAttachMethod()),
        WorkerOrders.getDefaultInstance(),
        (caller, _, _, orders) -> {
          ZoneLeader leader = zone.wiring().leader();
          return new Inbound.Handler<WorkerReport>() {
            private long obeyed;

            @Override
            public boolean acknowledgesMore(WorkerReport report) {
              long before = obeyed;
              obeyed = report.hasInventory() ? report.getInventory().getSequence() : before;
              return obeyed > before;
            }

            @Override
            public void onMessage(WorkerReport report) {
              leader.onWorkerReport(orders, report);
            }

            @Override
            public @Nullable Status objection(WorkerReport report) {
              boolean lacksProtocol =
                  report.hasInventory() && report.getInventory().getProtocol() == 0;
              return lacksProtocol ? NO_PROTOCOL : null;
            }

            @Override
            public void onClosed() {
              leader.onWorkerDetached(orders);
            }
          };
        });
  }

  private ServerServiceDefinition peers(ZoneMachine zone) {
    return stream(
        PeersGrpc.getLinkMethod(),
        PeerAnswer.getDefaultInstance(),
        (caller, _, _, answers) ->
            zone.wiring()
                .peerStreams()
                .open(caller.site(), answers, () -> zone.wiring().onCalledBy(caller)));
  }

  private ServerServiceDefinition replica() {
    return new ReplicaGrpc.ReplicaImplBase() {
      @Override
      public void getReplica(GetReplicaRequest request, StreamObserver<ReplicaInfo> reply) {
        Caller caller = Listener.caller();
        answer("get_replica", isReader(caller) || isOwn(caller, Role.PEER), reply, () -> {});
      }

      @Override
      public void vouch(VouchRequest request, StreamObserver<ReplicaInfo> reply) {
        Caller caller = Listener.caller();
        Listener.ifStillWaiting(() ->
            answer(
                "vouch",
                isOwn(caller, Role.OPERATOR),
                reply,
                () -> {
                  AdminLog.called(caller, "vouch");
                  stateMachine.replica().vouch();
                }));
      }
    }.bindService();
  }

  private void answer(
      String call, boolean allowed, StreamObserver<ReplicaInfo> reply, Runnable action) {
    if (allowed) {
      action.run();
      // Off the network thread, since it reads the signing keys.
      Thread.startVirtualThread(() -> {
        reply.onNext(info.get());
        reply.onCompleted();
      });
    } else {
      reply.onError(denied(call));
    }
  }

  private <I extends MessageLite, O extends MessageLite> ServerServiceDefinition stream(
      MethodDescriptor<I, O> strict, O heartbeat, Opener<I, O> opener) {
    var unparsed = new Unparsed<>(strict.getRequestMarshaller());
    MethodDescriptor<I, O> method =
        strict.toBuilder(unparsed, strict.getResponseMarshaller()).build();
    // Reflection leaves out a service that has no schema.
    var described =
        ServiceDescriptor.newBuilder(requireNonNull(method.getServiceName()))
            .setSchemaDescriptor(method.getSchemaDescriptor())
            .addMethod(method);
    var service =
        ServerServiceDefinition.builder(described.build())
            .addMethod(
                method,
                (call, headers) -> {
                  Caller caller = Listener.caller();
                  Origin origin = Listener.origin();
                  return new Inbound<>(
                      stateMachine,
                      call,
                      headers.containsKey(Listener.STANDBY),
                      heartbeat,
                      unparsed::isStandIn,
                      (leaderTerm, stream) -> opener.open(caller, origin, leaderTerm, stream));
                });
    return ServerInterceptors.intercept(
        service.build(),
        new Hearing(site, stateMachine::onHeardFrom, stateMachine.replica()::onReachedBy));
  }

  private ServerServiceDefinition only(Predicate<Caller> allowed, ServerServiceDefinition service) {
    return ServerInterceptors.intercept(
        service,
        new ServerInterceptor() {
          @Override
          public <I, O> ServerCall.Listener<I> interceptCall(
              ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
            if (allowed.test(Listener.caller())) {
              return next.startCall(call, headers);
            }
            Inbound.end(call, denied(call.getMethodDescriptor().getFullMethodName()));
            return new ServerCall.Listener<>() {};
          }
        });
  }

  private static boolean isReader(Caller caller) {
    return caller.role() == Role.OPERATOR || caller.role() == Role.AUDITOR;
  }

  private boolean isOwn(Caller caller, Role role) {
    return caller.site().equals(site) && caller.role() == role;
  }

  private boolean isOtherZone(Caller caller) {
    return caller.role() == Role.PEER && !caller.site().equals(site) && !caller.isOfSink();
  }

  private Throwable denied(String call) {
    Denials.log(Listener.caller() + " may not call " + call);
    return Status.PERMISSION_DENIED
        .withDescription(
            "%s may not make this call on %s; use a certificate with the role for it"
                .formatted(Listener.caller(), site))
        .asException();
  }
}
