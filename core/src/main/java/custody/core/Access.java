package custody.core;

import custody.api.Caller;
import custody.api.Caller.Role;
import custody.api.Request;
import custody.api.Shards;
import custody.api.Site;
import java.util.Locale;

/** Who may make each call. */
public final class Access {
  private Access() {}

  /** Throws {@link Refused} unless the site serves this call, and serves it to this caller. */
  public static void check(String site, Caller caller, Request.CallCase call) {
    boolean sink = Shards.isSink(site);
    boolean fromZone = !caller.isOfSink();
    boolean own = belongsTo(caller, site);
    boolean reader = caller.role() == Role.OPERATOR || caller.role() == Role.AUDITOR;
    boolean sender = caller.role() == Role.SENDER;
    boolean zonesReplica = fromZone && caller.role() == Role.PEER;
    boolean zonesWorker = fromZone && caller.role() == Role.WORKER;
    boolean operator = own && caller.role() == Role.OPERATOR;
    boolean allowed =
        switch (call) {
          case CREATE_JOB,
              RETIRE_JOB,
              RETRY_JOB,
              PAUSE_JOB,
              UPGRADE_JOB,
              SET_CODE,
              SET_SENDER,
              MOVE,
              ABORT,
              SET_POLICY,
              START_DRAIN,
              UPDATE_DRAIN,
              REOPEN,
              CLOSE,
              SET_STANDBYS,
              RECOVER_ZONE,
              SET_ROSTER ->
              servedIf(!sink, site) && operator;
          case GET_JOB,
              LIST_JOBS,
              LIST_TRANSFERS,
              GET_POLICY,
              PREVIEW_DRAIN,
              GET_DRAIN,
              WATCH_DRAIN,
              GET_RECORDS,
              LIST_RECORDS,
              GET_CONSISTENCY,
              GET_TAKEOVER_OBSTACLES,
              PREVIEW_TAKEOVER,
              GET_ZONE ->
              servedIf(!sink, site) && reader;
          case JOB_HISTORY, SKIP_INSTRUCTION -> servedIf(!sink, site) && operator;
          // The zone then holds a sender to its grants.
          case QUERY_JOB, SEND_TO_JOB -> servedIf(!sink, site) && (operator || sender);
          // Descriptions hold nothing secret, and every caller must follow a site that moves.
          case GET_SITES -> true;
          case FINALIZE -> operator;
          case REPLAY_COPY ->
              servedIf(!sink, site) && (own || caller.isOfSink()) && caller.role() == Role.OPERATOR;
          case SET_SITE -> caller.role() == Role.OPERATOR;
          case UNDO_DRAIN -> servedIf(!sink, site) && caller.role() == Role.OPERATOR;
          case RESERVE, ADVANCE, ADD_INSTRUCTIONS, READ_JOB, DROP_INSTRUCTION ->
              servedIf(sink, site) && zonesReplica;
          case WRITE -> servedIf(sink, site) && zonesWorker;
          case GET_HEADS -> servedIf(sink, site) && (reader || zonesReplica || sender);
          case LIST_HEADS, GET_TAKEN_RECORDS -> servedIf(sink, site) && (reader || zonesReplica);
          case GET_SINK -> servedIf(sink, site) && reader;
          case REPORT_STEPS -> servedIf(sink, site) && (zonesReplica || zonesWorker);
          case LIST_PAYMENTS, LIST_IN_DOUBT -> servedIf(sink, site) && own && reader;
          case LIST_DELAYED, LIST_ANSWERS -> servedIf(sink, site) && own && reader;
          case SET_DELIVERY, DELIVER, DISMISS_ANSWERS, RESOLVE_IN_DOUBT ->
              servedIf(sink, site) && operator;
          case ACCEPT_CLOCKS, ARCHIVE_PAYMENTS, BACK_UP, WRITE_OFF, ORDER_TAKEOVER, EXCUSE_ZONES ->
              servedIf(sink, site) && operator;
          case CALL_NOT_SET -> servedIf(false, site);
        };
    require(allowed, site, caller, call);
  }

  /**
   * The rest of the rule for {@code SetSite}. A site's operators decide whom it deals with. Another
   * site's may only bring their own site's description, which its root key vouches for.
   */
  public static void checkSetSite(String site, Caller caller, Site described) {
    check(site, caller, Request.CallCase.SET_SITE);
    require(
        belongsTo(caller, site)
            || (belongsTo(caller, described.getName()) && !described.getWrittenOff()),
        site,
        caller,
        Request.CallCase.SET_SITE);
  }

  /** The rest of the rule for {@code UndoDrain}: a zone's operators may ask for its jobs back. */
  public static void checkUndoDrain(String site, Caller caller, String drainedZone) {
    require(
        belongsTo(caller, site) || belongsTo(caller, drainedZone),
        site,
        caller,
        Request.CallCase.UNDO_DRAIN);
  }

  /** The sink's shards are one party. */
  private static boolean belongsTo(Caller caller, String site) {
    return Shards.isSink(site) ? caller.isOfSink() : caller.site().equals(site);
  }

  private static void require(boolean allowed, String site, Caller caller, Request.CallCase call) {
    if (!allowed) {
      throw Refused.denied(
          "%s may not call %s on %s; use a certificate with the role for it"
              .formatted(caller, call.name().toLowerCase(Locale.ROOT), site));
    }
  }

  private static boolean servedIf(boolean served, String site) {
    if (!served) {
      throw Refused.invalid(site + " does not serve this call; check which site it is meant for");
    }
    return true;
  }
}
