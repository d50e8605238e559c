package custody.core.moves;

import custody.core.Setting;
import custody.core.term.Term;
import java.util.Collection;

/**
 * Has a zone seal little while it is starved of CPU and its moves stall. An unsealed job pays on,
 * and the restarts that end the stalls need the cores. journal/sealing-less.md has the
 * measurements.
 *
 * <p>It cannot tell a starved peer from a dead one, so each route still gets its turn. The moves
 * that have gathered by then share their entries and messages.
 */
final class Shortage {
  /** In seconds to get one of CPU. It ends lower, since sealing less is what lowers it. */
  private static final double BEGINS_AT_SLOWDOWN = 4;

  private static final double ENDS_AT_SLOWDOWN = 2;

  /** One peer's stall is no sign of a shortage that all share. */
  private static final int STALLED_ROUTES = 2;

  /** A peer that has owed a verdict for longer is down or cut off. */
  private static final int LONGEST_STALL_MS = 60_000;

  private static final int GAP_MS_PER_ROUTE = 1000;
  private static final int LONGEST_GAP_MS = 20_000;

  private final Term term;
  private long gapMs;

  Shortage(Term term) {
    this.term = term;
  }

  void tick(Collection<MoveRoute> busy, int routes) {
    boolean isShort =
        term.host().lastingSlowdown() >= (gapMs > 0 ? ENDS_AT_SLOWDOWN : BEGINS_AT_SLOWDOWN)
            && busy.stream().filter(this::isStalled).count() >= STALLED_ROUTES;
    gapMs = isShort ? Math.min(LONGEST_GAP_MS, (long) GAP_MS_PER_ROUTE * routes) : 0;
  }

  private boolean isStalled(MoveRoute route) {
    long ageMs = route.oldestAgeMs();
    return ageMs >= term.setting(Setting.SILENT_AFTER_MS) && ageMs < LONGEST_STALL_MS;
  }

  /** The least time between two turns in which a route stops jobs, or 0. */
  long gapMs() {
    return gapMs;
  }
}
