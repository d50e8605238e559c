package custody.server.http;

import com.google.protobuf.ByteString;
import custody.transport.Origin;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.URI;
import java.util.Objects;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** An HTTP request, whole. It has no session unless it came over TLS. */
public record HttpCall(
    String method,
    URI uri,
    HttpHeaders headers,
    ByteString body,
    @Nullable SSLSession session,
    Origin origin) {
  public String path() {
    return Objects.requireNonNullElse(uri.getPath(), "");
  }

  /** Empty if there is none. */
  public String header(String name) {
    return headers.get(name, "");
  }
}
