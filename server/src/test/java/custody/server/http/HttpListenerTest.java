package custody.server.http;

import static custody.server.http.HttpListener.CONNECTIONS_OF_A_CALLER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Without TLS, a caller is known by its address. */
@Timeout(120)
class HttpListenerTest {
  private static final String GREEDY = "127.0.0.2";
  private static final String OTHER = "127.0.0.3";

  private final Semaphore waiting = new Semaphore(0);
  private final Semaphore ended = new Semaphore(0);
  private final List<HttpCall> calls = new CopyOnWriteArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();

  @AutoClose
  private final HttpListener listener = new HttpListener("127.0.0.1:0", null, this::answer);

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void oneCallerCannotTakeEverySlotAndHangingUpFreesItsOwn() throws Exception {
    for (int i = 0; i < CONNECTIONS_OF_A_CALLER; i++) {
      send(GREEDY, get("/wait"));
      waiting.acquire();
    }
    assertThat(statusOf(send(GREEDY, get("/")))).isEqualTo(429);
    assertThat(statusOf(send(OTHER, get("/")))).isEqualTo(200);

    hangUp();
    ended.acquire(CONNECTIONS_OF_A_CALLER);
    assertThat(statusOf(send(GREEDY, get("/")))).isEqualTo(200);
  }

  @Test
  void strangersWhoSayNothingKeepNobodyOut() throws Exception {
    for (int i = 0; i < 4 * CONNECTIONS_OF_A_CALLER; i++) {
      send(GREEDY, "");
    }
    assertThat(statusOf(send(OTHER, get("/")))).isEqualTo(200);
  }

  @Test
  void bodiesAreBoundedForEachCallerAndInAll() throws Exception {
    String large = "x".repeat(HttpListener.BODY_BYTES);
    send(GREEDY, post("/wait", large));
    send(GREEDY, post("/wait", large));
    waiting.acquire(2);
    assertThat(statusOf(send(GREEDY, post("/", "x")))).isEqualTo(429);
    send(OTHER, post("/wait", large));
    waiting.acquire();
    assertThat(statusOf(send(OTHER, post("/", "x")))).isEqualTo(429);

    hangUp();
    ended.acquire(3);
    assertThat(statusOf(send(GREEDY, post("/", large)))).isEqualTo(200);
  }

  @Test
  void aCallerThatReadsNoAnswersIsSentNoMoreLargeOnes() throws Exception {
    assertThat(statusOf(send(GREEDY, get("/large")))).isEqualTo(200);
    assertThat(statusOf(send(GREEDY, get("/large")))).isEqualTo(200);
    assertThat(statusOf(send(GREEDY, get("/large")))).isEqualTo(503);
    assertThat(statusOf(send(GREEDY, get("/")))).isEqualTo(200);
    assertThat(statusOf(send(OTHER, get("/large")))).isEqualTo(200);

    hangUp();
    await().atMost(Duration.ofMinutes(1)).until(() -> statusOf(send(GREEDY, get("/large"))) == 200);
  }

  @Test
  void pipelinedCallsAreAnsweredInOrderAndGarbageEndsThem() throws Exception {
    Socket socket =
        send(OTHER, get("/first") + post("/second", "body") + get("/%") + "junk\r\n\r\n");
    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .containsSubsequence("/first", "/secondbody", "path is malformed", "not HTTP/1.1");
  }

  @Test
  void anAnswerDoesNotShowThatTheNextCallWasSentAfterIt() throws Exception {
    Socket socket = send(OTHER, get("/first"));
    assertThat(statusOf(socket)).isEqualTo(200);
    // As a proxy may deliver the second of two pipelined calls.
    socket.getOutputStream().write((get("/second") + "junk\r\n\r\n").getBytes(UTF_8));
    socket.getInputStream().readAllBytes();

    assertThat(calls).hasSize(2);
    assertThat(calls.getLast().origin().sinceNanos())
        .isEqualTo(calls.getFirst().origin().sinceNanos());
  }

  @Test
  void aDoubtedCallEndsItsConnectionBeforeTheNextIsTaken() throws Exception {
    Socket socket = send(OTHER, get("/doubt") + get("/second") + "junk\r\n\r\n");

    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .containsIgnoringCase("connection: close")
        .endsWith("/doubt");
    assertThat(calls).hasSize(1);
  }

  private Response answer(HttpCall call) throws InterruptedException {
    if (call.body().isEmpty()) {
      calls.add(call);
    }
    if (call.path().equals("/doubt")) {
      call.origin().renew().run();
    }
    if (call.path().equals("/wait")) {
      waiting.release();
      try {
        new CountDownLatch(1).await();
      } finally {
        ended.release();
      }
    }
    return Response.of(
        "text/plain",
        call.path().equals("/large")
            ? "x".repeat(5 * HttpListener.BODY_BYTES)
            : call.path() + call.body().toStringUtf8());
  }

  private static String get(String path) {
    return "GET " + path + " HTTP/1.1\r\n\r\n";
  }

  private static String post(String path, String body) {
    return "POST %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s".formatted(path, body.length(), body);
  }

  private Socket send(String from, String request) throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral(from), 0));
    socket.connect(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), listener.port()));
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static int statusOf(Socket socket) throws IOException {
    byte[] start = socket.getInputStream().readNBytes("HTTP/1.1 200".length());
    return Integer.parseInt(new String(start, UTF_8).substring("HTTP/1.1 ".length()));
  }
}
