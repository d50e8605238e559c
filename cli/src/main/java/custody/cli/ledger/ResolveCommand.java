package custody.cli.ledger;

import com.google.common.primitives.Longs;
import custody.api.StepOfJob;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.delivery.Decisions;
import custody.client.CustodyClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The two ways to close a step in doubt. Each needs the certificate of the sink's operator. */
abstract class ResolveCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "JOB", arity = "0..1", description = "The job's id.")
  @Nullable String job;

  @Parameters(index = "1", paramLabel = "STEP", arity = "0..1", description = "The step's number.")
  @Nullable String step;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Many, as `custody ledger in-doubt --json` lists them.")
  @Nullable Path file;

  @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Why.")
  String reason = "";

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  abstract boolean releases();

  @Override
  public Integer call() {
    List<Decisions.Item> items = Decisions.chosen(job, step, file, "step");
    // So that a bad row is found before any is sent.
    items.forEach(ResolveCommand::stepOf);
    try (CustodyClient client = connection.open()) {
      return Decisions.make(
          client,
          items,
          releases() ? "released" : "settled",
          (delivery, some) ->
              delivery.resolve(
                  some.stream().map(ResolveCommand::stepOf).toList(), releases(), reason));
    }
  }

  private static StepOfJob stepOf(Decisions.Item item) {
    Long number = Longs.tryParse(item.name());
    if (number == null || number < 1) {
      throw Failure.badInput("\"%s\" is not the number of a step", item.name());
    }
    return StepOfJob.newBuilder().setJob(item.job()).setStep(number).build();
  }

  /** {@code custody ledger release}. */
  @Command(
      name = "release",
      description = "Have `custody deliver` post the payments of steps in doubt.",
      footer = "%nA step can be released or settled only once.")
  static final class Release extends ResolveCommand {
    @Override
    boolean releases() {
      return true;
    }
  }

  /** {@code custody ledger settle}. */
  @Command(
      name = "settle",
      description = "Take it on yourself to pay steps in doubt. Custody then never posts them.",
      footer =
          "%nA step can be released or settled only once. So settle it first, and pay it only if"
              + " that succeeds. Two people then cannot both pay it.")
  static final class Settle extends ResolveCommand {
    @Override
    boolean releases() {
      return false;
    }
  }
}
