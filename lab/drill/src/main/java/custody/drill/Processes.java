package custody.drill;

import custody.transport.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Starts a cluster's processes and finds them again, also those that an earlier run started. */
final class Processes implements AutoCloseable {
  private final ClusterLayout layout;
  private final ClusterPlan plan;
  private final boolean offsiteLog;
  private final Launcher launcher;
  private final Tether tether;
  private final Map<Node, Process> children = new ConcurrentHashMap<>();
  private final Set<Node> everStarted = ConcurrentHashMap.newKeySet();

  Processes(ClusterLayout layout, ClusterPlan plan, boolean offsiteLog, Launcher launcher)
      throws IOException {
    this.layout = layout;
    this.plan = plan;
    this.offsiteLog = offsiteLog;
    this.launcher = launcher;
    this.tether = new Tether();
  }

  void start(Node node, Route route) {
    try {
      Files.createDirectories(layout.logs());
      Process process = tether.start(command(node, route), layout.log(node));
      children.put(node, process);
      Files.writeString(layout.pidFile(node), Long.toString(process.pid()));
    } catch (IOException e) {
      throw new DrillException("Cannot start " + node + ": " + e.getMessage(), e);
    }
  }

  private List<String> command(Node node, Route route) throws IOException {
    var command = new ArrayList<String>();
    if (route.proxy() != null
        && !node.isOfSink()
        && plan.zones() > Runtime.getRuntime().availableProcessors()) {
      // So many busy processes would starve the proxies and the sink, which all of them wait for.
      command.addAll(List.of("nice", "-n", "19"));
    }
    command.addAll(launcher.java());
    command.addAll(markers(node));
    command.addAll(launcher.jvmFlags());
    command.addAll(JvmFlags.of(node, plan, /* isRestart= */ !everStarted.add(node)));
    command.add(Launcher.MAIN_CLASS);
    if (node.isReplica()) {
      command.add(node.isOfSink() ? "sink" : "node");
      settingsOf(node)
          .forEach((name, value) ->
              command.add("--set=" + name + "=" + value.replace(ClusterPlan.SITE, node.site())));
    } else {
      command.addAll(List.of("worker", "--stand-in"));
      plan.jobJars().forEach(jar -> command.add("--jobs=" + jar));
    }
    command.add("--dir=" + layout.home(node));
    command.add("--federation=" + layout.federationFile());
    InetSocketAddress proxy = route.proxy();
    if (proxy != null) {
      command.add("--proxy=" + proxy.getHostString() + ":" + proxy.getPort());
      if (route.proxyOwnSite()) {
        command.add("--proxy-own-site");
      }
      if (route.proxyUdp()) {
        command.add("--proxy-udp");
      }
    }
    return command;
  }

  private Map<String, String> settingsOf(Node replica) {
    var settings = new HashMap<>(plan.settings());
    if (offsiteLog && replica.isOfSink()) {
      settings.putIfAbsent(ClusterPlan.OFFSITE, layout.offsite().toString());
    } else if (replica.isOfSink() && launcher.hasOffsiteLog()) {
      settings.put(ClusterPlan.OFFSITE, "none");
    } else {
      settings.remove(ClusterPlan.OFFSITE);
    }
    return settings;
  }

  /**
   * Each tells the node's process from a stranger that has its old id. The second outlasts links
   * and renames of the directory. They must be the first arguments.
   */
  private List<String> markers(Node node) throws IOException {
    Object directory =
        Files.readAttributes(layout.site(node.site()), BasicFileAttributes.class).fileKey();
    return List.of(
        "-Dcustody.process=" + layout.pidFile(node), "-Dcustody.node=" + node.name() + directory);
  }

  /** The node's process, if it is alive. */
  Optional<ProcessHandle> find(Node node) {
    Process child = children.get(node);
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    try {
      List<String> markers = markers(node);
      return ProcessHandle.of(Long.parseLong(Files.readString(layout.pidFile(node))))
          .filter(process ->
              markers.stream().anyMatch(process.info().commandLine().orElse("")::contains));
    } catch (NoSuchFileException | NumberFormatException neverStarted) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The exit status of a process that was started here and that nobody here told to end. */
  Optional<Integer> unexpectedExit(Node node) {
    return Optional.ofNullable(children.get(node))
        .filter(child -> !child.isAlive())
        .map(Process::exitValue);
  }

  /** Sends each node SIGKILL or SIGTERM, and waits until all are gone. */
  void end(List<Node> nodes, boolean kill) {
    var ending = new ArrayList<ProcessHandle>();
    for (Node node : nodes) {
      Optional<ProcessHandle> process = find(node);
      children.remove(node);
      process.ifPresent(ending::add);
    }
    ending.forEach(kill ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    Await.until(
        Duration.ofSeconds(60),
        Duration.ofMillis(5),
        () ->
            ending.stream()
                .filter(Processes::holdsResources)
                .findAny()
                .map(process -> "process " + process.pid() + " has not ended. Kill it."));
  }

  /** A dead process still counts as alive until its parent, which may be slow, has noticed. */
  private static boolean holdsResources(ProcessHandle process) {
    return process.isAlive()
        && (process.parent().equals(Optional.of(ProcessHandle.current()))
            || process.info().command().isPresent()
            || Signals.hasLiveThread(process));
  }

  void detach() {
    tether.release();
  }

  @Override
  public void close() throws IOException {
    tether.close();
  }
}
