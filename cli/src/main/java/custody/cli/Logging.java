package custody.cli;

import com.google.common.base.Throwables;
import com.google.gson.JsonObject;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.logging.ConsoleHandler;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.jspecify.annotations.Nullable;

/** Sends the logs of SLF4J and of gRPC, through the JDK's own logger, to standard error. */
public final class Logging {
  private static final Map<String, Level> LEVELS =
      Map.of("error", Level.SEVERE, "warn", Level.WARNING, "info", Level.INFO, "debug", Level.FINE);

  /**
   * MicroRaft narrates every retry. Held here, since the JDK forgets a logger that nobody holds.
   */
  private static @Nullable Logger raft;

  private static @Nullable Logger verbose;

  private Logging() {}

  /** The usual manager drops its handlers when shutdown begins, and a server's last words too. */
  public static final class LastingManager extends LogManager {
    @Override
    public void reset() {}
  }

  /** Call before anything makes a logger or a formatter, which would settle on the usual one. */
  static void chooseManager() {
    System.setProperty("java.util.logging.manager", LastingManager.class.getName());
  }

  /** For commands that a person waits for: only errors, as plain lines. */
  static void forPeople() {
    install(
        Level.SEVERE,
        Logging::console,
        entry -> levelOf(entry) + ": " + Text.printable(messageOf(entry)) + "\n" + traceOf(entry));
  }

  /** For servers: one JSON object a line. */
  public static void asJsonLines(String process) {
    Runtime.getRuntime().addShutdownHook(new Thread(Logging::flush, "last lines"));
    install(
        Level.INFO,
        formatter -> new QueuedLog(System.err, formatter),
        entry -> {
          var json = new JsonObject();
          json.addProperty("time", entry.getInstant().toString());
          json.addProperty("level", levelOf(entry));
          json.addProperty("process", process);
          json.addProperty("logger", entry.getLoggerName());
          json.addProperty("message", messageOf(entry));
          if (entry.getThrown() != null) {
            json.addProperty("error", traceOf(entry));
          }
          return json + "\n";
        });
  }

  /** Call before the process ends, since a server's lines are written a little later. */
  public static void flush() {
    Arrays.stream(Logger.getLogger("").getHandlers()).forEach(Handler::flush);
  }

  /** Lets one class log at debug level, whatever the others do. */
  public static void debug(Class<?> source) {
    verbose = Logger.getLogger(source.getName());
    verbose.setLevel(Level.FINE);
  }

  private static void install(
      Level usual, Function<Formatter, Handler> newHandler, Function<LogRecord, String> format) {
    Logger root = Logger.getLogger("");
    Arrays.stream(root.getHandlers()).forEach(root::removeHandler);
    root.setLevel(LEVELS.getOrDefault(System.getenv().getOrDefault("CUSTODY_LOG", ""), usual));
    raft = Logger.getLogger("io.microraft");
    raft.setLevel(root.getLevel().equals(Level.FINE) ? Level.INFO : Level.SEVERE);
    var formatter =
        new Formatter() {
          @Override
          public String format(LogRecord entry) {
            return format.apply(entry);
          }
        };
    root.addHandler(newHandler.apply(formatter));
  }

  private static Handler console(Formatter formatter) {
    var handler = new ConsoleHandler();
    handler.setLevel(Level.ALL);
    handler.setFormatter(formatter);
    return handler;
  }

  private static String messageOf(LogRecord entry) {
    return String.valueOf(new SimpleFormatter().formatMessage(entry));
  }

  private static String levelOf(LogRecord entry) {
    int level = entry.getLevel().intValue();
    if (level >= Level.WARNING.intValue()) {
      return level >= Level.SEVERE.intValue() ? "error" : "warn";
    }
    return level >= Level.INFO.intValue() ? "info" : "debug";
  }

  private static String traceOf(LogRecord entry) {
    return entry.getThrown() == null ? "" : Throwables.getStackTraceAsString(entry.getThrown());
  }
}
