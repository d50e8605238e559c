package custody.cli.site;

import com.google.common.net.InetAddresses;
import custody.api.Site;
import custody.transport.Addresses;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Which job of {@code deploy/prometheus.yml} scrapes each site. A job has one bundle of
 * authorities, and a certificate names no port, so sites that share a host need different jobs. The
 * number of jobs is fixed, since Prometheus reads new targets by itself but not new jobs.
 */
final class ScrapeJobs {
  /** The jobs beside job 0, which trusts every site and takes those that share no host. */
  static final int APART = 16;

  private final List<Site> sites;
  private final Map<String, List<String>> hosts = new HashMap<>();
  private final Map<String, Integer> jobs = new HashMap<>();
  private final List<String> crowded = new ArrayList<>();

  ScrapeJobs(List<Site> sites) {
    this.sites = sites;
    sites.forEach(site -> hosts.put(site.getName(), hostsOf(site)));
    sites.forEach(this::place);
  }

  private void place(Site site) {
    List<Integer> taken =
        sites.stream().filter(other -> shareAHost(site, other)).map(this::of).toList();
    if (!taken.isEmpty()) {
      IntStream.rangeClosed(1, APART)
          .filter(job -> !taken.contains(job))
          .findFirst()
          .ifPresentOrElse(job -> jobs.put(site.getName(), job), () -> crowded.add(site.getName()));
    }
  }

  int of(Site site) {
    return jobs.getOrDefault(site.getName(), 0);
  }

  List<Site> sitesOf(int job) {
    return sites.stream().filter(site -> of(site) == job).toList();
  }

  /** The sites that share a host, and for which no job was left but job 0. */
  List<String> crowded() {
    return crowded;
  }

  /** An authority vouches for the names below its hosts, too. */
  private boolean shareAHost(Site one, Site other) {
    List<String> others = hosts.getOrDefault(other.getName(), List.of());
    return !one.getName().equals(other.getName())
        && hosts.getOrDefault(one.getName(), List.of()).stream()
            .anyMatch(
                host -> others.stream().anyMatch(it -> it.endsWith(host) || host.endsWith(it)));
  }

  private static List<String> hostsOf(Site site) {
    return site.getReplicasList().stream()
        .map(replica -> Addresses.parse(replica.getAddress()).getHost())
        .map(host ->
            InetAddresses.isInetAddress(host)
                ? InetAddresses.toAddrString(InetAddresses.forString(host))
                : host.toLowerCase(Locale.ROOT))
        .toList();
  }
}
