package custody.core.peers;

import custody.api.Site;
import custody.core.term.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every other zone. */
public final class Neighbours {
  /** To all idle neighbours together, or their cost would grow as the square of the zones. */
  private static final int PINGS_PER_BEAT = 8;

  private static final int NEWS_EVERY_MS = 1000;

  private final Term term;
  private final Map<String, Neighbour> byZone = new HashMap<>();
  private final List<Neighbour> all = new ArrayList<>();
  private final SiteNews siteNews;
  private long newsAtMs = Long.MIN_VALUE;
  private int sitesKnown;
  private int pinged;

  public Neighbours(Term term) {
    this.term = term;
    this.siteNews = new SiteNews(term);
  }

  public Neighbour get(String zone) {
    Neighbour neighbour = byZone.get(zone);
    if (neighbour == null) {
      neighbour = new Neighbour(term, zone, siteNews);
      byZone.put(zone, neighbour);
      all.add(neighbour);
    }
    return neighbour;
  }

  /** The nearest zone that can pass a call on to this shard of the sink, if there is one. */
  @Nullable Neighbour relay(int shard) {
    return all.stream()
        .filter(neighbour -> neighbour.canRelay(shard))
        .min(Comparator.comparingInt(neighbour -> neighbour.liveness().roundTripMs()))
        .orElse(null);
  }

  List<String> heardSince(long timeMs) {
    return all.stream()
        .filter(it -> it.liveness().heardMs() >= timeMs)
        .map(Neighbour::zone)
        .toList();
  }

  /** Pings each in turn, one for each call. */
  public void pingNext() {
    if (!all.isEmpty()) {
      pinged = (pinged + 1) % all.size();
      all.get(pinged).pingIfAnswering();
    }
  }

  /** Asks the sink for newer descriptions, and has the pings ask about sites that do not answer. */
  public void askForSiteNews(SinkLinks sink) {
    if (term.nowMs() >= newsAtMs) {
      newsAtMs = term.nowMs() + NEWS_EVERY_MS;
      sink.all().forEach(siteNews::askIfDue);
      siteNews.setUnreached(
          Stream.concat(
              all.stream()
                  .filter(it -> it.isSilent() && !it.zone().equals(term.state().name()))
                  .map(Neighbour::zone),
              sink.all().stream()
                  .filter(it -> !it.isReachable())
                  .map(it -> sink.shards().site(it.shard()))));
    }
  }

  public void onSitesFromSink(List<Site> newer) {
    newer.forEach(siteNews::learn);
  }

  public void tick() {
    if (sitesKnown != term.state().trust().sites().size()) {
      sitesKnown = term.state().trust().sites().size();
      term.state().otherZones().forEach(this::get);
    }
    long nowMs = term.nowMs();
    int beatsPerPing = Math.ceilDiv(all.size(), PINGS_PER_BEAT);
    List.copyOf(all).forEach(neighbour -> neighbour.tick(nowMs, beatsPerPing));
  }
}
