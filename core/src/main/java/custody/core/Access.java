package custody.core;

import custody.api.Caller;
import custody.api.Caller.Role;
import custody.api.Request;
import custody.api.Shards;
import java.util.Locale;

/** Who may make each call. */
public final class Access {
  private Access() {}

  /** Throws {@link Refused} unless the site serves this call, and serves it to this caller. */
  public static void check(String site, Caller caller, Request.CallCase call) {
    boolean sink = Shards.isSink(site);
    boolean fromZone = !caller.isOfSink();
    // The sink's shards are one party.
    boolean own = sink ? !fromZone : caller.site().equals(site);
    boolean reader = caller.role() == Role.OPERATOR || caller.role() == Role.AUDITOR;
    boolean operator = own && caller.role() == Role.OPERATOR;
    boolean allowed =
        switch (call) {
          case CREATE_JOB,
              RETIRE_JOB,
              MOVE,
              ABORT,
              SET_POLICY,
              START_DRAIN,
              UPDATE_DRAIN,
              REOPEN,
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
              GET_ZONE ->
              servedIf(!sink, site) && reader;
          case SET_SITE -> operator;
          case RESERVE, ADVANCE -> servedIf(sink, site) && fromZone && caller.role() == Role.PEER;
          case WRITE -> servedIf(sink, site) && fromZone && caller.role() == Role.WORKER;
          case GET_HEADS, LIST_HEADS, GET_SINK -> servedIf(sink, site) && reader;
          case LIST_PAYMENTS -> servedIf(sink, site) && own && reader;
          case CALL_NOT_SET -> servedIf(false, site);
        };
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
