package custody.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.protobuf.Message;
import custody.transport.ProtoJson;
import io.grpc.Status;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** An HTTP answer, whole. */
public record Response(int status, String body, Map<String, String> headers) {
  private static final String JSON = "application/json";

  public static Response of(String type, String body) {
    return new Response(200, body, Map.of("Content-Type", type));
  }

  public static Response json(String body) {
    return of(JSON, body);
  }

  public static Response json(Message message) {
    return json(ProtoJson.print(message));
  }

  public static Response error(Status.Code code, String message) {
    var error = new JsonObject();
    error.addProperty("code", code.name().toLowerCase(Locale.ROOT));
    error.addProperty("message", message);
    return json(error.toString()).withStatus(httpStatus(code));
  }

  public Response withStatus(int other) {
    return new Response(other, body, headers);
  }

  public Response with(String header, String value) {
    var more = new HashMap<>(headers);
    more.put(header, value);
    return new Response(status, body, more);
  }

  FullHttpResponse encode() {
    byte[] bytes = body.getBytes(UTF_8);
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(bytes));
    headers.forEach(response.headers()::set);
    response
        .headers()
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff")
        .setInt("Content-Length", bytes.length);
    return response;
  }

  private static int httpStatus(Status.Code code) {
    return switch (code) {
      case INVALID_ARGUMENT, FAILED_PRECONDITION, OUT_OF_RANGE -> 400;
      case UNAUTHENTICATED -> 401;
      case PERMISSION_DENIED -> 403;
      case NOT_FOUND, UNIMPLEMENTED -> 404;
      case RESOURCE_EXHAUSTED -> 429;
      case UNAVAILABLE -> 503;
      case DEADLINE_EXCEEDED -> 504;
      default -> 500;
    };
  }
}
