package custody.cli.job;

import static custody.client.CustodyClient.await;

import custody.api.MoveReply;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.RowFile;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.core.Inputs;
import custody.transport.Directory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody move}. */
@Command(
    name = "move",
    description = "Move jobs to another zone, from wherever they are. Safe to run again.",
    footer = "%nColumns of a file: job, and either of to and reason. The options fill in the rest.")
public final class MoveCommand implements Callable<Integer> {
  private static final List<String> COLUMNS = List.of("job", "to", "reason");

  @Parameters(paramLabel = "JOB", description = "The jobs' ids.")
  List<String> jobs = new ArrayList<>();

  @Option(names = "--to", paramLabel = "ZONE", description = "The destination.")
  String to = "";

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the lineage.")
  String reason = "";

  @Option(names = "--file", paramLabel = "FILE", description = "Read moves from CSV or JSON Lines.")
  @Nullable Path file;

  @Option(names = "--dry-run", description = "Only check the file.")
  boolean dryRun;

  @Mixin RowFile rows;
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  record Move(long line, String job, String to, String reason) implements Bulk.Item {
    @Override
    public String zone() {
      return to;
    }

    /** A sealed job pays nothing, and the moves to all zones may share their sender's link. */
    @Override
    public int allWindows() {
      return Bulk.WINDOW;
    }
  }

  @Override
  public Integer call() throws IOException {
    if (jobs.isEmpty() == (file == null)) {
      throw Failure.badInput("name the jobs to move, or give --file FILE, but not both");
    } else if (dryRun && file == null) {
      throw Failure.badInput("--dry-run checks a file. Give --file FILE");
    }
    try (CustodyClient client = connection.open()) {
      List<Move> moves = moves(client);
      if (dryRun) {
        return Bulk.checked(moves, "move", output);
      } else if (jobs.size() == 1) {
        return report(moves.getFirst(), await(send(client, moves.getFirst())));
      }
      return Bulk.run(
              "Moving",
              client.directory().shards(),
              moves,
              move -> send(client, move).thenApply(MoveCommand::outcome))
          .report(output);
    }
  }

  private List<Move> moves(CustodyClient client) throws IOException {
    Directory directory = client.directory();
    if (file == null) {
      return jobs.stream()
          .distinct()
          .map(job -> checked(new Move(0, job, to, reason), directory))
          .toList();
    }
    return rows.readExisting(
        file,
        COLUMNS,
        job -> JobList.exists(client, job),
        row ->
            checked(
                new Move(
                    row.line(),
                    row.cells().getOrDefault("job", ""),
                    row.text("to", to),
                    row.text("reason", reason)),
                directory));
  }

  private static Move checked(Move move, Directory directory) {
    if (move.to().isEmpty()) {
      throw new IllegalArgumentException("the destination is missing. Pass --to ZONE");
    }
    var _ = Sites.zone(directory, move.to());
    var _ = Inputs.name("a job's id", move.job());
    var _ = Inputs.reason(move.reason());
    return move;
  }

  private static CompletableFuture<MoveReply> send(CustodyClient client, Move move) {
    return client.move(move.job(), move.to(), move.reason());
  }

  private int report(Move move, MoveReply reply) {
    Bulk.Outcome outcome = outcome(reply);
    output.say(
        reply,
        outcome.exitCode() == Exit.OK
            ? "%s: %s. It is in %s, at epoch %d."
                .formatted(move.job(), outcome.name(), reply.getZone(), reply.getEpoch())
            : "%s: %s: %s".formatted(move.job(), outcome.name(), outcome.detail()));
    return outcome.exitCode();
  }

  private static Bulk.Outcome outcome(MoveReply reply) {
    String name = Text.words(reply.getOutcome());
    String advice =
        switch (reply.getOutcome()) {
          case DONE, ALREADY_THERE -> null;
          case RETURNED ->
              "It runs again in %s, at epoch %d.".formatted(reply.getZone(), reply.getEpoch());
          case FORBIDDEN -> "Choose another zone, or see `custody policy show`.";
          case DESTINATION_CLOSED ->
              "Choose another zone. If that one is only closed or full, run `custody zone open` or start a worker.";
          case IN_ANOTHER_MOVE, EPOCH_NOT_HELD -> "Try again once its other move has settled.";
          case GAVE_UP -> "It stays in %s. See `custody status`.".formatted(reply.getZone());
          case RETIRED -> "A retired job moves no more.";
          case TAKEN_OVER -> "`custody job show` says where it runs now.";
          case STRANDED -> "See \"A zone is lost for good\" in the manual.";
          case DISPUTED, OUTCOME_UNSPECIFIED, UNRECOGNIZED -> "See `custody job show`.";
        };
    if (advice == null) {
      return Bulk.Outcome.good(name);
    }
    return Bulk.Outcome.bad(
        name, reply.getDetail().isEmpty() ? advice : reply.getDetail() + ". " + advice);
  }
}
