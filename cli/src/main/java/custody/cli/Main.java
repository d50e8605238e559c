package custody.cli;

import custody.cli.console.ConsoleCommand;
import custody.cli.delivery.DeliverCommand;
import custody.cli.delivery.DeliveryCommand;
import custody.cli.drill.DrillCommand;
import custody.cli.drill.ScenarioCommand;
import custody.cli.evidence.AuditCommand;
import custody.cli.evidence.LineageCommand;
import custody.cli.evidence.PaymentsCommand;
import custody.cli.evidence.VerifyCommand;
import custody.cli.job.CodeCommand;
import custody.cli.job.JobCommand;
import custody.cli.job.MoveCommand;
import custody.cli.job.SenderCommand;
import custody.cli.ledger.LedgerCommand;
import custody.cli.local.DemoCommand;
import custody.cli.local.DownCommand;
import custody.cli.local.UpCommand;
import custody.cli.output.StandardOutput;
import custody.cli.process.ReplicaProcess;
import custody.cli.process.WorkerCommand;
import custody.cli.site.ClocksCommand;
import custody.cli.site.FederationCommand;
import custody.cli.site.FinalizeCommand;
import custody.cli.site.InitCommand;
import custody.cli.site.KeysCommand;
import custody.cli.site.ReplicaCommand;
import custody.cli.site.StandbyCommand;
import custody.cli.site.TakeoverCommand;
import custody.cli.zone.AbortCommand;
import custody.cli.zone.DrainCommand;
import custody.cli.zone.PolicyCommand;
import custody.cli.zone.StatusCommand;
import custody.cli.zone.TransfersCommand;
import custody.cli.zone.ZoneCommand;
import custody.transport.Changes;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of every Custody process. */
@Command(
    name = "custody",
    description = "Moves long-running jobs between trust zones, never running one in two places.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nNew here? Try `custody demo`.")
public final class Main {
  /** In the order of the help. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          // Running
          DemoCommand.class,
          UpCommand.class,
          DownCommand.class,
          InitCommand.class,
          ReplicaProcess.OfZone.class,
          ReplicaProcess.OfSink.class,
          WorkerCommand.class,
          DeliverCommand.class,
          // Operating
          StatusCommand.class,
          JobCommand.class,
          CodeCommand.class,
          SenderCommand.class,
          MoveCommand.class,
          DrainCommand.class,
          ZoneCommand.class,
          PolicyCommand.class,
          StandbyCommand.class,
          TakeoverCommand.class,
          TransfersCommand.class,
          AbortCommand.class,
          FederationCommand.class,
          ReplicaCommand.class,
          KeysCommand.class,
          FinalizeCommand.class,
          LedgerCommand.class,
          DeliveryCommand.class,
          ClocksCommand.class,
          ConsoleCommand.class,
          // Evidence
          LineageCommand.class,
          VerifyCommand.class,
          AuditCommand.class,
          PaymentsCommand.class,
          // Testing
          DrillCommand.class,
          ScenarioCommand.class,
          SimulateCommand.class,
          // Other
          CompletionCommand.class);

  private static final Set<String> WITH_OWN_CLUSTER = Set.of("demo", "up", "drill");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  public static void main(String[] args) {
    // Netty would take a stack trace for some of its buffers, which costs a twentieth of a packet.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    if (args.length == 0 || !args[0].equals("worker")) {
      // Numbers are read back by programs. A worker's locale is left to its jobs.
      Locale.setDefault(Locale.ROOT);
    }
    var preload = new Preload(args);
    var changes = new Changes();
    CommandLine line = parserOf(changes, args);
    preload.await();
    var isRunning = new AtomicBoolean(args.length > 0 && !WITH_OWN_CLUSTER.contains(args[0]));
    Runnable warn =
        () -> {
          if (isRunning.get()) {
            Errors.reportInterruption(changes);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(warn, "warning"));
    int exitCode = args.length == 0 ? line.execute("--help") : line.execute(args);
    isRunning.set(false);
    StandardOutput.exitIfBroken();
    preload.beforeExit();
    System.exit(exitCode);
  }

  /** Runs one command, and returns its exit code. */
  static int run(String... args) {
    return parserOf(new Changes(), args).execute(args);
  }

  /** Picocli reflects on each command that it is given, which takes longer than running one. */
  static CommandLine parserOf(Changes changes, String... args) {
    if (List.of(args).equals(List.of("--version"))) {
      return with(changes, List.of());
    }
    return with(
        changes,
        COMMANDS.stream()
            .filter(command -> args.length > 0 && nameOf(command).equals(args[0]))
            .findFirst()
            .map(List::<Class<?>>of)
            .orElse(COMMANDS));
  }

  static CommandLine withEveryCommand() {
    return with(new Changes(), COMMANDS);
  }

  private static CommandLine with(Changes changes, List<Class<?>> commands) {
    var line = new CommandLine(new Main());
    line.getCommandSpec().version("custody " + Main.class.getPackage().getImplementationVersion());
    commands.forEach(line::addSubcommand);
    return line.setExpandAtFiles(false)
        .setAllowSubcommandsAsOptionParameters(true)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(parsed -> execute(parsed, changes))
        .setParameterExceptionHandler(Errors::reportUsage)
        .setExecutionExceptionHandler((error, _, _) -> Errors.report(error, changes));
  }

  /** Only the last command runs, so `drain --dry-run cancel` would drop its --dry-run. */
  private static int execute(ParseResult parsed, Changes changes) {
    requireDecoded(parsed);
    for (ParseResult outer = parsed; outer.hasSubcommand(); outer = outer.subcommand()) {
      boolean asksForHelp = outer.isUsageHelpRequested() || outer.isVersionHelpRequested();
      if (!outer.matchedArgs().isEmpty() && !asksForHelp) {
        CommandSpec inner = outer.subcommand().commandSpec();
        throw new ParameterException(
            inner.commandLine(),
            "put every option and argument after `" + inner.qualifiedName() + "`");
      }
    }
    Supplier<Integer> run = () -> new CommandLine.RunLast().execute(parsed);
    return isServer(parsed) ? run.get() : changes.during(run);
  }

  /** Its exit code 2 tells a service manager not to restart it, whatever it has written. */
  private static boolean isServer(ParseResult parsed) {
    Object command = parsed.asCommandLineList().getLast().getCommand();
    return command instanceof ReplicaProcess || command instanceof WorkerCommand;
  }

  /** A garbled rule or label would be taken, and would match nothing. */
  private static void requireDecoded(ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.contains("\ufffd")) {
        throw new ParameterException(
            parsed.commandSpec().commandLine(),
            "\"%s\" is not %s text. Set LC_ALL to the terminal's locale"
                .formatted(argument, System.getProperty("native.encoding")));
      }
    }
  }

  private static String nameOf(Class<?> command) {
    return command.getAnnotation(Command.class).name();
  }
}
