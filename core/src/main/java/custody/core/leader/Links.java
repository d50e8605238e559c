package custody.core.leader;

import static java.util.Objects.requireNonNull;

import custody.api.Head;
import custody.api.RecordType;
import custody.core.rows.Transfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The link to every other zone. */
final class Links {
  private static final int TICKS_PER_ROUND = 10;

  private final Term term;
  private final Map<String, Link> byZone = new HashMap<>();
  private final List<Link> all = new ArrayList<>();

  /** Those with unsettled transfers. The rest are seen to only now and then. */
  private final Set<Link> busy = new LinkedHashSet<>();

  private int sitesKnown;
  private int ticks;

  /** R4: resumes every unsettled transfer. */
  Links(Term term) {
    this.term = term;
    term.state()
        .transfers()
        .all()
        .sorted(Comparator.comparingLong(Transfer::getLeaf))
        .forEach(
            transfer -> send(transfer, of(transfer).laneToResend(transfer, transfer.getReclaim())));
  }

  Link to(String zone) {
    Link link = byZone.get(zone);
    if (link == null) {
      link = new Link(term, zone);
      byZone.put(zone, link);
      all.add(link);
    }
    return link;
  }

  Link of(Transfer transfer) {
    return to(transfer.getSeal().getPeer());
  }

  void onSealed(Transfer transfer) {
    send(transfer, Lane.of(transfer));
  }

  private void send(Transfer transfer, Lane lane) {
    Link link = of(transfer);
    link.send(transfer, lane);
    busy.add(link);
  }

  /** Whether the transfer of this Seal is unsettled, though a certified Admit has been heard. */
  boolean isAdmitted(Head seal) {
    return isAdmitted(term.state().transfers().get(seal.getJob(), seal.getEpoch()));
  }

  boolean isAdmitted(@Nullable Transfer transfer) {
    Outgoing outgoing = transfer == null ? null : of(transfer).find(transfer);
    return outgoing != null && outgoing.verdict == RecordType.ADMIT;
  }

  void reclaim(Transfer transfer) {
    of(transfer).reclaim(requireNonNull(of(transfer).find(transfer)));
  }

  /** The nearest zone that can pass a call on to this shard of the sink, if there is one. */
  Optional<Link> relay(int shard) {
    return all.stream()
        .filter(link -> link.neighbour().canRelay(shard))
        .min(Comparator.comparingInt(link -> link.neighbour().roundTripMs()));
  }

  void tick() {
    if (sitesKnown != term.state().trust().sites().size()) {
      sitesKnown = term.state().trust().sites().size();
      term.state().otherZones().forEach(this::to);
    }
    List.copyOf(ticks++ % TICKS_PER_ROUND == 0 ? all : busy).forEach(Link::tick);
    busy.removeIf(Link::isIdle);
  }

  void flush() {
    busy.forEach(Link::flush);
  }
}
