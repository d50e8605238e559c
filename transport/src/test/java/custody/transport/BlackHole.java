package custody.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import custody.loopback.Loopback;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;

/** A CONNECT proxy on which a connection that has met a cut stays open and silent for ever. */
final class BlackHole implements AutoCloseable {
  /** One permit for each connection made during a cut. */
  final Semaphore swallowed = new Semaphore(0);

  /** Runs as each connection is made, before it carries anything. */
  volatile Runnable onDialed = () -> {};

  private final ServerSocket gate = new ServerSocket();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile int cuts;
  private volatile boolean cut;
  private volatile long delayMillis;
  private volatile long millisPerRead;
  private volatile CountDownLatch heldUp = new CountDownLatch(0);

  private interface Io {
    void run() throws IOException, InterruptedException;
  }

  BlackHole() throws IOException {
    gate.bind(Addresses.resolve(Loopback.freeAddress()), 100);
    spawn(() -> {
      while (true) {
        Socket client = gate.accept();
        sockets.add(client);
        onDialed.run();
        if (cut) {
          swallowed.release();
        } else {
          spawn(() -> tunnel(client));
        }
      }
    });
  }

  Route route() {
    return new Route((InetSocketAddress) gate.getLocalSocketAddress(), true);
  }

  synchronized void cut() {
    cut = true;
    cuts++;
  }

  void heal() {
    cut = false;
  }

  /** What callers send from now on arrives only once the returned latch has been opened. */
  CountDownLatch holdUp() {
    heldUp = new CountDownLatch(1);
    return heldUp;
  }

  void delayHandshakes(long millis) {
    delayMillis = millis;
  }

  /** Each connection carries at most 16 KiB in this time, each way. */
  void narrow(long millis) {
    millisPerRead = millis;
  }

  private void tunnel(Socket client) throws IOException, InterruptedException {
    int born = cuts;
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = client.getInputStream().read();
      if (next < 0) {
        return;
      }
      head.append((char) next);
    }
    Thread.sleep(delayMillis);
    var server = new Socket();
    sockets.add(server);
    server.connect(Addresses.resolve(head.toString().split(" ", 3)[1]));
    client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
    spawn(() -> pump(server, client, born));
    pump(client, server, born);
  }

  private void pump(Socket from, Socket to, int born) throws IOException, InterruptedException {
    byte[] buffer = new byte[16384];
    for (int n; (n = from.getInputStream().read(buffer)) > 0 && cuts == born; ) {
      if (from.getLocalPort() == gate.getLocalPort()) {
        heldUp.await();
      }
      to.getOutputStream().write(buffer, 0, n);
      Thread.sleep(millisPerRead * n / buffer.length);
    }
  }

  private static void spawn(Io task) {
    Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (IOException | InterruptedException _) {
        // One end has closed.
      }
    });
  }

  @Override
  public void close() throws IOException {
    gate.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
