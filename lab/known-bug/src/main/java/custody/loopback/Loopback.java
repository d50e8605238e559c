package custody.loopback;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * Hands out addresses that stay free while nothing listens on them. The host is this process's own,
 * and the ports lie below those that the kernel gives to other sockets.
 */
public final class Loopback {
  private static final int FIRST_PORT = 4096;
  private static final int PAIRS = 2048;
  private static final String HOST = hostOf(ProcessHandle.current().pid());

  private static int handedOut;

  private Loopback() {}

  /** A "host:port", for both TCP and UDP, whose next port is handed to nobody else. */
  public static synchronized String freeAddress() {
    for (int tries = 0; tries < PAIRS; tries++) {
      int port = FIRST_PORT + 2 * (handedOut++ % PAIRS);
      if (isFree(port)) {
        return HOST + ":" + port;
      }
    }
    throw new IllegalStateException("no port is free on " + HOST);
  }

  private static String hostOf(long pid) {
    return "127.%d.%d.%d".formatted(1 + (pid >> 16), (pid >> 8) & 255, pid & 255);
  }

  /** A service of this machine may listen on every host. */
  private static boolean isFree(int port) {
    InetAddress host = InetAddress.ofLiteral(HOST);
    try (var _ = new ServerSocket(port, 1, host);
        var _ = new DatagramSocket(port, host)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
