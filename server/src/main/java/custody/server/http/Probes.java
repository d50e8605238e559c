package custody.server.http;

import io.grpc.Status;
import java.util.function.BooleanSupplier;

/** A port for probes that have no certificate. It tells strangers nothing but yes or no. */
public record Probes(BooleanSupplier isHung, BooleanSupplier isReady)
    implements HttpListener.Handler {
  @Override
  public Response answer(HttpCall call) {
    return switch (call.path()) {
      case "/healthz" ->
          isHung.getAsBoolean()
              ? Response.of("text/plain", "hung\n").withStatus(503)
              : Response.of("text/plain", "ok\n");
      case "/readyz" ->
          isReady.getAsBoolean() && !isHung.getAsBoolean()
              ? Response.of("text/plain", "ok\n")
              : Response.of("text/plain", "not ready\n").withStatus(503);
      default -> Response.error(Status.Code.NOT_FOUND, "this port has only /healthz and /readyz");
    };
  }
}
