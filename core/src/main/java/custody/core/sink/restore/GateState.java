package custody.core.sink.restore;

/**
 * Where one leader stands with the {@link ColdStartGate}. Every term begins at CHECKING.
 *
 * <pre>
 * CHECKING     -> AWAITING_LOG  the start was warm, or the witnesses show that nothing was lost
 * AWAITING_LOG -> OPEN          the shard has begun its off-site log, or needs none
 * AWAITING_LOG -> RECOVERING    the same, for a shard that was rebuilt from that log
 * RECOVERING   -> OPEN          the zones have brought what the log lacked
 * those three  -> JUDGING       a caller shows a mark that the shard seems to lack
 * JUDGING      -> back          the shard has that mark after all
 * any          -> HALTED        the log says that the shard has lost what it once confirmed
 * </pre>
 *
 * <p>One turn of the leader may take several of these steps.
 */
enum GateState {
  /** It waits for the replicas, and after a cold start for the database, the log and the zones. */
  CHECKING,
  /** It has lost nothing, but serves nothing until it has somewhere to ship to. */
  AWAITING_LOG,
  /** It takes only what its recovery waits for. */
  RECOVERING,
  /** It decides, confirms, lists and releases. */
  OPEN,
  /** It serves nothing until its log has judged the mark. */
  JUDGING,
  /** Only other data ends this: the original disks, or a recovery. */
  HALTED;

  /** Whether any number of steps lead from here to there. */
  boolean leadsTo(GateState later) {
    return switch (this) {
      case CHECKING -> true;
      case AWAITING_LOG, JUDGING -> later != CHECKING;
      case RECOVERING -> later != CHECKING && later != AWAITING_LOG;
      case OPEN -> later == OPEN || later == JUDGING || later == HALTED;
      case HALTED -> later == HALTED;
    };
  }
}
