package custody.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.ReplicaInfo;
import custody.drill.ClusterLayout;
import custody.drill.Directories;
import custody.drill.Footprint;
import custody.drill.Node;
import custody.drill.Observer;
import custody.transport.Directory;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The replicas that {@link SinkBenchmark} loads. */
final class SinkProcesses implements AutoCloseable {
  private static final Duration AWAY = Duration.ofMinutes(2);
  private static final Pattern SOCKET =
      Pattern.compile("(\\S+ +\\S+) +users:\\S*pid=(\\d+),.*\\n.*bytes_received:(\\d+)");

  private final String launcher;
  private final ClusterLayout layout;
  private final List<String> options;
  private final Map<Node, Process> processes = new ConcurrentHashMap<>();

  SinkProcesses(String launcher, ClusterLayout layout, List<String> options) {
    this.launcher = launcher;
    this.layout = layout;
    this.options = options;
  }

  void start(Node replica) {
    var command =
        new ArrayList<>(
            List.of(
                launcher,
                "sink",
                "--dir=" + layout.home(replica),
                "--federation=" + layout.federationFile()));
    command.addAll(options);
    var log = ProcessBuilder.Redirect.appendTo(layout.home(replica).resolve("log").toFile());
    try {
      processes.put(
          replica,
          new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log).start());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills a follower, empties it or keeps it away, and times its return. */
  void recover(Directory directory, boolean empty) {
    try (var observer = new Observer(layout, directory)) {
      List<Node> followers =
          processes.keySet().stream().filter(node -> follows(observer, node)).toList();
      Node away = followers.getFirst();
      Node other = followers.getLast();
      processes.get(away).destroyForcibly().onExit().join();
      if (empty) {
        Directories.delete(layout.data(away));
      } else {
        Uninterruptibles.sleepUninterruptibly(AWAY);
      }
      long beganNanos = System.nanoTime();
      long peakMib = 0;
      var received = new LinkedHashMap<String, Long>();
      start(away);
      while (!follows(observer, away)) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
        peakMib = Math.max(peakMib, diskMib(away));
        noteBytesReceived(processes.get(away).pid(), received);
      }
      System.out.printf(
          "%s voted %.1f s after its start, having fetched %d MiB. It took at most %d MiB of disk, and the other follower has %d%n",
          empty ? "An empty replica" : "One that was away for two minutes",
          (System.nanoTime() - beganNanos) / 1e9,
          received.values().stream().mapToLong(bytes -> bytes).sum() >> 20,
          peakMib,
          diskMib(other));
    }
  }

  private static boolean follows(Observer observer, Node replica) {
    return observer
        .replica(replica)
        .filter(it -> it.getRole() == ReplicaInfo.Role.FOLLOWER)
        .isPresent();
  }

  /** By socket, so that one which has closed still counts. */
  private static void noteBytesReceived(long pid, Map<String, Long> received) {
    try (var out = new ProcessBuilder("ss", "-tinpH").start().getInputStream()) {
      SOCKET
          .matcher(new String(out.readAllBytes(), UTF_8))
          .results()
          .filter(socket -> Long.parseLong(socket.group(2)) == pid)
          .forEach(socket -> received.put(socket.group(1), Long.parseLong(socket.group(3))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long diskMib(Node replica) {
    var bytes = new HashMap<Object, Long>();
    noteFiles(layout.data(replica).toFile(), bytes);
    return bytes.values().stream().mapToLong(size -> size).sum() >> 20;
  }

  /** By inode, since a copy's files are linked and renamed meanwhile. */
  private static void noteFiles(File file, Map<Object, Long> bytes) {
    Stream.ofNullable(file.listFiles()).flatMap(Stream::of).forEach(it -> noteFiles(it, bytes));
    try {
      var attributes = Files.readAttributes(file.toPath(), BasicFileAttributes.class);
      bytes.put(attributes.fileKey(), attributes.size());
    } catch (IOException _) {
      // It has gone.
    }
  }

  List<Long> residentMib() {
    return processes.values().stream().map(it -> Footprint.rss(it.toHandle()) >> 20).toList();
  }

  long cpuUs() {
    return processes.values().stream().map(Process::toHandle).mapToLong(Footprint::cpuUs).sum();
  }

  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
  }
}
