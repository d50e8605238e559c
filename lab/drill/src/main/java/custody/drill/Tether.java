package custody.drill;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Starts processes that die with this one, however it ends.
 *
 * <p>A small shell holds the list of their ids, and kills them when its input closes. The kernel
 * closes that input even after a SIGKILL, which no shutdown hook would survive.
 */
final class Tether implements AutoCloseable {
  private static final String REAPER =
      "trap '' HUP INT TERM; while read -r line; do ids=$line; done;"
          + " [ -z \"$ids\" ] || kill -KILL $ids";

  /**
   * Waits until the reaper knows its id. Ignores the terminal's signals, in case it is released.
   */
  private static final String PROLOGUE = "trap '' HUP INT; read -r go && exec \"$@\"";

  private final Process reaper;
  private final Set<Process> tied = new HashSet<>();
  private boolean closed;

  Tether() throws IOException {
    reaper =
        new ProcessBuilder("sh", "-c", REAPER)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
  }

  /** Starts a command whose output is appended to {@code log}. */
  synchronized Process start(List<String> command, Path log) throws IOException {
    if (closed) {
      throw new DrillException("The cluster is closed. Open it again to start a process.");
    }
    var line = new ArrayList<>(List.of("sh", "-c", PROLOGUE, "sh"));
    line.addAll(command);
    Process process =
        new ProcessBuilder(line)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    tied.add(process);
    tellReaper();
    // The id of a dead process can be given to a stranger.
    var _ = process.onExit().thenAccept(this::forget);
    try (OutputStream go = process.getOutputStream()) {
      go.write('\n');
    }
    return process;
  }

  /** Lets the processes started so far outlive this one. */
  synchronized void release() {
    tied.clear();
    tellReaper();
  }

  private synchronized void forget(Process process) {
    if (tied.remove(process) && !closed) {
      tellReaper();
    }
  }

  private void tellReaper() {
    String ids = tied.stream().map(process -> Long.toString(process.pid())).collect(joining(" "));
    try {
      reaper.getOutputStream().write((ids + "\n").getBytes(US_ASCII));
      reaper.getOutputStream().flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills every process that was not released, and waits for it. */
  @Override
  public void close() throws IOException {
    var doomed = new ArrayList<>(List.of(reaper));
    synchronized (this) {
      closed = true;
      doomed.addAll(tied);
      reaper.getOutputStream().close();
    }
    doomed.forEach(process -> process.onExit().join());
  }
}
