package custody.drill;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** The signals that the JDK cannot send. */
public final class Signals {
  private Signals() {}

  /** Returns once every thread has stopped, on systems that tell. */
  public static void pause(ProcessHandle process) {
    send("STOP", process);
    Await.until(
        Duration.ofSeconds(60),
        Duration.ofMillis(2),
        () ->
            hasLiveThread(process)
                ? Optional.of("process " + process.pid() + " has not paused. Check its disk.")
                : Optional.empty());
  }

  public static void resume(ProcessHandle process) {
    send("CONT", process);
  }

  static void quit(ProcessHandle process) {
    send("QUIT", process);
  }

  private static void send(String signal, ProcessHandle process) {
    try {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
          .redirectError(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean hasLiveThread(ProcessHandle process) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
      return threads.anyMatch(Signals::isLive);
    } catch (IOException goneOrNotLinux) {
      return false;
    }
  }

  /** Running, sleeping or waiting for the disk: see proc_pid_stat(5). */
  private static boolean isLive(Path thread) {
    try {
      String stat = Files.readString(thread.resolve("stat"));
      return "RSD".indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) >= 0;
    } catch (IOException gone) {
      return false;
    }
  }
}
