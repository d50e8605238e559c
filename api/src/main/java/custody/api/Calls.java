package custody.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;

/**
 * Where each method of the Zone and Sink services goes in a {@link Request} and a {@link Reply}.
 */
public final class Calls {
  /** A leader's word for calls that it will take once their caller shows that it is still there. */
  public static final Refusal ASK_AGAIN =
      Refusal.newBuilder()
          .setCode(Refusal.Code.RESOURCE_EXHAUSTED)
          .setMessage(
              "this or an earlier call may be a late copy: add one to `stream`, and send them again")
          .setAskAgain(true)
          .build();

  private Calls() {}

  public static FieldDescriptor requestField(MethodDescriptor method) {
    return Request.getDescriptor().getOneofs().getFirst().getFields().stream()
        .filter(field -> field.getMessageType().equals(method.getInputType()))
        .findFirst()
        .orElseThrow();
  }

  public static FieldDescriptor replyField(FieldDescriptor requestField) {
    return Reply.getDescriptor().findFieldByNumber(requestField.getNumber());
  }

  /** What every copy of a call has in common. A later copy of a move has less patience left. */
  public static Request contentOf(Request request) {
    Request.Builder content = request.toBuilder().clearId().clearMark();
    if (request.hasMove()) {
      content.getMoveBuilder().clearPatienceMs();
    }
    return content.build();
  }

  /** Whether it is an operator's call that may change something. A new call must be listed. */
  public static boolean changes(Request request) {
    return switch (request.getCallCase()) {
      case CREATE_JOB,
          RETIRE_JOB,
          RETRY_JOB,
          PAUSE_JOB,
          UPGRADE_JOB,
          SET_CODE,
          SET_SENDER,
          SEND_TO_JOB,
          SKIP_INSTRUCTION,
          MOVE,
          ABORT,
          START_DRAIN,
          UNDO_DRAIN,
          UPDATE_DRAIN,
          REOPEN,
          CLOSE,
          SET_ROSTER,
          SET_STANDBYS,
          RECOVER_ZONE,
          ACCEPT_CLOCKS,
          SET_SITE,
          EXCUSE_ZONES,
          BACK_UP,
          SET_DELIVERY,
          RESOLVE_IN_DOUBT,
          DISMISS_ANSWERS,
          ORDER_TAKEOVER,
          ARCHIVE_PAYMENTS ->
          true;
      case SET_POLICY -> !request.getSetPolicy().getDryRun();
      case WRITE_OFF -> !request.getWriteOff().getDryRun();
      case FINALIZE -> !request.getFinalize().getDryRun();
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
          GET_ZONE,
          GET_TAKEOVER_OBSTACLES,
          PREVIEW_TAKEOVER,
          REPLAY_COPY,
          GET_SITES,
          RESERVE,
          ADVANCE,
          WRITE,
          GET_HEADS,
          LIST_HEADS,
          GET_TAKEN_RECORDS,
          LIST_PAYMENTS,
          GET_SINK,
          QUERY_JOB,
          ADD_INSTRUCTIONS,
          JOB_HISTORY,
          READ_JOB,
          DROP_INSTRUCTION,
          REPORT_STEPS,
          LIST_IN_DOUBT,
          DELIVER,
          LIST_DELAYED,
          LIST_ANSWERS,
          CALL_NOT_SET ->
          false;
    };
  }
}
