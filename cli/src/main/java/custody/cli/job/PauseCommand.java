package custody.cli.job;

import static custody.client.CustodyClient.await;

import custody.api.SinkJob;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.input.LabelOptions;
import custody.cli.input.RowFile;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.core.Inputs;
import custody.lineage.Labels;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody job pause} and {@code custody job resume}. */
abstract class PauseCommand implements Callable<Integer> {
  @Command(
      name = "pause",
      description = "Stop jobs from paying, until they are resumed. Safe to run again.")
  static final class Pause extends PauseCommand {
    Pause() {
      super(/* pauses= */ true);
    }
  }

  @Command(
      name = "resume",
      description = "Let paused jobs pay again, starting with the steps that fell due meanwhile.")
  static final class Resume extends PauseCommand {
    Resume() {
      super(/* pauses= */ false);
    }
  }

  @Parameters(paramLabel = "JOB", description = "The jobs' ids.")
  List<String> ids = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Read the column job from CSV or JSON Lines.")
  @Nullable Path file;

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the lineage.")
  String reason = "";

  @Mixin LabelOptions labels;
  @Mixin RowFile rows;
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  private record Chosen(long line, String job) implements Bulk.Item {
    Chosen {
      Inputs.name("a job's id", job);
    }
  }

  private record Result(String job, boolean paused, boolean changed) {}

  private final boolean pauses;

  private PauseCommand(boolean pauses) {
    this.pauses = pauses;
  }

  @Override
  public Integer call() throws IOException {
    Map<String, String> wanted = labels.get();
    if (Stream.of(!ids.isEmpty(), file != null, !wanted.isEmpty()).filter(it -> it).count() != 1) {
      throw Failure.badInput("choose the jobs in one way: by id, by --label or by --file");
    }
    var _ = Inputs.reason(reason);
    try (CustodyClient client = connection.open()) {
      List<Chosen> jobs = choose(client, wanted);
      if (ids.size() == 1) {
        boolean changed = await(change(client, jobs.getFirst()));
        output.say(
            new Result(ids.getFirst(), pauses, changed),
            "%s: %s.".formatted(ids.getFirst(), outcome(changed)));
        return Exit.OK;
      }
      return Bulk.run(
              pauses ? "Pausing" : "Resuming",
              client.directory().shards(),
              jobs,
              job -> {
                CompletableFuture<Bulk.Outcome> outcome =
                    change(client, job).thenApply(changed -> Bulk.Outcome.good(outcome(changed)));
                return wanted.isEmpty()
                    ? outcome
                    : Selection.unlessEnded(client, job.job(), outcome);
              })
          .report(output);
    }
  }

  private List<Chosen> choose(CustodyClient client, Map<String, String> wanted) throws IOException {
    if (file != null) {
      return rows.readExisting(
          file,
          List.of("job"),
          job -> JobList.exists(client, job),
          row -> new Chosen(row.line(), row.cells().getOrDefault("job", "")));
    } else if (wanted.isEmpty()) {
      return ids.stream().distinct().map(id -> new Chosen(0, id)).toList();
    }
    // Only the sink's list misses no job that is on the move.
    List<SinkJob> found =
        client.sink().heads().filter(job -> JobList.isWanted(job, wanted)).toList();
    if (found.isEmpty()) {
      throw Failure.failed("no job has the labels %s", Labels.encode(wanted));
    }
    return Selection.inOwnZones(found, client, connection).stream()
        .map(job -> new Chosen(0, job.getJob()))
        .toList();
  }

  private CompletableFuture<Boolean> change(CustodyClient client, Chosen chosen) {
    return pauses
        ? client.job(chosen.job()).pause(reason)
        : client.job(chosen.job()).resume(reason);
  }

  private String outcome(boolean changed) {
    if (changed) {
      return pauses ? "paused" : "resumed";
    }
    return pauses ? "already paused" : "not paused";
  }
}
