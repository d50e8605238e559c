package custody.server.health;

import custody.api.GetSinkRequest;
import custody.api.GetZoneRequest;
import custody.api.LostZone;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.core.Format;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a site and its replicas say of themselves.
 *
 * @param site as whoever asked describes it
 * @param zone set if it is a zone, and its leader answered
 * @param sink set if it is the sink or a shard of it, and its leader answered
 * @param error why its leader did not answer, if it was asked
 */
public record SiteReport(
    Site site,
    List<ReplicaReport> replicas,
    @Nullable ZoneInfo zone,
    @Nullable SinkInfo sink,
    String error) {
  /** A zone probes each shard twice a second. */
  private static final long HEARD_MS = 2000;

  /** What to ask its leader. */
  public static Request question(Site site) {
    return Shards.isSink(site.getName())
        ? Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()).build()
        : Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()).build();
  }

  /** Takes the reply to the {@link #question}. */
  public static SiteReport of(Site site, List<ReplicaReport> replicas, Reply reply) {
    return new SiteReport(
        site,
        replicas,
        reply.hasGetZone() ? reply.getGetZone() : null,
        reply.hasGetSink() ? reply.getGetSink() : null,
        reply.getRefusal().getMessage());
  }

  public static SiteReport unanswered(Site site, List<ReplicaReport> replicas, String error) {
    return new SiteReport(site, replicas, null, null, error);
  }

  /** Whether enough replicas answer that it is worth waiting for a leader. */
  public static boolean mayHaveLeader(List<ReplicaReport> replicas) {
    return replicas.stream().anyMatch(ReplicaReport::serves)
        && replicas.stream().filter(it -> it.info() != null).count() > replicas.size() / 2;
  }

  public String name() {
    return site.getName();
  }

  public boolean answered() {
    return zone != null || sink != null;
  }

  /** Whether it is a shard that has halted, or waits after a cold start, and so pays nothing. */
  public boolean isShutShard() {
    return sink != null && !(sink.getHalted().isEmpty() && sink.getAwaiting().isEmpty());
  }

  /** Whether it is a shard that answered, and has no reason to think that it lost anything. */
  public boolean isWholeShard() {
    return sink != null && !isShutShard();
  }

  /** Its logged format, or 0 if its leader did not answer. */
  public int format() {
    if (zone != null) {
      return Format.orV4(zone.getFormat()).number();
    }
    return sink == null ? 0 : Format.orV4(sink.getFormat()).number();
  }

  /** If it is a shard: the zones whose write-off it has begun, and has not made final. */
  public List<String> declaredLost() {
    return sink == null
        ? List.of()
        : sink.getDeclaredLostList().stream().map(LostZone::getZone).toList();
  }

  public List<ReplicaInfo> answers() {
    return replicas.stream().map(ReplicaReport::info).filter(Objects::nonNull).toList();
  }

  /** Whether the shard has answered that zone within the last few probes. */
  public static boolean hears(ZoneInfo zone, String shard) {
    // A zone of 0.5.0 says only whether it reaches every shard.
    return zone.containsShardSilenceMs(shard)
        ? Long.compareUnsigned(zone.getShardSilenceMsOrThrow(shard), HEARD_MS) < 0
        : zone.getSinkReachable();
  }
}
