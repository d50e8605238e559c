package custody.drill.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.transport.tcp.Tcp;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Plain sockets through the gates. Times are only ever checked from below. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ByteLevelTest {
  private record Ends(Socket caller, Socket callee) {}

  private final List<Socket> sockets = new ArrayList<>();
  private ServerSocket replica;
  private String address;
  private String headers = "";
  private Network network;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    replica = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    address = "127.0.0.1:" + replica.getLocalPort();
    network = Sites.create(root, address).network(1);
  }

  @AfterEach
  void stop() throws IOException {
    network.close();
    replica.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void theHandshakeAndEachExchangeCostARoundTrip() throws IOException {
    network.setLink("z02", "z01", new LinkSettings(100, 0, 0, 0, 0));
    long start = System.nanoTime();
    Ends ends = connect("z01", "client");
    assertThat(millisSince(start)).isGreaterThanOrEqualTo(100);

    start = System.nanoTime();
    assertPasses(ends.caller(), ends.callee());
    assertPasses(ends.callee(), ends.caller());
    assertThat(millisSince(start)).isGreaterThanOrEqualTo(100);
  }

  @Test
  void jitterKeepsBytesInOrderAndTheCloseComesLast() throws Exception {
    network.setLink("z01", "z02", new LinkSettings(5, 30, 0, 0, 0));
    Ends ends = connect("z01", "client");
    byte[] bytes = randomBytes(20 << 20);
    Future<?> sent = sendAndClose(ends.caller(), bytes);
    assertThat(ends.callee().getInputStream().readAllBytes()).isEqualTo(bytes);
    sent.get();
  }

  @Test
  void connectionsShareTheCap() throws Exception {
    network.setLink("z01", "z02", new LinkSettings(0, 0, 0, 0, 16));
    List<Ends> both = List.of(connect("z01", "client"), connect("z01", "worker-1"));
    byte[] bytes = randomBytes(500_000);
    long start = System.nanoTime();
    var sent = both.stream().map(ends -> sendAndClose(ends.caller(), bytes)).toList();
    for (int i = 0; i < both.size(); i++) {
      assertThat(both.get(i).callee().getInputStream().readAllBytes()).isEqualTo(bytes);
      sent.get(i).get();
    }
    assertThat(millisSince(start)).isGreaterThanOrEqualTo(499);
  }

  @Test
  void aSocketForStatesThatGoAheadStartsSlowlyAndPaysForItsHeaders() throws Exception {
    // A window of 14 KB doubles five times before it has passed 2 MB, whatever one read adds to it.
    assertThat(millisToSendAhead(new LinkSettings(100, 0, 0, 0, 0))).isGreaterThanOrEqualTo(400);
    assertThat(millisToSendAhead(new LinkSettings(0, 0, 0, 0, 16))).isGreaterThanOrEqualTo(1035);
  }

  private long millisToSendAhead(LinkSettings link) throws Exception {
    network.setLink("z01", "z02", link);
    headers = "User-Agent: " + Tcp.USER_AGENT + "\r\n";
    Ends ends = connect("z01", "client");
    byte[] bytes = randomBytes(2_000_000);
    long start = System.nanoTime();
    Future<?> sent = sendAndClose(ends.caller(), bytes);
    assertThat(ends.callee().getInputStream().readAllBytes()).isEqualTo(bytes);
    sent.get();
    return (long) millisSince(start);
  }

  @Test
  void aCutIsSilentEvenAboutACloseAndBlocksItsSender() throws Exception {
    Ends quiet = connect("z01", "client");
    Ends busy = connect("z01", "client");
    Fault cut = network.cut("z01", "z02");
    quiet.caller().close();
    byte[] bytes = randomBytes(64 << 20);
    Future<?> sent = sendAndClose(busy.caller(), bytes);

    assertSilent(quiet.callee());
    assertSilent(busy.callee());
    assertThatThrownBy(() -> sent.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    cut.heal();
    assertThat(quiet.callee().getInputStream().read()).isEqualTo(-1);
    assertThat(busy.callee().getInputStream().readAllBytes()).isEqualTo(bytes);
  }

  @Test
  void aConnectionThatLostBytesStaysStalledUntilItsNextRetransmission() throws Exception {
    Ends stalled = connect("z01", "client");
    Fault cut = network.cut("z01", "z02");
    long start = System.nanoTime();
    stalled.caller().getOutputStream().write(1);
    // The byte is sent again 0.2, 0.6, 1.4 and 3.0 s after it was lost.
    List.of(250, 450, 850).forEach(network::runFor);
    cut.heal();

    Ends fresh = connect("z01", "client");
    assertPasses(fresh.caller(), fresh.callee());
    assertThat(stalled.callee().getInputStream().read()).isEqualTo(1);
    assertThat(millisSince(start)).isGreaterThanOrEqualTo(3000);
  }

  @Test
  void aDialWaitsForTheLastOfOverlappingFaults() throws IOException {
    Fault first = network.cut("z02", "z01");
    Fault second = network.cut("z02", "z01");
    first.heal();
    first.heal();
    Socket caller = request("z01", "client", address);
    assertSilent(caller);
    second.heal();
    assertThat(statusLine(caller)).contains("200");
  }

  @Test
  void isolationCoversAProcessBothWaysAndSparesItsNeighbours() throws IOException {
    Ends worker = connect("z02", "worker-1");
    Ends follower = connect("z02", "replica-2");
    network.isolate("z02", "worker-1");
    worker.callee().getOutputStream().write(1);
    assertSilent(worker.caller());
    assertPasses(follower.caller(), follower.callee());

    network.isolate("z02", "replica-1");
    follower.caller().getOutputStream().write(1);
    assertSilent(follower.callee());
    assertSilent(request("z01", "client", address));
  }

  @Test
  void onlyTheFederationsAddressesCanBeDialled() throws IOException {
    try (var stranger = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Socket caller = request("z01", "client", "127.0.0.1:" + stranger.getLocalPort());
      assertThat(statusLine(caller)).contains("403");
    }
  }

  @Test
  void aDeadReplicaRefusesTheDial() throws IOException {
    replica.close();
    Socket caller = request("z01", "client", address);
    assertThat(statusLine(caller)).contains("502");
    assertThat(caller.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void settingsThatCannotBeHonouredAreRefused() {
    assertThatThrownBy(() -> network.setLink("z01", "z02", new LinkSettings(0, 0, 0.1, 0, 0)))
        .hasMessageContaining("name the pair");
    assertThatThrownBy(() -> network.cut("z01", "z09")).hasMessageContaining("z09");
    assertThatThrownBy(() -> new LinkSettings(0, 0, 2, 0, 0)).hasMessageContaining("loss");
  }

  private Ends connect(String site, String process) throws IOException {
    Socket caller = request(site, process, address);
    assertThat(statusLine(caller)).contains("200");
    Socket callee = replica.accept();
    sockets.add(callee);
    return new Ends(caller, callee);
  }

  private Socket request(String site, String process, String target) throws IOException {
    InetSocketAddress gate = network.gate(site, process);
    var socket = new Socket(gate.getAddress(), gate.getPort());
    sockets.add(socket);
    socket
        .getOutputStream()
        .write(("CONNECT " + target + " HTTP/1.1\r\n" + headers + "\r\n").getBytes(US_ASCII));
    return socket;
  }

  private static String statusLine(Socket socket) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).isNotNegative();
      head.append((char) next);
    }
    return head.substring(0, head.indexOf("\r\n"));
  }

  private static void assertPasses(Socket from, Socket to) throws IOException {
    from.getOutputStream().write(7);
    assertThat(to.getInputStream().read()).isEqualTo(7);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(250);
    assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }

  private static Future<?> sendAndClose(Socket socket, byte[] bytes) {
    var task =
        new FutureTask<>(() -> {
          try (socket) {
            socket.getOutputStream().write(bytes);
            return bytes.length;
          }
        });
    Thread.ofVirtual().start(task);
    return task;
  }

  private static byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  private static long millisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
