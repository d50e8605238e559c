package custody.api;

import java.util.Locale;

/** Who is calling, as their TLS certificate says. */
public record Caller(String site, Role role, String name) {
  /** The name of the sink's site, unless it has {@link Shards}. */
  public static final String SINK = "sink";

  /** What a certificate's holder is to its own site. A replica is a peer to other sites. */
  public enum Role {
    PEER,
    WORKER,
    OPERATOR,
    AUDITOR,
    /** May only send instructions and query jobs, where a zone has granted that. */
    SENDER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Whether it belongs to the sink, or to any of its shards. */
  public boolean isOfSink() {
    return Shards.isSink(site);
  }

  @Override
  public String toString() {
    return site + "/" + role + "/" + name;
  }
}
