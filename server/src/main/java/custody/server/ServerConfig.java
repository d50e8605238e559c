package custody.server;

import custody.core.Setting;
import custody.transport.Route;
import java.nio.file.Path;
import java.util.Map;

/**
 * How to run one replica. Its certificate says which site it belongs to.
 *
 * @param directory holds its certificate, its signing keys and its data
 * @param settings overrides, by the names of {@link Setting}
 */
public record ServerConfig(
    Path directory, Path federationFile, Map<String, String> settings, Route route) {}
