package custody.core.sink;

import custody.api.Shards;
import custody.core.Refused;

/** The part of the sink that one site is. A sink that is not divided is its own only shard. */
public record Shard(String site, Shards among, int index) {
  public static final Shard WHOLE = named(Shards.ONE.site(0));

  public static Shard named(String site) {
    Shards among = Shards.including(site);
    return new Shard(site, among, among.sites().indexOf(site));
  }

  public boolean owns(String job) {
    return among.indexOf(job) == index;
  }

  /** A job with a second home could be created twice (R8), and paid twice. */
  public void requireOwn(String job) {
    if (!owns(job)) {
      throw Refused.invalid(
          "the request names a job of %s, not of %s; send it there"
              .formatted(among.siteOf(job), site));
    }
  }
}
