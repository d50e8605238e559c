package custody.drill;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Hands out loopback addresses that stay free while their process is down.
 *
 * <p>They lie below the ephemeral range, so no outgoing connection takes one. They come from blocks
 * that are claimed by listening on the block's first port, so no other cluster takes one either.
 */
public final class Ports implements AutoCloseable {
  private static final int FIRST_PORT = 8192;

  /** Linux starts them at 32,768, but hosts that make many connections often start lower. */
  private static final int EPHEMERAL_PORTS_START = 16_384;

  private static final int BLOCK_PORTS = 32;
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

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

  private int claimAnyBlock() {
    var blocks = new ArrayList<Integer>();
    for (int port = FIRST_PORT; port < EPHEMERAL_PORTS_START; port += BLOCK_PORTS) {
      blocks.add(port);
    }
    Collections.shuffle(blocks);
    for (int block : blocks) {
      if (claim(block)) {
        return block;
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
