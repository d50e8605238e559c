package custody.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import custody.cli.e2e.Result;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Runs a command in the test's own JVM, if that JVM has already launched it with the same options.
 * A launch costs a second of CPU, and tests repeat commands to set up and to poll.
 */
public final class RepeatedCommands {
  /** These only call sites, and leave nothing behind in their process. */
  private static final Set<String> CALLERS =
      Set.of("abort audit drain job lineage move payments policy status transfers zone".split(" "));

  /** Guards the set below, and the JVM's one standard output. */
  private static final ReentrantLock LOCK = new ReentrantLock();

  /** Each command that has been launched, as its name and those of its options. */
  private static final Set<List<String>> LAUNCHED = new HashSet<>();

  private RepeatedCommands() {}

  /** Runs the command as if in the directory. If the result is empty, the caller must launch it. */
  public static Optional<Result> run(Path directory, String... args) {
    boolean isCaller = args.length > 0 && CALLERS.contains(args[0]);
    // The command that holds the lock may be waiting for this one.
    if (!isCaller || System.getenv("CUSTODY_HOME") != null || !LOCK.tryLock()) {
      return Optional.empty();
    }
    try {
      CommandLine parser = Main.withEveryCommand();
      // The default home is a relative path, and a JVM cannot change its directory.
      parser.registerConverter(Path.class, directory::resolve);
      return isRepeat(parser, args) ? Optional.of(capture(parser, args)) : Optional.empty();
    } finally {
      LOCK.unlock();
    }
  }

  private static boolean isRepeat(CommandLine parser, String[] args) {
    ParseResult parsed;
    try {
      parsed = parser.parseArgs(args).asCommandLineList().getLast().getParseResult();
    } catch (ParameterException _) {
      return false;
    }
    Stream<String> options = parsed.matchedOptions().stream().map(OptionSpec::longestName).sorted();
    return parsed.matchedArgs().stream().noneMatch(RepeatedCommands::isRelativePath)
        && !LAUNCHED.add(
            Stream.concat(Stream.of(parsed.commandSpec().qualifiedName()), options).toList());
  }

  /** A message would name such a path as the converter has made it, and not as it was given. */
  private static boolean isRelativePath(ArgSpec arg) {
    return List.of(arg.auxiliaryTypes()).contains(Path.class)
        && !arg.originalStringValues().stream().allMatch(path -> path.startsWith("/"));
  }

  static Result capture(CommandLine parser, String[] args) {
    PrintStream realOut = System.out;
    PrintStream realErr = System.err;
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    System.setOut(new PrintStream(out, true, UTF_8));
    System.setErr(new PrintStream(err, true, UTF_8));
    try {
      int exitCode = parser.execute(args);
      return new Result(String.join(" ", args), exitCode, out.toString(UTF_8), err.toString(UTF_8));
    } finally {
      System.setOut(realOut);
      System.setErr(realErr);
    }
  }
}
