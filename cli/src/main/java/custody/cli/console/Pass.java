package custody.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;

/**
 * The console's secrets. The key lasts as long as the process. The ticket is for the browser's
 * command line, which other users can read, so it is good once, and briefly.
 */
final class Pass {
  private static final Duration TICKET_LIFE = Duration.ofMinutes(1);

  private final String key = UUID.randomUUID().toString();
  private final String ticket = UUID.randomUUID().toString();
  private Instant ticketExpiry = Instant.MIN;

  String key() {
    return key;
  }

  synchronized String issueTicket() {
    ticketExpiry = Instant.now().plus(TICKET_LIFE);
    return ticket;
  }

  synchronized boolean admits(String secret) {
    if (same(secret, ticket) && Instant.now().isBefore(ticketExpiry)) {
      ticketExpiry = Instant.MIN;
      return true;
    }
    return same(secret, key);
  }

  private static boolean same(String offered, String secret) {
    return MessageDigest.isEqual(offered.getBytes(UTF_8), secret.getBytes(UTF_8));
  }
}
