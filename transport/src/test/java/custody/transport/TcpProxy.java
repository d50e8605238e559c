package custody.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** An HTTP CONNECT proxy whose connections a test can refuse, stall and reset. */
final class TcpProxy implements AutoCloseable {
  /** What callers have sent through it. */
  final AtomicLong bytes = new AtomicLong();

  final AtomicLong dials = new AtomicLong();

  volatile boolean refuses;

  /** Once a caller has sent so much on one connection, no more of it is read. */
  volatile long stallsAfterBytes = Long.MAX_VALUE;

  /** The same, but the connection is closed. */
  volatile long resetsAfterBytes = Long.MAX_VALUE;

  private final ServerSocket listener = new ServerSocket();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  TcpProxy(InetSocketAddress address) throws IOException {
    listener.setReceiveBufferSize(64 << 10);
    listener.bind(address);
    start(() -> {
      while (true) {
        Socket caller = listener.accept();
        sockets.add(caller);
        dials.incrementAndGet();
        start(() -> serve(caller));
      }
    });
  }

  private interface Task {
    void run() throws IOException;
  }

  private static void start(Task task) {
    Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (IOException _) {
        // One end has hung up.
      }
    });
  }

  private void serve(Socket caller) throws IOException {
    InputStream in = caller.getInputStream();
    var request = new StringBuilder();
    for (int next; request.indexOf("\r\n\r\n") < 0 && (next = in.read()) >= 0; ) {
      request.append((char) next);
    }
    if (refuses || request.isEmpty()) {
      caller.close();
      return;
    }
    var callee = new Socket();
    sockets.add(callee);
    callee.connect(Addresses.resolve(request.substring(8, request.indexOf(" ", 8))));
    caller
        .getOutputStream()
        .write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));
    start(() -> {
      try (caller) {
        callee.getInputStream().transferTo(caller.getOutputStream());
      }
    });
    boolean isStalled = false;
    try {
      var buffer = new byte[16 << 10];
      long sent = 0;
      for (int read; !isStalled && sent < resetsAfterBytes && (read = in.read(buffer)) >= 0; ) {
        callee.getOutputStream().write(buffer, 0, read);
        bytes.addAndGet(read);
        sent += read;
        isStalled = sent >= stallsAfterBytes;
      }
    } finally {
      if (!isStalled) {
        callee.close();
        caller.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
