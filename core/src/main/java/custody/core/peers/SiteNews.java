package custody.core.peers;

import custody.api.GetSitesRequest;
import custody.api.Request;
import custody.api.Site;
import custody.core.log.Command;
import custody.core.term.Term;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * R19: finds out that a site has moved, or has revoked an authority. A site tells all others of a
 * change, so this matters only to a zone that was down or cut off then, or was restored. It asks
 * the sink about every site, and its peers about those that it cannot reach.
 */
final class SiteNews {
  private static final int ASK_SINK_EVERY_MS = 10_000;

  private final Term term;
  private final Map<Integer, Long> askedMs = new HashMap<>();
  private final Set<String> beingLogged = new HashSet<>();
  private Map<String, Long> unreached = Map.of();

  SiteNews(Term term) {
    this.term = term;
  }

  /** What each ping asks about. */
  Map<String, Long> unreached() {
    return unreached;
  }

  void setUnreached(Stream<String> sites) {
    var versions = new TreeMap<String, Long>();
    sites
        .flatMap(name -> Stream.ofNullable(term.state().trust().site(name)))
        .filter(site -> !site.getWrittenOff())
        .forEach(site -> versions.put(site.getName(), site.getVersion()));
    unreached = versions;
  }

  /** A site that it still reaches may have revoked one of its two authorities. */
  void askIfDue(SinkLink shard) {
    Long lastMs = askedMs.get(shard.shard());
    if (!shard.serves()) {
      askedMs.remove(shard.shard());
    } else if (lastMs == null || term.nowMs() - lastMs >= ASK_SINK_EVERY_MS) {
      askedMs.put(shard.shard(), term.nowMs());
      var known = GetSitesRequest.newBuilder();
      term.state().trust().sites().forEach(it -> known.putVersions(it.getName(), it.getVersion()));
      shard.askAside(Request.newBuilder().setGetSites(known));
    }
  }

  void onOffered(Site site) {
    if (unreached.containsKey(site.getName())) {
      learn(site);
    }
  }

  /** No other site can change this zone's replicas. */
  void learn(Site site) {
    String name = site.getName();
    if (!name.equals(term.state().name())
        && !beingLogged.contains(name)
        && term.state().trust().isSupersededBy(site)) {
      beingLogged.add(name);
      term.proposals()
          .submit(Command.newBuilder().setLearnSite(site), _ -> beingLogged.remove(name));
    }
  }
}
