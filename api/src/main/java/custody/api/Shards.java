package custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * The sites among which the sink's jobs are divided: {@code sink} alone, or {@code sink-1-of-4} to
 * {@code sink-4-of-4}. A shard's name is in its certificates, so neither it nor its callers can be
 * mistaken about which jobs are its own.
 */
public record Shards(int count) {
  /** A set of shards then fits one {@code long}. */
  public static final int MOST = 64;

  public static final Shards ONE = new Shards(1);

  private static final String WHOLE = "sink";
  private static final Pattern PART = Pattern.compile("sink-([0-9]{1,9})-of-([0-9]{1,9})");

  public Shards {
    if (count < 1 || count > MOST) {
      throw new IllegalArgumentException(
          "the sink has 1 to %d shards, not %d".formatted(MOST, count));
    }
  }

  /** Whether the name is that of the sink, or has the form of a shard's. No zone's may. */
  public static boolean isSink(String site) {
    return site.startsWith(WHOLE) && (site.equals(WHOLE) || PART.matcher(site).matches());
  }

  /** The shards that this site is one of. Throws if no shard could have its name. */
  public static Shards including(String site) {
    var part = PART.matcher(site);
    int count = part.matches() ? Integer.parseInt(part.group(2)) : 1;
    var shards = new Shards(Math.clamp(count, 1, MOST));
    if (!shards.sites().contains(site)) {
      throw new IllegalArgumentException(
          "no shard is named %s: number them as in sink-1-of-4 to sink-4-of-4, with 2 to %d in all"
              .formatted(site, MOST));
    }
    return shards;
  }

  public static Shards of(Federation federation) {
    return new Shards(Math.max(1, federation.getSinkShardsCount()));
  }

  /** The descriptions of the sink, or of its shards. */
  public static List<Site> sinksIn(Federation federation) {
    return federation.hasSink() ? List.of(federation.getSink()) : federation.getSinkShardsList();
  }

  /** Every zone, and then the sink or its shards. */
  public static List<Site> sitesIn(Federation federation) {
    return Stream.concat(federation.getZonesList().stream(), sinksIn(federation).stream()).toList();
  }

  /** Puts the sink, its shards and the zones each in their place. */
  public static Federation federationOf(Iterable<Site> sites) {
    var federation = Federation.newBuilder().setFormat(1);
    for (Site site : sites) {
      if (site.getName().equals(WHOLE)) {
        federation.setSink(site);
      } else if (isSink(site.getName())) {
        federation.addSinkShards(site);
      } else {
        federation.addZones(site);
      }
    }
    return federation.build();
  }

  /** The job's shard, from 0: the CRC-32 of its id's UTF-8 bytes, modulo the count. */
  public int indexOf(String job) {
    if (count == 1) {
      return 0;
    }
    var crc = new CRC32();
    crc.update(job.getBytes(UTF_8));
    return (int) (crc.getValue() % count);
  }

  public String site(int index) {
    return count == 1 ? WHOLE : "sink-" + (index + 1) + "-of-" + count;
  }

  public String siteOf(String job) {
    return site(indexOf(job));
  }

  public List<String> sites() {
    return IntStream.range(0, count).mapToObj(this::site).toList();
  }

  @Override
  public String toString() {
    return count == 1 ? "one sink" : "a sink of " + count + " shards";
  }
}
