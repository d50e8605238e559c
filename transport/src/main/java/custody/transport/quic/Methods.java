package custody.transport.quic;

import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The two-way streams that a process serves, on any connection. Thread-safe. */
public final class Methods {
  private final Map<String, ServerMethodDefinition<?, ?>> byName = new ConcurrentHashMap<>();

  public void add(List<ServerServiceDefinition> services) {
    services.stream()
        .flatMap(service -> service.getMethods().stream())
        .filter(
            it -> it.getMethodDescriptor().getType() == MethodDescriptor.MethodType.BIDI_STREAMING)
        .forEach(it -> byName.put(it.getMethodDescriptor().getFullMethodName(), it));
  }

  public @Nullable ServerMethodDefinition<?, ?> named(String name) {
    return byName.get(name);
  }
}
