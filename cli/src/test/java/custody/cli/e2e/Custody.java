package custody.cli.e2e;

import static java.util.concurrent.TimeUnit.MINUTES;

import custody.cli.RepeatedCommands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the real command, as built, in processes of its own.
 *
 * @param directory where it runs, and so where it looks for the home directory `.custody`
 */
public record Custody(Path launcher, Path directory) {
  /** The root of the checkout. */
  public static final Path ROOT =
      Path.of(System.getProperty("custody.root", "..")).toAbsolutePath();

  public static Custody in(Path directory) {
    return new Custody(ROOT.resolve("cli/src/main/sh/custody"), directory);
  }

  /** Runs a command to its end, whatever its exit code. See {@link RepeatedCommands} for where. */
  public Result run(Object... args) {
    String[] words = Stream.of(args).map(Object::toString).toArray(String[]::new);
    return isThisBuild()
        ? RepeatedCommands.run(directory, words).orElseGet(() -> launch(args))
        : launch(args);
  }

  private boolean isThisBuild() {
    return equals(in(directory));
  }

  private Result launch(Object... args) {
    try (Running running = start(args)) {
      return running.await();
    }
  }

  /** Runs a command that must exit with 0. */
  public Result ok(Object... args) {
    return run(args).exits(0);
  }

  /** Runs a bash script, in which `custody` is this command, until a line fails. */
  public Result script(String script) {
    try (Running running = startScript(script)) {
      return running.await();
    }
  }

  /** Starts such a script, which the test must close. */
  public Running startScript(String script) {
    return start(
        List.of("bash", "-euxc", "PATH=$0:$PATH\n" + script, String.valueOf(launcher.getParent())));
  }

  /** Starts a command, such as a server, that the test must close. */
  public Running start(Object... args) {
    var command = new ArrayList<>(List.of(launcher.toString()));
    for (Object arg : args) {
      command.add(arg.toString());
    }
    return start(command);
  }

  /** Starts a worker that has the stand-in job, or a replica, by default with no off-site log. */
  public Running serve(String command, Path processDirectory, Path federation, Object... options) {
    var args =
        new ArrayList<Object>(
            List.of(command, "--dir", processDirectory, "--federation", federation));
    if (command.equals("worker")) {
      args.add("--stand-in");
    } else if (command.equals("sink") && options.length == 0) {
      args.add("--set=offsite=none");
    }
    args.addAll(List.of(options));
    return start(args.toArray());
  }

  private Running start(List<String> command) {
    try {
      Path out = Files.createTempFile(directory, "stdout", ".txt");
      Path err = Files.createTempFile(directory, "stderr", ".txt");
      var builder = new ProcessBuilder(command).directory(directory.toFile());
      builder.environment().keySet().removeIf(name -> name.equals("CUSTODY_HOME"));
      if (isThisBuild()) {
        builder.environment().put("CUSTODY_LIB", ROOT.toRealPath() + "/cli/target/lib");
      } else {
        builder.environment().remove("CUSTODY_JAVA_OPTS");
      }
      Process process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      process.getOutputStream().close();
      return new Running(String.join(" ", command.subList(1, command.size())), process, out, err);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A command under way. Closing it kills it, if it has not ended. */
  public record Running(String command, Process process, Path outFile, Path errFile)
      implements AutoCloseable {
    public String out() {
      return read(outFile);
    }

    public String err() {
      return read(errFile);
    }

    public Result await() {
      try {
        if (!process.waitFor(10, MINUTES)) {
          throw new AssertionError("`custody " + command + "` did not end:\n" + out() + err());
        }
        return new Result(command, process.exitValue(), out(), err());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new AssertionError(e);
      }
    }

    /** Sends SIGTERM, and waits for the end. */
    public Result terminate() {
      process.destroy();
      return await();
    }

    @Override
    public void close() {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }

    private static String read(Path file) {
      try {
        return Files.readString(file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
