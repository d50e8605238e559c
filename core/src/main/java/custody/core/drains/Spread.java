package custody.core.drains;

import custody.core.moves.Loading;
import custody.core.moves.Move;
import custody.core.moves.Run;
import custody.core.moves.Traffic;
import custody.core.queries.Previews;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Shares a drain's jobs among its destinations in proportion to their room, a stretch of
 * neighbouring jobs at a time. The room that counts is that for the kind which begins the stretch.
 */
final class Spread {
  /** Each destination gets at least this many stretches, which keeps a small drain even. */
  private static final int LEAST_STRETCHES = 4;

  private static final class Share {
    final Loading loading;

    final Map<String, Long> sentBytesByRoom = new HashMap<>();

    Share(Loading loading) {
      this.loading = loading;
    }

    double filled(String kind) {
      return Previews.filled(
          sentBytesByRoom.getOrDefault(loading.roomName(kind), 0L), loading.room(kind));
    }
  }

  /** The shares of one size of state. */
  private static final class Turns {
    /** The one whose stretch it is comes first. */
    final List<Share> shares = new ArrayList<>();

    int taken;
    int leftInStretch;
  }

  private final List<Loading> all = new ArrayList<>();

  /** Counted together, a zone that large states reach slowly would get all of the small ones. */
  private final Turns small = new Turns();

  private final Turns large = new Turns();

  void add(Loading loading) {
    all.add(loading);
    small.shares.add(new Share(loading));
    large.shares.add(new Share(loading));
  }

  List<Loading> all() {
    return all;
  }

  /** Gives the move to the emptiest destination that may have it and has room, if there is one. */
  boolean offer(Move move, int jobsLeft, Predicate<Loading> mayGoTo) {
    Turns turns = Traffic.of(move.job().stateBytes()) == Traffic.SMALL ? small : large;
    String kind = move.job().kind();
    if (turns.leftInStretch <= 0) {
      turns.shares.sort(Comparator.comparingDouble(share -> share.filled(kind)));
      int stretches = Math.max(1, LEAST_STRETCHES * turns.shares.size());
      turns.leftInStretch = Math.min(Math.min(turns.taken, jobsLeft) / stretches, Run.MAX_JOBS);
    }
    for (Share share : turns.shares) {
      if (mayGoTo.test(share.loading) && share.loading.offer(move)) {
        share.sentBytesByRoom.merge(share.loading.roomName(kind), move.footprint(), Long::sum);
        turns.taken++;
        turns.leftInStretch--;
        return true;
      }
    }
    return false;
  }
}
