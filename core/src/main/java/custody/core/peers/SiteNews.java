package custody.core.peers;

import custody.api.Site;
import custody.core.log.Command;
import custody.core.term.Term;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * R19: finds out from the peers where a site has moved. A site tells all others of a change, so
 * this matters only to a zone that was down or cut off then.
 */
final class SiteNews {
  private final Term term;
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

  /** The zone is never among those that it asks about, so no peer can change its replicas. */
  void onOffered(Site site) {
    String name = site.getName();
    if (unreached.containsKey(name)
        && !beingLogged.contains(name)
        && term.state().trust().isSupersededBy(site)) {
      beingLogged.add(name);
      term.proposals()
          .submit(Command.newBuilder().setLearnSite(site), _ -> beingLogged.remove(name));
    }
  }
}
