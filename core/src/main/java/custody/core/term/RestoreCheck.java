package custody.core.term;

import custody.api.LastSeen;
import custody.core.log.Command;
import custody.core.zone.Restoration;

/** Z2: compares what shards and peers have seen of the zone with what the zone has. */
public final class RestoreCheck {
  private static final int KEY_BYTES = 32;

  private final Term term;
  private final Restoration restoration;
  private boolean judging;
  private boolean logging;

  public RestoreCheck(Term term) {
    this.term = term;
    this.restoration = term.state().restoration();
  }

  /** Whether the zone may write and send records of that shard's jobs. */
  public boolean hasCompared(int shard) {
    return term.host().comparedShards().has(shard) || restoration.isRestored();
  }

  /** Takes a shard's answer to a probe. One that is not finalized shows no checkpoint. */
  public void onShownByShard(int shard, LastSeen seen) {
    if (onShown("the sink", seen)) {
      term.host().comparedShards().add(shard);
    }
  }

  public void onShownByPeer(String zone, LastSeen seen) {
    var _ = onShown(zone, seen);
  }

  /** Returns whether the zone has all of it. */
  private boolean onShown(String site, LastSeen seen) {
    if (restoration.isRestored() || restoration.lacking(seen) == null) {
      return !restoration.isRestored();
    }
    if (!judging) {
      judging = true;
      // A deposed leader lacks what its successor has signed, and passes no barrier.
      term.barriers().after(() -> judge(site, seen));
    }
    return false;
  }

  private void judge(String site, LastSeen seen) {
    judging = false;
    String lacking = restoration.lacking(seen);
    if (lacking != null) {
      restoration.onFound("it lacks %s, which %s has seen".formatted(lacking, site));
      term.host().note(restoration.objection() + ": " + restoration.finding());
      tick();
    }
  }

  /** Logs what the zone's format has a place for. */
  public void tick() {
    if (logging || !term.state().format().has(5)) {
      return;
    }
    if (restoration.isRestored() && !restoration.isLogged()) {
      log(Command.newBuilder().setNoteRestored(restoration.finding()));
    } else if (!restoration.tagsAdverts()) {
      log(Command.newBuilder().setStartAdvertTags(term.host().randomBytes(KEY_BYTES)));
    }
  }

  private void log(Command.Builder command) {
    logging = true;
    term.proposals().submit(command, _ -> logging = false);
  }
}
