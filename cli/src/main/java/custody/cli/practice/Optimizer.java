package custody.cli.practice;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The threads of the JVM's optimizing compiler. It finds none if the JVM has only its quick
 * compiler, or if this is not Linux. The launcher's flags have them all made at the start.
 */
public final class Optimizer {
  /**
   * This leaves them a fifth of another thread's share of a busy core. With much less, a collection
   * could wait for long for a compiler that lost its core inside the JVM.
   */
  private static final int NICER_BY = 7;

  private static final int NICEST = 19;
  private static final int PRIO_PROCESS = 0;

  /** It has a fifth of the share of the nicest ordinary thread. */
  private static final int SCHED_IDLE = 5;

  private static final Duration POLL = Duration.ofMillis(50);

  private final List<Path> threads;

  private Optimizer(List<Path> threads) {
    this.threads = threads;
  }

  static Optimizer find() {
    try (Stream<Path> all = Files.list(Path.of("/proc/self/task"))) {
      return new Optimizer(all.filter(it -> Stat.of(it).name.startsWith("C2 Compiler")).toList());
    } catch (IOException _) {
      return new Optimizer(List.of());
    }
  }

  /** Has optimizing give way to serving whenever cores are short. Returns at once. */
  public static void putLast() {
    Thread.ofPlatform().name("priority").daemon().start(() -> find().lowerPriority());
  }

  /** Whether this JVM will never optimize its code. */
  public static boolean isAbsent() {
    return !find().exists();
  }

  boolean exists() {
    return !threads.isEmpty();
  }

  /** Waits until it has compiled all that it was asked to. */
  void awaitIdle() {
    while (threads.stream().anyMatch(thread -> Stat.of(thread).isRunnable)) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  /** The JVM's own flag for this needs root, and would slow the quick compiler too. */
  void lowerPriority() {
    for (Path thread : threads) {
      int id = Integer.parseInt(thread.getFileName().toString());
      int nice = Stat.of(thread).nice + NICER_BY;
      try (var arena = Arena.ofConfined()) {
        Object result =
            nice <= NICEST
                ? libc("setpriority", JAVA_INT).invoke(PRIO_PROCESS, id, nice)
                : libc("sched_setscheduler", ADDRESS)
                    .invoke(id, SCHED_IDLE, arena.allocate(JAVA_INT));
        if (!result.equals(0)) {
          throw new IOException("the kernel refused");
        }
      } catch (Throwable e) {
        LoggerFactory.getLogger(Optimizer.class)
            .warn("Cannot lower the compiler's priority, so it may delay moves: {}", e.toString());
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle libc(String name, MemoryLayout thirdArgument) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, thirdArgument));
  }

  /** See proc_pid_stat(5). */
  private record Stat(String name, boolean isRunnable, int nice) {
    static Stat of(Path thread) {
      String line;
      try {
        line = Files.readString(thread.resolve("stat"));
      } catch (IOException hasEnded) {
        return new Stat("", false, 0);
      }
      int nameEnd = line.lastIndexOf(')');
      List<String> rest = Splitter.on(' ').splitToList(line.substring(nameEnd + 2));
      return new Stat(
          line.substring(line.indexOf('(') + 1, nameEnd),
          rest.getFirst().equals("R"),
          Integer.parseInt(rest.get(16)));
    }
  }
}
