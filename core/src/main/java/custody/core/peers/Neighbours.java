package custody.core.peers;

import custody.core.term.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every other zone. */
public final class Neighbours {
  /** To all idle neighbours together, or their cost would grow as the square of the zones. */
  private static final int PINGS_PER_BEAT = 8;

  private final Term term;
  private final Map<String, Neighbour> byZone = new HashMap<>();
  private final List<Neighbour> all = new ArrayList<>();
  private int sitesKnown;
  private int pinged;

  public Neighbours(Term term) {
    this.term = term;
  }

  public Neighbour get(String zone) {
    Neighbour neighbour = byZone.get(zone);
    if (neighbour == null) {
      neighbour = new Neighbour(term, zone);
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
