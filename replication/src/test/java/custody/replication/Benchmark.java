package custody.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import custody.replication.disk.Durable;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Measures this module alone: groups of three {@link BenchmarkReplica} processes on loopback, with
 * fsync and without TLS. Arguments: the number of groups, then loads as {@code
 * ENTRIES_PER_SECOND:BYTES:SECONDS}. A negative rate keeps that many entries in flight instead.
 */
final class Benchmark {
  private record Child(Process process, BufferedReader out) {
    void send(String line) throws IOException {
      process.getOutputStream().write(ByteString.copyFromUtf8(line + "\n").toByteArray());
      process.getOutputStream().flush();
    }

    Duration cpu() {
      return process.info().totalCpuDuration().orElseThrow();
    }

    long status(String field) throws IOException {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return Long.parseLong(status.replaceAll("(?s).*" + field + ":\\s*(\\d+).*", "$1"));
    }
  }

  private Benchmark() {}

  public static void main(String[] args) throws Exception {
    Path root = Files.createTempDirectory("custody-replication");
    var children = new ArrayList<Child>();
    try {
      for (int group = 0; group < Integer.parseInt(args[0]); group++) {
        List<String> ports = freePorts();
        for (int number = 1; number <= ports.size(); number++) {
          children.add(launch(root.resolve(group + "-" + number), number, ports));
        }
      }
      for (String load : List.of(args).subList(1, args.length)) {
        measure(children, load);
      }
    } finally {
      for (Child child : children) {
        child.process.destroyForcibly().waitFor();
      }
      Durable.delete(root);
    }
  }

  private static void measure(List<Child> children, String load) throws IOException {
    long began = System.nanoTime();
    long cpuBefore = cpuNanos(children);
    for (Child child : children) {
      child.send(load.replace(':', ' '));
    }
    var reports = new ArrayList<String>();
    long rssKib = 0;
    long threads = 0;
    for (Child child : children) {
      reports.add(child.out.readLine());
      rssKib += child.status("VmRSS");
      threads += child.status("Threads");
    }
    double cores = (double) (cpuNanos(children) - cpuBefore) / (System.nanoTime() - began);
    System.out.printf(
        "%s: %.3f cores in all; %d MiB and %d threads a process%n",
        load, cores, rssKib / children.size() / 1024, threads / children.size());
    System.out.println(
        reports.stream()
            .filter(line -> !line.isEmpty())
            .limit(3)
            .collect(Collectors.joining("\n")));
  }

  private static long cpuNanos(List<Child> children) {
    return children.stream().mapToLong(child -> child.cpu().toNanos()).sum();
  }

  private static Child launch(Path directory, int number, List<String> ports) throws IOException {
    Files.createFile(Files.createDirectories(directory).resolve("founding"));
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xms48m",
                "-Xmx384m",
                "-XX:ActiveProcessorCount=2",
                "-XX:FreqInlineSize=35",
                "-XX:MaxInlineLevel=4",
                "-XX:InlineSmallCode=400",
                "-XX:+PerfDisableSharedMem",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                System.getProperty("java.class.path"),
                BenchmarkReplica.class.getName(),
                directory.toString(),
                Integer.toString(number)));
    command.addAll(ports);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    return new Child(process, process.inputReader(UTF_8));
  }

  private static List<String> freePorts() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var a = new ServerSocket(0, 1, loopback);
        var b = new ServerSocket(0, 1, loopback);
        var c = new ServerSocket(0, 1, loopback)) {
      return List.of(a, b, c).stream().map(socket -> "" + socket.getLocalPort()).toList();
    }
  }
}
