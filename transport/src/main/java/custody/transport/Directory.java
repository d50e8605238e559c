package custody.transport;

import custody.api.Caller;
import custody.api.Federation;
import custody.api.Site;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The newest known description of each site. TLS trust follows it. Thread-safe. */
public final class Directory {
  private final Map<String, Site> sites = new ConcurrentSkipListMap<>();
  private final List<Runnable> watchers = new CopyOnWriteArrayList<>();
  private final Trust trust;

  public Directory(Federation federation) {
    federation.getZonesList().forEach(zone -> sites.put(zone.getName(), zone));
    if (federation.hasSink()) {
      sites.put(Caller.SINK, federation.getSink());
    }
    trust = new Trust(sites::get);
  }

  public @Nullable Site site(String name) {
    return sites.get(name);
  }

  /** In order of name. */
  public List<Site> zones() {
    return sites.values().stream().filter(site -> !site.getName().equals(Caller.SINK)).toList();
  }

  public Federation federation() {
    return FederationFile.of(sites.values());
  }

  public Trust trust() {
    return trust;
  }

  /**
   * Takes a new site, or a higher version of a known one with the same root key, and ignores
   * anything else. The caller vouches for where the description came from.
   */
  public synchronized void learn(Site site) {
    var known = sites.get(site.getName());
    if (known == null
        || (site.getVersion() > known.getVersion()
            && site.getRootKey().equals(known.getRootKey()))) {
      sites.put(site.getName(), site);
      watchers.forEach(Runnable::run);
    }
  }

  void watch(Runnable watcher) {
    watchers.add(watcher);
  }

  void unwatch(Runnable watcher) {
    watchers.remove(watcher);
  }
}
