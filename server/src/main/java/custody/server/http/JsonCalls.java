package custody.server.http;

import static io.grpc.Status.Code.DEADLINE_EXCEEDED;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static io.grpc.Status.Code.UNIMPLEMENTED;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.sun.net.httpserver.HttpExchange;
import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.transport.Addresses;
import custody.transport.Listener;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/** The calls of the Zone and Sink services, as a POST of JSON. Blocks its thread. */
final class JsonCalls {
  /** Room for the largest state, in base64. */
  static final int BODY_BYTES = 8 << 20;

  /** Longer than a move's default patience. */
  static final int ANSWER_SECONDS = 150;

  // Parsing holds several copies of a body, so this bounds the heap that callers can take.
  private static final int BYTES_IN_FLIGHT = 2 * BODY_BYTES;
  private static final int CHUNK_BYTES = 64 << 10;

  private final Backend backend;
  private final Map<String, Endpoint> endpoints = Endpoint.byPath();
  private final Semaphore room = new Semaphore(BYTES_IN_FLIGHT);

  JsonCalls(Backend backend) {
    this.backend = backend;
  }

  Response answer(Caller caller, HttpExchange exchange) throws IOException, InterruptedException {
    String path = exchange.getRequestURI().getPath();
    Endpoint endpoint = endpoints.get(path);
    if (endpoint == null) {
      return Response.error(UNIMPLEMENTED, "no such call: try POST /custody.v1.Zone/GetZone");
    }
    if (!exchange.getRequestMethod().equals("POST")) {
      return Response.error(INVALID_ARGUMENT, "use POST").withStatus(405).with("Allow", "POST");
    }
    // A page on another origin cannot send this type, even from a browser that has a certificate.
    String type = exchange.getRequestHeaders().getFirst("Content-Type");
    if (type == null || !type.matches("(?i)application/json *(;.*)?")) {
      return Response.error(INVALID_ARGUMENT, "send Content-Type: application/json")
          .withStatus(415);
    }
    var body = ByteString.EMPTY;
    try {
      while (true) {
        byte[] chunk = exchange.getRequestBody().readNBytes(CHUNK_BYTES);
        if (chunk.length == 0) {
          return call(caller, path, endpoint, body);
        }
        if (body.size() + chunk.length > BODY_BYTES) {
          return Response.error(
                  INVALID_ARGUMENT, "a body may be 8 MiB, and a job's state 4 MiB: send less")
              .withStatus(413);
        }
        if (!room.tryAcquire(chunk.length)) {
          return Response.error(RESOURCE_EXHAUSTED, "too many large requests at once: try again");
        }
        body = body.concat(UnsafeByteOperations.unsafeWrap(chunk));
      }
    } finally {
      room.release(body.size());
    }
  }

  private Response call(Caller caller, String path, Endpoint endpoint, ByteString body)
      throws InterruptedException {
    if (!body.isValidUtf8()) {
      return Response.error(INVALID_ARGUMENT, "the body is not UTF-8: encode it so");
    }
    List<Request> requests;
    try {
      requests = endpoint.parse(body.isEmpty() ? "{}" : body.toStringUtf8());
    } catch (IllegalArgumentException e) {
      return Response.error(INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
    try {
      return endpoint.answer(callAll(caller, requests));
    } catch (TimeoutException e) {
      return Response.error(
          DEADLINE_EXCEEDED,
          "no answer yet: the call may still take effect, and is safe to repeat");
    } catch (ExecutionException e) {
      var status = Status.fromThrowable(e);
      var failure = Response.error(status.getCode(), String.valueOf(status.getDescription()));
      String leader = Listener.leaderNamedBy(e);
      return leader == null || leader.isEmpty()
          ? failure
          : failure.withStatus(307).with("Location", "https://" + Addresses.https(leader) + path);
    }
  }

  private List<Reply> callAll(Caller caller, List<Request> requests)
      throws ExecutionException, InterruptedException, TimeoutException {
    var answers = requests.stream().map(request -> backend.call(caller, request)).toList();
    CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new)).get(ANSWER_SECONDS, SECONDS);
    return answers.stream().map(CompletableFuture::join).toList();
  }
}
