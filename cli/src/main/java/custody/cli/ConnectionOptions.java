package custody.cli;

import custody.api.Caller;
import custody.cli.input.Times;
import custody.client.CustodyClient;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Route;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a command finds its cluster and proves who is asking. */
public final class ConnectionOptions {
  @Mixin Home home = new Home();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "A directory with tls.crt and tls.key. May be repeated, once for each site. Default: each"
              + " SITE/operator, or else SITE/auditor, in the home directory.")
  List<Path> credentials = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = Times.AsDuration.class,
      description = "How long to wait for each answer, like 500ms or 2m. Default: 30s.")
  @Nullable Duration timeout;

  public Home home() {
    return home;
  }

  public Duration timeout() {
    return Objects.requireNonNullElse(timeout, Duration.ofSeconds(30));
  }

  public CustodyClient open() {
    return open(timeout());
  }

  /** For a command whose usual timeout is its own. */
  public CustodyClient open(Duration usualTimeout) {
    return open(new Directory(FederationFile.read(home.federationFile())), usualTimeout);
  }

  /** Reaches and trusts the sites as this directory describes them, not as the file does. */
  public CustodyClient open(Directory directory, Duration usualTimeout) {

    return new CustodyClient(
        directory,
        credentials(directory),
        _ -> Route.DIRECT,
        Objects.requireNonNullElse(timeout, usualTimeout));
  }

  public List<Credentials> credentials(Directory directory) {
    List<Path> paths = credentials.isEmpty() ? credentialsAtHome(directory) : credentials;
    return paths.stream().map(Credentials::load).toList();
  }

  /** The sites for which the credentials are an operator's. Any shard's serve at every shard. */
  public List<String> operatedSites(Directory directory) {
    return credentials(directory).stream()
        .map(Credentials::caller)
        .filter(caller -> caller.role() == Caller.Role.OPERATOR)
        .flatMap(caller ->
            caller.isOfSink() ? directory.shards().sites().stream() : Stream.of(caller.site()))
        .distinct()
        .toList();
  }

  private List<Path> credentialsAtHome(Directory directory) {
    List<Path> found =
        Sites.names(directory).stream()
            .flatMap(site ->
                Stream.of(Caller.Role.OPERATOR, Caller.Role.AUDITOR)
                    .map(role -> home.site(site).resolve(role.toString()))
                    .filter(Files::isDirectory)
                    .limit(1))
            .toList();
    if (found.isEmpty()) {
      throw Failure.badInput(
          "%s has no SITE/operator or SITE/auditor directory. Name yours with --credentials DIR",
          home.directory());
    }
    return found;
  }
}
