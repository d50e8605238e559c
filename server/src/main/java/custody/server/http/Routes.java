package custody.server.http;

import com.google.common.base.CaseFormat;
import com.google.protobuf.Descriptors.FieldDescriptor;
import custody.api.ReplicaInfo;
import custody.api.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The path of each call is its gRPC path, so the .proto files define both. */
final class Routes {
  private static final Map<String, FieldDescriptor> CALLS = new HashMap<>();

  static {
    var services = ReplicaInfo.getDescriptor().getFile();
    for (String service : List.of("Zone", "Sink")) {
      for (var method : services.findServiceByName(service).getMethods()) {
        String field = CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, method.getName());
        CALLS.put(
            "/" + method.getService().getFullName() + "/" + method.getName(),
            Objects.requireNonNull(Request.getDescriptor().findFieldByName(field), field));
      }
    }
  }

  private Routes() {}

  /** The field of {@link Request} that carries the call at this path. */
  static @Nullable FieldDescriptor callAt(String path) {
    return CALLS.get(path);
  }
}
