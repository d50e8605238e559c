package custody.core.drains;

import custody.core.moves.Loading;
import custody.core.moves.Move;
import custody.core.moves.Run;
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

  private final List<Loading> all = new ArrayList<>();

  /** The one whose stretch it is comes first. */
  private final List<Share> shares = new ArrayList<>();

  private int taken;
  private int leftInStretch;

  void add(Loading loading) {
    all.add(loading);
    shares.add(new Share(loading));
  }

  List<Loading> all() {
    return all;
  }

  /** Gives the move to the emptiest destination that may have it and has room, if there is one. */
  boolean offer(Move move, int jobsLeft, Predicate<Loading> mayGoTo) {
    String kind = move.job().kind();
    if (leftInStretch <= 0) {
      shares.sort(Comparator.comparingDouble(share -> share.filled(kind)));
      int stretches = Math.max(1, LEAST_STRETCHES * shares.size());
      leftInStretch = Math.min(Math.min(taken, jobsLeft) / stretches, Run.MAX_JOBS);
    }
    for (Share share : shares) {
      if (mayGoTo.test(share.loading) && share.loading.offer(move)) {
        share.sentBytesByRoom.merge(share.loading.roomName(kind), move.footprint(), Long::sum);
        taken++;
        leftInStretch--;
        return true;
      }
    }
    return false;
  }
}
