package custody.server;

import custody.api.Requests;
import java.util.LinkedHashMap;

/**
 * The newest stream on which each numbered client has spoken in this term. What it sent on an older
 * one may arrive long after it has repeated that, and had the answer. Used on the loop.
 */
final class ClientStreams {
  static final int MAX_CLIENTS = 100_000;

  private record Newest(long stream, long heardAt) {}

  private final LinkedHashMap<Long, Newest> clients = new LinkedHashMap<>();
  private long clock;
  private long forgottenUpTo;

  /** The moment to give {@link #isAbandoned} for a stream that is accepted now. */
  long now() {
    return ++clock;
  }

  /** Notes the message, unless its client has, or may have, gone on to another stream. */
  boolean isAbandoned(Requests message, long acceptedAt) {
    Newest newest = clients.get(message.getClient());
    if (newest == null ? acceptedAt < forgottenUpTo : message.getStream() < newest.stream()) {
      return true;
    }
    clients.putLast(message.getClient(), new Newest(message.getStream(), now()));
    if (clients.size() > MAX_CLIENTS) {
      forgottenUpTo = clients.pollFirstEntry().getValue().heardAt();
    }
    return false;
  }
}
