package custody.server.http;

import static io.grpc.Status.Code.DEADLINE_EXCEEDED;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.UNIMPLEMENTED;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Request.CallCase;
import custody.transport.Addresses;
import custody.transport.Listener;
import custody.transport.Origin;
import io.grpc.Status;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/** The calls of the Zone and Sink services, as a POST of JSON. Blocks its thread. */
final class JsonCalls {
  /** Longer than a move's default patience. */
  private static final int ANSWER_SECONDS = 150;

  /** These take turns, since the size of a page is known only once it is in memory. */
  private static final Set<CallCase> PAGED =
      EnumSet.of(
          CallCase.LIST_JOBS,
          CallCase.LIST_TRANSFERS,
          CallCase.GET_DRAIN,
          CallCase.LIST_HEADS,
          CallCase.LIST_PAYMENTS);

  /** Pages too, with turns of their own, since they wait for as long as the zone cannot sign. */
  private static final Set<CallCase> SIGNED =
      EnumSet.of(CallCase.GET_RECORDS, CallCase.LIST_RECORDS);

  static final int PAGES_AT_ONCE = 8;

  private final Backend backend;
  private final Map<String, Endpoint> endpoints = Endpoint.byPath();
  private final Semaphore pages = new Semaphore(PAGES_AT_ONCE, true);
  private final Semaphore signedPages = new Semaphore(PAGES_AT_ONCE, true);

  /** Senders find their jobs with GetHeads, and a list may wait seconds for the off-site log. */
  private final Semaphore lookUps = new Semaphore(PAGES_AT_ONCE, true);

  JsonCalls(Backend backend) {
    this.backend = backend;
  }

  Response answer(Caller caller, HttpCall call) throws InterruptedException {
    Endpoint endpoint = endpoints.get(call.path());
    if (endpoint == null) {
      return Response.error(UNIMPLEMENTED, "no such call: try POST /custody.v1.Zone/GetZone");
    }
    if (!call.method().equals("POST")) {
      return Response.error(INVALID_ARGUMENT, "use POST").withStatus(405).with("Allow", "POST");
    }
    // A page on another origin cannot send this type, even from a browser that has a certificate.
    if (!call.header("Content-Type").matches("(?i)application/json *(;.*)?")) {
      return Response.error(INVALID_ARGUMENT, "send Content-Type: application/json")
          .withStatus(415);
    }
    ByteString body = call.body();
    if (!body.isValidUtf8()) {
      return Response.error(INVALID_ARGUMENT, "the body is not UTF-8: encode it so");
    }
    List<Request> requests;
    try {
      requests = endpoint.parse(body.isEmpty() ? "{}" : body.toStringUtf8());
    } catch (IllegalArgumentException e) {
      return Response.error(INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
    List<CallCase> kinds = requests.stream().map(Request::getCallCase).toList();
    boolean isSigned = kinds.stream().anyMatch(SIGNED::contains);
    boolean isPaged = kinds.stream().anyMatch(PAGED::contains);
    if (!isSigned && !isPaged && !kinds.contains(CallCase.GET_HEADS)) {
      return call(caller, call, endpoint, requests);
    }
    Semaphore turns = isSigned ? signedPages : isPaged ? pages : lookUps;
    turns.acquire();
    try {
      return call(caller, call, endpoint, requests);
    } finally {
      turns.release();
    }
  }

  private Response call(Caller caller, HttpCall call, Endpoint endpoint, List<Request> requests)
      throws InterruptedException {
    try {
      return endpoint.answer(callAll(caller, call.origin(), requests));
    } catch (TimeoutException e) {
      return Response.error(
          DEADLINE_EXCEEDED,
          "no answer in time: the call may have taken effect, and is safe to repeat");
    } catch (ExecutionException e) {
      var status = Status.fromThrowable(e);
      var failure = Response.error(status.getCode(), String.valueOf(status.getDescription()));
      String leader = Listener.leaderNamedBy(e);
      return leader == null || leader.isEmpty()
          ? failure
          : failure
              .withStatus(307)
              .with("Location", "https://" + Addresses.https(leader) + call.path());
    }
  }

  private List<Reply> callAll(Caller caller, Origin origin, List<Request> requests)
      throws ExecutionException, InterruptedException, TimeoutException {
    var answers = backend.call(caller, origin, requests);
    try {
      CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
          .get(ANSWER_SECONDS, SECONDS);
      return answers.stream().map(CompletableFuture::join).toList();
    } finally {
      answers.forEach(answer -> answer.cancel(false));
    }
  }
}
