package custody.server;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.protobuf.Descriptors.FieldDescriptor;
import custody.api.Calls;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.transport.Listener;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves each method of the Zone or Sink service as the {@link Request} that has its type. */
final class UnaryCalls {
  /** Clients take 8 KiB of trailers, where one character may need nine bytes. */
  private static final int REFUSAL_CHARS = 800;

  private UnaryCalls() {}

  static ServerServiceDefinition of(ServiceDescriptor service, SiteStateMachine stateMachine) {
    var definition = ServerServiceDefinition.builder(service);
    service.getMethods().forEach(method -> bind(definition, method, stateMachine));
    return definition.build();
  }

  private static <I, O> void bind(
      ServerServiceDefinition.Builder definition,
      MethodDescriptor<I, O> method,
      SiteStateMachine stateMachine) {
    var schema = (ProtoMethodDescriptorSupplier) requireNonNull(method.getSchemaDescriptor());
    FieldDescriptor call = Calls.requestField(schema.getMethodDescriptor());
    FieldDescriptor result = Calls.replyField(call);
    definition.addMethod(
        method,
        ServerCalls.asyncUnaryCall((message, observer) -> {
          Request request = Request.newBuilder().setField(call, message).build();
          // With a handler, gRPC drops an answer to a caller that has gone, and does not throw.
          ((ServerCallStreamObserver<O>) observer).setOnCancelHandler(() -> {});
          Runnable serve = () -> serve(request, stateMachine, result, observer);
          if (Calls.changes(request)) {
            Listener.ifStillWaiting(serve);
          } else {
            serve.run();
          }
        }));
  }

  @SuppressWarnings("unchecked") // A reply's field has the type that the method returns.
  private static <O> void serve(
      Request request,
      SiteStateMachine stateMachine,
      FieldDescriptor result,
      StreamObserver<O> observer) {
    CompletableFuture<Reply> answer =
        stateMachine.call(Listener.caller(), Listener.origin(), List.of(request)).getFirst();
    Context.current().addListener(_ -> answer.cancel(false), Runnable::run);
    var _ =
        answer.whenComplete((reply, failure) -> {
          if (failure != null) {
            observer.onError(failure);
          } else if (reply.hasRefusal()) {
            Refusal refusal = reply.getRefusal();
            observer.onError(
                Status.fromCodeValue(refusal.getCodeValue())
                    .withDescription(Ascii.truncate(refusal.getMessage(), REFUSAL_CHARS, "..."))
                    .asException());
          } else {
            observer.onNext((O) reply.getField(result));
            observer.onCompleted();
          }
        });
  }
}
