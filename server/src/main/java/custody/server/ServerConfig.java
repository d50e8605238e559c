package custody.server;

import com.google.common.net.HostAndPort;
import custody.api.Member;
import custody.core.Setting;
import custody.transport.Addresses;
import custody.transport.Route;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to run one replica. Its certificate says which site it belongs to.
 *
 * @param directory holds its certificate and its signing keys, and may be read-only
 * @param bind the host to listen on, if not the one of its address
 * @param settings overrides, by the names of {@link Setting}
 */
public record ServerConfig(
    Path directory,
    Path data,
    @Nullable String bind,
    Path federationFile,
    Map<String, String> settings,
    Route route) {

  /** With its data beside its keys. */
  public ServerConfig(
      Path directory, Path federationFile, Map<String, String> settings, Route route) {
    this(directory, dataBeside(directory), null, federationFile, settings, route);
  }

  public static Path dataBeside(Path keys) {
    return keys.resolve("data");
  }

  String listeningAddress(Member self) {
    HostAndPort address = Addresses.parse(self.getAddress());
    return bind == null
        ? self.getAddress()
        : HostAndPort.fromParts(bind, address.getPort()).toString();
  }
}
