package custody.drill;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Hands out loopback addresses that stay free while their process is down.
 *
 * <p>They lie below the ephemeral range, so no outgoing connection takes one. They come from blocks
 * that are claimed by listening on the block's first port, so no other cluster takes one either. A
 * cluster that outlives its claims {@linkplain #reserve reserves} its blocks.
 */
public final class Ports implements AutoCloseable {
  private static final int FIRST_PORT = 8192;

  /** Linux starts them at 32,768, but hosts that make many connections often start lower. */
  private static final int EPHEMERAL_PORTS_START = 16_384;

  private static final int BLOCK_PORTS = 32;
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  /** Holds a link for each reserved block, named after its first port. */
  private static final Path RESERVATIONS =
      Path.of(
          System.getProperty("java.io.tmpdir"),
          "custody-" + System.getProperty("user.name") + "-ports");

  private final List<ServerSocket> claims = new ArrayList<>();
  private int next;
  private int blockEnd;

  /** A "host:port" whose next port is free too. */
  public synchronized String freeAddress() {
    if (next == blockEnd) {
      int block = claimAnyBlock();
      next = block + 2;
      blockEnd = block + BLOCK_PORTS;
    }
    int port = next;
    next += 2;
    return LOOPBACK.getHostAddress() + ":" + port;
  }

  /** For as long as the file exists, the address's block is handed out only if no other is left. */
  static void reserve(String address, Path file) {
    int port = HostAndPort.fromString(address).getPort();
    Path link = reservation(port - port % BLOCK_PORTS);
    try {
      Files.createDirectories(RESERVATIONS);
      Files.deleteIfExists(link);
      Files.createSymbolicLink(link, file.toAbsolutePath());
    } catch (IOException _) {
      // The cluster runs without it, and a clash at a later start is reported by its replica.
    }
  }

  private static Path reservation(int block) {
    return RESERVATIONS.resolve(Integer.toString(block));
  }

  private int claimAnyBlock() {
    var blocks = new ArrayList<Integer>();
    for (int port = FIRST_PORT; port < EPHEMERAL_PORTS_START; port += BLOCK_PORTS) {
      blocks.add(port);
    }
    Collections.shuffle(blocks);
    for (boolean reserved : List.of(false, true)) {
      for (int block : blocks) {
        if (Files.exists(reservation(block)) == reserved && claim(block)) {
          return block;
        }
      }
    }
    throw new DrillException(
        "Too few loopback ports from %d to %d are free. Stop other local clusters."
            .formatted(FIRST_PORT, EPHEMERAL_PORTS_START - 1));
  }

  private boolean claim(int block) {
    try {
      var claim = new ServerSocket(block, 1, LOOPBACK);
      // A detached cluster has let its claim go, but still listens in its block.
      if (IntStream.range(block + 1, block + BLOCK_PORTS).allMatch(Ports::isFree)) {
        claims.add(claim);
        return true;
      }
      claim.close();
      return false;
    } catch (IOException taken) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, LOOPBACK)) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  @Override
  public synchronized void close() {
    try {
      for (ServerSocket claim : claims) {
        claim.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
