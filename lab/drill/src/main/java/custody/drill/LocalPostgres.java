package custody.drill;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A throwaway PostgreSQL server on loopback, to be fed by a sink and to be killed. */
public final class LocalPostgres implements AutoCloseable {
  private static final Path DEBIAN_VERSIONS = Path.of("/usr/lib/postgresql");
  private static final boolean AS_ROOT = System.getProperty("user.name").equals("root");
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Ports ports = new Ports();
  private final String port = ports.freeAddress().replaceFirst(".*:", "");
  private final String password;
  private final Tether tether = new Tether();
  // Not the caller's directory, which the user postgres might not be allowed to enter.
  private final Path home = Files.createTempDirectory("custody-postgres");
  private final Path data = home.resolve("data");
  private final Path log = home.resolve("log");
  private @Nullable Process server;

  private LocalPostgres(String password) throws IOException {
    this.password = password;
    if (AS_ROOT) {
      Files.setOwner(
          home,
          home.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
    }
  }

  /** Makes a server and waits until it takes connections. */
  public static LocalPostgres create() {
    return make(
        UUID.randomUUID().toString(),
        postgres -> {
          postgres.initialize();
          postgres.start();
        });
  }

  /** Takes a base backup, as a server that is not yet started. A standby will follow this one. */
  public LocalPostgres backUp(boolean asStandby) {
    return make(
        password,
        copy -> {
          var arguments =
              new ArrayList<>(
                  List.of(
                      "--dbname=" + uri(),
                      "--pgdata=" + copy.data,
                      "--checkpoint=fast",
                      "--no-sync"));
          if (asStandby) {
            arguments.add("--write-recovery-conf");
          }
          if (!copy.succeeds("pg_basebackup", arguments.toArray(String[]::new))) {
            throw copy.failure("Cannot back up PostgreSQL");
          }
        });
  }

  private interface Setup {
    void run(LocalPostgres postgres) throws IOException;
  }

  private static LocalPostgres make(String password, Setup setup) {
    try {
      var postgres = new LocalPostgres(password);
      Runtime.getRuntime().addShutdownHook(new Thread(postgres::close));
      try {
        setup.run(postgres);
        return postgres;
      } catch (IOException | RuntimeException e) {
        postgres.close();
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String address() {
    return "127.0.0.1:" + port;
  }

  private String uri() {
    return "postgresql://custody:%s@%s/postgres".formatted(password, address());
  }

  /** The value for the sink's setting {@code ledger}. The database "postgres" exists at first. */
  public String url(String database) {
    return "jdbc:postgresql://127.0.0.1:%s/%s?user=custody&password=%s"
        .formatted(port, database, password);
  }

  public void createDatabase(String name) {
    if (!succeeds("createdb", "--maintenance-db=" + uri(), name)) {
      throw failure("Cannot make the database " + name);
    }
  }

  private void initialize() throws IOException {
    Path passwordFile = Files.writeString(home.resolve("password"), password);
    Files.setOwner(passwordFile, Files.getOwner(home));
    if (!succeeds(
        "initdb",
        "--pgdata=" + data,
        "--username=custody",
        "--pwfile=" + passwordFile,
        "--auth=scram-sha-256",
        "--encoding=UTF8",
        "--locale=C",
        "--no-sync")) {
      throw failure("Cannot make a PostgreSQL database");
    }
  }

  /** Starts the server, which first recovers if it was killed, and waits for it. */
  public void start() {
    Process started =
        launch(
            "postgres",
            "-D",
            data.toString(),
            "-p",
            port,
            "--listen_addresses=127.0.0.1",
            "--unix_socket_directories=",
            "--dynamic_shared_memory_type=mmap",
            "--shared_buffers=512MB",
            "--max_wal_size=2GB");
    server = started;
    Await.until(
        PATIENCE,
        POLL_INTERVAL,
        () -> {
          if (!started.isAlive()) {
            throw failure("PostgreSQL did not start");
          }
          return succeeds("pg_isready", "--quiet", "--host=127.0.0.1", "--port=" + port)
              ? Optional.empty()
              : Optional.of("PostgreSQL takes no connections. See " + log);
        });
  }

  /** Sends SIGKILL to every process of the server, and waits until they are gone. */
  public void kill() {
    if (server != null && server.isAlive()) {
      // Stopped first, so that it starts no process behind the list's back.
      Signals.pause(server.toHandle());
      List<ProcessHandle> children = server.descendants().toList();
      children.forEach(ProcessHandle::destroyForcibly);
      server.destroyForcibly().onExit().join();
      Await.until(
          PATIENCE,
          POLL_INTERVAL,
          () ->
              children.stream()
                  .filter(Signals::hasLiveThread)
                  .findAny()
                  .map(child -> "process " + child.pid() + " has not ended"));
    }
  }

  @Override
  public synchronized void close() {
    try (ports;
        tether) {
      if (server != null && server.isAlive()) {
        // Unlike SIGKILL, this lets it give back its shared memory.
        Signals.quit(server.toHandle());
        server.onExit().join();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Directories.delete(home);
    }
  }

  private boolean succeeds(String program, String... arguments) {
    return launch(program, arguments).onExit().join().exitValue() == 0;
  }

  private Process launch(String program, String... arguments) {
    var command = new ArrayList<>(List.of("env", "--chdir=" + home));
    if (AS_ROOT) {
      // PostgreSQL refuses to run as root.
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    try {
      command.add(find(program));
      command.addAll(List.of(arguments));
      return tether.start(command, log);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Debian keeps the server's programs off the PATH. */
  private static String find(String program) throws IOException {
    if (!Files.isDirectory(DEBIAN_VERSIONS)) {
      return program;
    }
    try (Stream<Path> versions = Files.list(DEBIAN_VERSIONS)) {
      return versions
          .filter(version -> Files.exists(version.resolve("bin/postgres")))
          .max(Comparator.naturalOrder())
          .map(version -> version.resolve("bin").resolve(program).toString())
          .orElse(program);
    }
  }

  private DrillException failure(String what) {
    try {
      return new DrillException(
          what + ". Is the package postgresql installed?\n" + Files.readString(log));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
