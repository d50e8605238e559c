package custody.core.moves;

import custody.api.Footprint;
import custody.api.Head;
import custody.api.Limits;
import custody.api.MoveReply.Outcome;
import custody.api.Policy;
import custody.api.Site;
import custody.core.peers.Neighbour;
import custody.core.peers.Neighbours;
import custody.core.peers.PeerRoom;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.workers.WorkerPool;
import custody.core.zone.Obstacle;
import custody.core.zone.Restoration;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneRoom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Where a job may be sealed to: by the zones' policies and workers, and by what the sink says. */
public record Destinations(
    Term term, Neighbours neighbours, SinkLinks sink, RestoreCheck restores) {
  private static final String CANNOT_PAY = "has workers that cannot reach the sink";
  private static final String CANNOT_SIGN = "cannot sign";

  /** Why a move there is refused. */
  public @Nullable Obstacle obstacle(Head job, String to) {
    return obstacle(job, to, term.state().policy(), 0);
  }

  /** Why a drain may not send it there. A drain that succeeds leaves every job able to pay. */
  public @Nullable String objectionToDrain(Head job, String to) {
    return objectionToDrain(job, to, term.state().policy(), 0);
  }

  private @Nullable String objectionToDrain(Head job, String to, Policy own, long aheadBytes) {
    Obstacle obstacle = obstacle(job, to, own, aheadBytes);
    if (obstacle != null) {
      return obstacle.detail();
    }
    PeerRoom room = neighbours.get(to).room();
    WorkerPool pool = term.pool();
    boolean isUnfit =
        room.lacks(job.getKind())
            || (room.hasNoWorker()
                && !(pool.isEmpty() ? pool.runs(find(job)) : pool.has(job.getKind())));
    return isUnfit ? lacksKind(to, job.getKind()) : null;
  }

  private String lacksKind(String zone, String kind) {
    return neighbours
        .get(zone)
        .room()
        .lackOfCode(kind)
        .map(lack -> zone + " " + lack + "; see `custody code list`")
        .orElse("no worker in " + zone + " has the kind " + kind);
  }

  /**
   * Why a drain could not seal the job there now: an obstacle, or a reason to wait. It is judged as
   * if this zone had that policy, and had first sent jobs that take so much room.
   */
  public @Nullable String objection(Head job, String to, Policy own, long aheadBytes) {
    String objection = objectionToDrain(job, to, own, aheadBytes);
    if (objection != null) {
      return objection;
    }
    String notYet =
        neighbours.get(to).isSilent() ? to + " is silent" : whyNotYetInDrain(job, to, aheadBytes);
    return notYet != null || neighbours.get(to).room().wantsCanary(job.getKind())
        ? notYet
        : suspicion(find(job), to, aheadBytes);
  }

  /**
   * Why the job might fail there. One that is failing here has nothing to lose, but waits for the
   * canaries, or enough such jobs would make a sound worker seem broken.
   */
  public @Nullable String suspicion(ZoneJob job, String to, long aheadBytes) {
    PeerRoom room = neighbours.get(to).room();
    return room.soundBytes(job.kind()) - aheadBytes >= term.pool().footprints().of(job)
            || (!room.wantsCanary(job.kind()) && term.pool().isFailing(job))
        ? null
        : WorkerPool.unsoundMessage(to, job.kind());
  }

  /** A drain also waits while the job could pay here and not there. */
  public @Nullable String whyNotYetInDrain(Head job, String zone) {
    return whyNotYetInDrain(job, zone, 0);
  }

  private @Nullable String whyNotYetInDrain(Head job, String zone, long aheadBytes) {
    // It could not be counted as moved, and would take the place of a job that could.
    if (!sink.of(job.getJob()).canAdvance() && sink.all().stream().anyMatch(SinkLink::canAdvance)) {
      return "the job's shard of the sink is not answering";
    }
    return (shardsLostIn(zone, job.getKind()) >> sink.shards().indexOf(job.getJob()) & 1) != 0
        ? zone + " " + CANNOT_PAY
        : whyNotYet(job, zone, aheadBytes);
  }

  /** With the kind "", those that are lost to every kind. */
  private long shardsLostIn(String zone, String kind) {
    long there = neighbours.get(zone).room().unpayableShards(kind);
    long all = -1L >>> (Long.SIZE - sink.shards().count());
    return there == 0 ? 0 : there & all & ~term.pool().unpayableShards(kind);
  }

  /** Why no job that went there could pay, or "". It follows the zone's name. */
  public String unfitness(String zone) {
    PeerRoom room = neighbours.get(zone).room();
    if (room.hasNoWorker()) {
      return "has no worker";
    } else if (room.cannotSign()) {
      return CANNOT_SIGN;
    }
    return shardsLostIn(zone, "") == 0 ? "" : CANNOT_PAY;
  }

  /** Why the job could not pay there yet. Until this is null, a move waits unsealed. */
  public @Nullable String whyNotYet(Head job, String zone) {
    return whyNotYet(job, zone, 0);
  }

  private @Nullable String whyNotYet(Head job, String zone, long aheadBytes) {
    if (!sink.of(job.getJob()).hasCompared() || !restores.hasCompared(zone)) {
      return Restoration.notCompared(term.state().name());
    }
    if (sink.of(job.getJob()).isOutOfDisk()) {
      return sink.of(job.getJob()).lackOfDisk();
    }
    if (!sink.of(job.getJob()).accepts(zone)) {
      return "the sink has not said that it knows " + zone;
    }
    PeerRoom room = neighbours.get(zone).room();
    if (room.hasNotCompared(sink.shards().indexOf(job.getJob()))) {
      return Restoration.notCompared(zone);
    }
    if (room.cannotSign() || term.certifier().isStuck()) {
      return (room.cannotSign() ? zone : term.state().name()) + " " + CANNOT_SIGN;
    }
    if (room.hasNoWorker() || room.lacks(job.getKind())) {
      String lack = room.hasNoWorker() ? zone + " has no worker" : lacksKind(zone, job.getKind());
      return isRun(job, neighbour -> neighbour.mayRun(job.getKind())) ? lack : null;
    }
    if (!term.pool().knowsSizeOf(find(job))) {
      return "the job's worker has not said how much room it takes";
    }
    return room.isInDoubt()
            && (!fits(job, room, aheadBytes) || lackInReplicas(find(job), zone, 0, 0) != null)
        ? zone + " has not said that it has room"
        : null;
  }

  /** How much more its workers of the kind can take, in bytes of {@link Footprint}. */
  public long room(String zone, String kind) {
    return neighbours.get(zone).room().freeBytes(kind);
  }

  /** See {@link PeerRoom#roomName}. */
  public String roomName(String zone, String kind) {
    return neighbours.get(zone).room().roomName(kind);
  }

  /**
   * How many bytes of jobs may follow this one there unjudged, if they have its kind and labels and
   * it may go.
   */
  long spareBytes(Head job, String to) {
    return term.pool().hasHeardAll()
            && term.state().workers().quarantined().isEmpty()
            && sink.haveCompared()
            && sink.all().stream().noneMatch(SinkLink::isOutOfDisk)
            && neighbours.get(to).room().uncomparedShards() == 0
            && shardsLostIn(to, job.getKind()) == 0
            && sink.all().stream().allMatch(shard -> shard.accepts(to) && shard.canAdvance())
        ? Math.min(room(to, job.getKind()), neighbours.get(to).room().spareDiskBytes())
            - Footprint.of(Limits.STATE_BYTES)
        : 0;
  }

  private @Nullable Obstacle obstacle(Head job, String to, Policy own, long aheadBytes) {
    if (isWrittenOff(to)) {
      return new Obstacle(Outcome.DESTINATION_CLOSED, to + " is written off", false);
    }
    Obstacle byPolicy = term.state().routing().obstacle(job, to, own);
    if (byPolicy != null) {
      return byPolicy;
    } else if (neighbours.get(to).room().isRestored()) {
      return new Obstacle(Outcome.DESTINATION_CLOSED, Restoration.objection(to), true);
    }
    // The hold is this zone's alone, so the job would end workers there too.
    String hold = term.state().workers().quarantined().get(job.getJob());
    if (hold != null) {
      return new Obstacle(Outcome.GAVE_UP, "the job is held, since " + hold, false);
    }
    String unfit = whyItCouldNotRun(job, to, aheadBytes);
    return unfit == null ? null : new Obstacle(Outcome.DESTINATION_CLOSED, unfit, true);
  }

  /** A job that no zone can run loses nothing by moving. */
  private @Nullable String whyItCouldNotRun(Head job, String to, long aheadBytes) {
    PeerRoom room = neighbours.get(to).room();
    String kind = job.getKind();
    if (room.lacks(kind)) {
      return isRun(job, neighbour -> neighbour.room().runs(kind)) ? lacksKind(to, kind) : null;
    }
    String lack = room.isInDoubt() ? null : lackInReplicas(find(job), to, 0, 0);
    if (lack != null) {
      return lack;
    }
    boolean isFull = !room.hasNoWorker() && !room.isInDoubt() && !fits(job, room, aheadBytes);
    return isFull ? WorkerPool.fullMessage(to) : null;
  }

  /**
   * Why that zone's replicas have no room for the job, if this zone first sent so many others, with
   * so many bytes of states. A state takes the place of its copy.
   */
  public @Nullable String lackInReplicas(ZoneJob job, String to, long jobs, long stateBytes) {
    PeerRoom room = neighbours.get(to).room();
    int bytes = term.pool().footprints().stateBytesOf(job);
    boolean fitsOnDisk =
        job.standby().equals(to)
            ? ZoneRoom.diskBytesOf(jobs + 1, bytes) <= room.replacementBytes()
            : ZoneRoom.diskBytesOf(jobs + 1, stateBytes + bytes) <= room.spareDiskBytes();
    if (!fitsOnDisk) {
      return ZoneRoom.lackOfDisk(to);
    } else if (jobs < room.spareJobs()) {
      return null;
    }
    return ZoneRoom.lackOfHeap(to);
  }

  private boolean fits(Head job, PeerRoom room, long aheadBytes) {
    long freeBytes = room.freeBytes(job.getKind()) - aheadBytes;
    return freeBytes >= Footprint.of(Limits.STATE_BYTES)
        || freeBytes >= term.pool().footprints().of(find(job));
  }

  private boolean isRun(Head job, Predicate<Neighbour> elsewhere) {
    return term.pool().runs(find(job))
        || term.state().otherZones().stream().map(neighbours::get).anyMatch(elsewhere);
  }

  private ZoneJob find(Head job) {
    return term.state().jobs().find(job.getJob());
  }

  public boolean isWrittenOff(String zone) {
    Site site = term.state().trust().site(zone);
    boolean writtenOff = site != null && site.getWrittenOff();
    for (SinkLink shard : sink.all()) {
      writtenOff |= shard.hasGivenUp(zone);
    }
    return writtenOff;
  }
}
