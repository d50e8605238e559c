package custody.server.http;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import custody.api.Calls;
import custody.api.Limits;
import custody.api.ReplicaInfo;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Request.CallCase;
import custody.api.Requests;
import custody.transport.ProtoJson;
import io.grpc.Status;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What one path takes and gives. The paths are gRPC's, so the .proto files define both. */
sealed interface Endpoint {
  /** Throws an {@link IllegalArgumentException} that names the cause. */
  List<Request> parse(String json);

  /** Takes one reply for each request, in order. */
  Response answer(List<Reply> replies);

  static Map<String, Endpoint> byPath() {
    var endpoints = new HashMap<String, Endpoint>();
    for (String name : List.of("Zone", "Sink")) {
      var service = ReplicaInfo.getDescriptor().getFile().findServiceByName(name);
      for (var method : service.getMethods()) {
        endpoints.put(
            "/" + service.getFullName() + "/" + method.getName(),
            new Single(Calls.requestField(method)));
      }
    }
    endpoints.put("/custody.v1.Session/Open", new Batch());
    return endpoints;
  }

  record Single(FieldDescriptor call) implements Endpoint {
    @Override
    public List<Request> parse(String json) {
      var request = Request.newBuilder();
      var arguments = request.newBuilderForField(call);
      ProtoJson.merge(json, arguments);
      return List.of(request.setField(call, arguments.build()).build());
    }

    @Override
    public Response answer(List<Reply> replies) {
      Reply reply = replies.getFirst();
      if (reply.hasRefusal()) {
        var refusal = reply.getRefusal();
        return Response.error(
            Status.fromCodeValue(refusal.getCodeValue()).getCode(), refusal.getMessage());
      }
      return Response.json((Message) reply.getField(Calls.replyField(call)));
    }
  }

  /** One message of a Session stream, and one answer to all of it. */
  record Batch() implements Endpoint {
    // Their replies are small. A thousand pages of a listing would not fit in memory.
    private static final Set<CallCase> ABOUT_ONE_JOB =
        EnumSet.of(
            CallCase.CREATE_JOB,
            CallCase.GET_JOB,
            CallCase.RETIRE_JOB,
            CallCase.MOVE,
            CallCase.ABORT);

    @Override
    public List<Request> parse(String json) {
      var batch = Requests.newBuilder();
      ProtoJson.merge(json, batch);
      List<Request> requests = batch.getRequestsList();
      if (requests.size() > Limits.PAGE_ITEMS
          || !requests.stream().map(Request::getCallCase).allMatch(ABOUT_ONE_JOB::contains)) {
        throw new IllegalArgumentException(
            "a batch holds up to 1000 of create_job, get_job, retire_job, move and abort: send the rest apart");
      }
      return requests;
    }

    @Override
    public Response answer(List<Reply> replies) {
      return Response.json(Replies.newBuilder().addAllReplies(replies).build());
    }
  }
}
