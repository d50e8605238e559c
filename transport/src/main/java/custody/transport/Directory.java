package custody.transport;

import com.google.common.collect.Maps;
import custody.api.Federation;
import custody.api.Shards;
import custody.api.Site;
import custody.lineage.Authorities;
import custody.lineage.Descriptions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The newest known description of each site. TLS trust follows it. Thread-safe. */
public final class Directory {
  private final Map<String, Site> sites = new ConcurrentSkipListMap<>();

  /** The same, but with no authority that another description has revoked, whatever its version. */
  private final Map<String, Site> trusted = new ConcurrentSkipListMap<>();

  private final List<Runnable> watchers = new CopyOnWriteArrayList<>();
  private final Trust trust;

  /** Set by the first of the sink's sites, for good. */
  private volatile @Nullable Shards shards;

  public Directory(Federation federation) {
    this(federation, null);
  }

  /**
   * For a replica of that site, if there is one. Raft then judges that site's removed ones, and its
   * log alone says which other zones are written off.
   */
  public Directory(Federation federation, @Nullable String ownSite) {
    Shards.sitesIn(federation).stream()
        .filter(site -> ownSite == null || !site.getWrittenOff() || site.getName().equals(ownSite))
        .forEach(this::put);
    trusted.putAll(sites);
    trust = new Trust(trusted::get, ownSite);
  }

  public @Nullable Site site(String name) {
    return sites.get(name);
  }

  /** In order of name. */
  public List<Site> zones() {
    return sites.values().stream().filter(site -> !Shards.isSink(site.getName())).toList();
  }

  public Shards shards() {
    return Objects.requireNonNullElse(shards, Shards.ONE);
  }

  public Federation federation() {
    return FederationFile.of(sites.values());
  }

  public Trust trust() {
    return trust;
  }

  /**
   * Takes a new site, or a higher version or a write-off of a known one with the same root key, and
   * ignores anything else. The caller vouches for where the description came from.
   *
   * @throws IllegalArgumentException if it belongs to a sink with another number of shards
   */
  public synchronized void learn(Site site) {
    var known = sites.get(site.getName());
    Site newest = known == null ? site : newer(known, site);
    Site wasTrusted = trusted.getOrDefault(site.getName(), newest);
    Site nowTrusted = withRevocations(withRevocations(newest, wasTrusted), site);
    if (!newest.equals(known) || !nowTrusted.equals(wasTrusted)) {
      put(newest);
      trusted.put(site.getName(), nowTrusted);
      watchers.forEach(Runnable::run);
    }
  }

  /**
   * Takes a description that anyone may have passed on, if it proves itself. Says whether it did.
   */
  public synchronized boolean learnIfSigned(Site site) {
    Site known = sites.get(site.getName());
    if (known == null
        || !(Descriptions.supersedes(site, known) || Descriptions.isSignedByLost(site, known))) {
      return false;
    }
    try {
      FederationFile.check(site);
    } catch (IllegalArgumentException _) {
      return false;
    }
    learn(site);
    return true;
  }

  /** By site, the version of its description. */
  public Map<String, Long> versions() {
    return Map.copyOf(Maps.transformValues(sites, Site::getVersion));
  }

  /** A description that was made from a backup can have a higher version than a revocation. */
  private static Site withRevocations(Site site, Site other) {
    return site.getRootKey().equals(other.getRootKey()) && Authorities.revives(other, site)
        ? site.toBuilder().setTlsAuthority(other.getTlsAuthority()).build()
        : site;
  }

  private static Site newer(Site known, Site site) {
    if (site.getWrittenOff() || known.getWrittenOff()) {
      return known.getRootKey().equals(site.getRootKey())
          ? Descriptions.writtenOff(known, site)
          : known;
    }
    return site.getVersion() > known.getVersion() && Descriptions.keepsRoot(known, site)
        ? site
        : known;
  }

  private void put(Site site) {
    if (Shards.isSink(site.getName())) {
      Shards known = shards;
      Shards its = Shards.including(site.getName());
      if (known != null && !known.equals(its)) {
        throw new IllegalArgumentException(
            "the federation file lists %s, so there can be no %s: a federation keeps the shards that it was founded with"
                .formatted(known, site.getName()));
      }
      shards = its;
    }
    sites.put(site.getName(), site);
  }

  void watch(Runnable watcher) {
    watchers.add(watcher);
  }

  void unwatch(Runnable watcher) {
    watchers.remove(watcher);
  }
}
