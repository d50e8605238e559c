package custody.server;

import com.google.common.base.Ascii;
import com.google.protobuf.Message;
import custody.api.Caller;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.transport.Denials;
import custody.transport.ProtoJson;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs who made each administrative call, and who was denied any call. Creates, moves and
 * retirements are left out, since their signed records name who asked.
 */
public final class AdminLog {
  private static final Logger LOG = LoggerFactory.getLogger(AdminLog.class);

  /** Room for a policy's three rules. */
  private static final int ARGUMENT_CHARS = 16_000;

  private AdminLog() {}

  /** Logs the call now, since it may take effect with no reply. Returns where to send the reply. */
  static Consumer<Reply> watch(Caller caller, Request request, Consumer<Reply> reply) {
    String arguments = argumentsOf(request);
    if (arguments != null) {
      called(caller, nameOf(request) + " " + Ascii.truncate(arguments, ARGUMENT_CHARS, "..."));
    }
    return result -> {
      Refusal refusal = result.getRefusal();
      if (refusal.getCode() == Refusal.Code.PERMISSION_DENIED) {
        Denials.log(caller + " may not call " + nameOf(request));
      } else if (arguments != null) {
        LOG.info(
            "The {} of {} {}",
            nameOf(request),
            caller,
            result.hasRefusal() ? "is refused: " + refusal.getMessage() : "is done");
      }
      reply.accept(result);
    };
  }

  static void called(Caller caller, String call) {
    LOG.info("{} calls {}", caller, call);
  }

  private static String nameOf(Request request) {
    return Ascii.toLowerCase(request.getCallCase().name());
  }

  /** Null unless the call is administrative, as a new kind is until it is listed here. */
  static @Nullable String argumentsOf(Request request) {
    return switch (request.getCallCase()) {
      case CREATE_JOB, MOVE, RETIRE_JOB, RESERVE, ADVANCE, WRITE, ADD_INSTRUCTIONS, CALL_NOT_SET ->
          null;
      case GET_JOB,
          GET_POLICY,
          GET_DRAIN,
          GET_RECORDS,
          GET_CONSISTENCY,
          GET_ZONE,
          GET_HEADS,
          GET_SINK,
          GET_SITES,
          LIST_JOBS,
          LIST_TRANSFERS,
          LIST_RECORDS,
          LIST_HEADS,
          LIST_PAYMENTS,
          LIST_IN_DOUBT,
          LIST_DELAYED,
          LIST_ANSWERS,
          DELIVER,
          READ_JOB,
          PREVIEW_DRAIN,
          PREVIEW_TAKEOVER,
          WATCH_DRAIN ->
          null;
      case SET_POLICY -> request.getSetPolicy().getDryRun() ? null : json(request.getSetPolicy());
      // Instructions and questions are as secret as states, and no log is erased with a job.
      case SEND_TO_JOB -> "for " + request.getSendToJob().getJob();
      case QUERY_JOB -> "for " + request.getQueryJob().getJob();
      case REPLAY_COPY -> "for " + request.getReplayCopy().getJob();
      case SET_SITE -> json(withoutPem(request.getSetSite().getSite()));
      default -> {
        var call = Request.getDescriptor().findFieldByNumber(request.getCallCase().getNumber());
        yield json((Message) request.getField(call));
      }
    };
  }

  private static Site withoutPem(Site site) {
    return site.toBuilder().clearTlsAuthority().build();
  }

  /** Bounded, since it runs on the loop. */
  private static String json(Message arguments) {
    return arguments.getSerializedSize() > 4 * ARGUMENT_CHARS
        ? "with " + arguments.getSerializedSize() + " bytes of arguments"
        : ProtoJson.print(arguments);
  }
}
