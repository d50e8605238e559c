package custody.core.standby;

import static java.util.function.Predicate.not;

import custody.core.peers.PeerRoom;
import custody.core.zone.Copies;
import custody.core.zone.ZoneJobs;
import custody.core.zone.ZoneState;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says beforehand whether a standby could run its share of the jobs, by what it last offered. */
record Shortfalls(Choices choices) {
  private static final int KINDS_NAMED = 5;
  private static final int MIB = 1 << 20;

  /** What the standby lacks, or "". It follows the standby's name. */
  String of(String standby) {
    ZoneState zone = choices.term().state();
    PeerRoom room = choices.neighbours().get(standby).room();
    SortedMap<String, Long> share = shareOf(standby);
    if (share.isEmpty() || !choices.problem(standby).isEmpty()) {
      return "";
    } else if (zone.peers().get(standby).getAdvert().getClosed()) {
      return "is closed to arrivals";
    } else if (jobsOf(standby) > room.spareJobs()) {
      return "has room on its replicas for %d more jobs, and would get %d"
          .formatted(room.spareJobs(), jobsOf(standby));
    } else if (room.isInDoubt()) {
      return "";
    } else if (room.hasNoWorker()) {
      return "has no worker";
    }
    List<String> lacking =
        share.keySet().stream().filter(not(room::runs)).limit(KINDS_NAMED).toList();
    if (lacking.isEmpty()) {
      return lackOfRoom(share, room);
    }
    return lacking.stream()
        .map(kind ->
            room.lackOfCode(kind)
                .map(lack -> lack + " (see `custody code list`)")
                .orElse("has no worker with the code of " + kind))
        .collect(Collectors.joining(", and "));
  }

  /** By kind: the jobs whose copies it has, and an even part of those that wait for one. */
  private SortedMap<String, Long> shareOf(String standby) {
    ZoneJobs jobs = choices.term().state().jobs();
    List<String> named = choices.named();
    SortedMap<String, Long> share = jobs.footprints(standby::equals);
    List<String> takers = takers();
    if (takers.contains(standby)) {
      jobs.footprints(other -> !named.contains(other) && !other.equals(Copies.FORBIDDEN))
          .forEach((kind, bytes) -> share.merge(kind, bytes / takers.size(), Long::sum));
    }
    return share;
  }

  /** The same, as a count. */
  private long jobsOf(String standby) {
    ZoneJobs jobs = choices.term().state().jobs();
    long placed = choices.named().stream().mapToLong(jobs::countHeldWithStandby).sum();
    long unplaced = jobs.countHeld() - placed - choices.countForbidden();
    List<String> takers = takers();
    return jobs.countHeldWithStandby(standby)
        + (takers.contains(standby) ? unplaced / takers.size() : 0);
  }

  /** The standbys that get new copies. */
  private List<String> takers() {
    List<String> open = choices.named().stream().filter(not(choices::isClosed)).toList();
    return open.isEmpty() ? choices.named() : open;
  }

  private static String lackOfRoom(Map<String, Long> share, PeerRoom room) {
    var byRoom = new TreeMap<String, Long>();
    share.forEach((kind, bytes) -> byRoom.merge(room.roomName(kind), bytes, Long::sum));
    for (String kind : share.keySet()) {
      long needed = byRoom.getOrDefault(room.roomName(kind), 0L);
      if (needed > room.freeBytes(kind)) {
        return "has %s MiB free on its workers, and would need %s MiB"
            .formatted(room.freeBytes(kind) / MIB, Math.ceilDiv(needed, MIB));
      }
    }
    return "";
  }
}
