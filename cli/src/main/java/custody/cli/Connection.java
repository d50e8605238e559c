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
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a command finds its cluster and proves who is asking. */
public final class Connection {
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
  Duration timeout = Duration.ofSeconds(30);

  public Home home() {
    return home;
  }

  public Duration timeout() {
    return timeout;
  }

  public CustodyClient open() {
    var directory = new Directory(FederationFile.read(home.federationFile()));
    List<Path> paths = credentials.isEmpty() ? credentialsAtHome(directory) : credentials;
    return new CustodyClient(
        directory, paths.stream().map(Credentials::load).toList(), _ -> Route.DIRECT, timeout);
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
