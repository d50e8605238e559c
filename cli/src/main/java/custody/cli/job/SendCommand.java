package custody.cli.job;

import static custody.client.CustodyClient.await;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import custody.api.AcceptedInstruction;
import custody.api.Limits;
import custody.api.SendToJobRequest.Item;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.input.InputFiles;
import custody.cli.input.Respellings;
import custody.cli.input.Row;
import custody.cli.input.RowFile;
import custody.cli.input.Spelling;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.JobClient;
import custody.core.Inputs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody job send}. */
@Command(
    name = "send",
    description =
        "Send instructions to live jobs. Safe to run again, since a job takes each key once.",
    footer =
        "%nColumns of a file: key, job, and body (text) or body_base64. No two rows of one job may have"
            + " the same key. Each job gets its rows in the file's order.")
final class SendCommand implements Callable<Integer> {
  private static final List<String> COLUMNS = List.of("key", "job", "body", "body_base64");

  @Parameters(
      paramLabel = "JOB",
      arity = "0..1",
      description = "The job's id. With --file, for rows that name none.")
  String job = "";

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Your own name for the instruction, such as its reference.")
  String key = "";

  @Option(names = "--body", paramLabel = "TEXT", description = "The instruction, as text.")
  @Nullable String body;

  @Option(
      names = "--body-file",
      paramLabel = "FILE",
      description = "The instruction, as a file's bytes.")
  @Nullable Path bodyFile;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Read many instructions from CSV or JSON Lines. It needs --count.")
  @Nullable Path file;

  @Option(names = "--dry-run", description = "Only check the file.")
  boolean dryRun;

  @Mixin RowFile rows;
  @Mixin NamesInUse inUse;
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  private record Line(long line, String job, Item instruction) {}

  private record InCall(long line, String job, Call call, int index) implements Bulk.Item {}

  /** Some of one job's instructions. They are sent once the call before them has succeeded. */
  private static final class Call {
    final List<Item> instructions = new ArrayList<>();
    final JobClient to;
    final @Nullable Call before;
    int bytes;
    @Nullable CompletableFuture<List<AcceptedInstruction>> sent;

    Call(JobClient to, @Nullable Call before) {
      this.to = to;
      this.before = before;
    }

    boolean hasRoomFor(Item next) {
      return instructions.size() < Limits.BATCH_INSTRUCTIONS
          && bytes + next.getBody().size() <= Limits.BATCH_INSTRUCTION_BYTES;
    }

    CompletableFuture<List<AcceptedInstruction>> send() {
      if (sent == null) {
        sent =
            before == null
                ? to.send(instructions)
                : before.send().thenCompose(_ -> to.send(instructions));
      }
      return sent;
    }
  }

  @Override
  public Integer call() throws IOException {
    if (file == null) {
      return sendOne();
    } else if (!key.isEmpty() || body != null || bodyFile != null) {
      throw Failure.badInput("with --file, each row gives its own key and body");
    }
    List<Line> lines = rows.readInstructions(file, COLUMNS, job, this::parse);
    checkKeys(file.toString(), lines);
    if (dryRun) {
      inUse.requireAllCompared();
      return Bulk.checked(lines, "instruction", output);
    }
    // A job gets its rows in order, so all of them wait if one does.
    var heldUp = new HashMap<String, Bulk.Outcome>();
    lines.forEach(it -> inUse.heldUp(it.line()).ifPresent(why -> heldUp.put(it.job(), why)));
    try (CustodyClient client = connection.open()) {
      return Bulk.run(
              "Sending",
              client.directory().shards(),
              inCalls(client, lines),
              it ->
                  heldUp.containsKey(it.job())
                      ? CompletableFuture.completedFuture(heldUp.get(it.job()))
                      : it.call()
                          .send()
                          .thenApply(all ->
                              Bulk.Outcome.good(
                                  all.get(it.index()).getRepeated() ? "already sent" : "sent")))
          .report("instruction", output);
    }
  }

  private void checkKeys(String source, List<Line> lines) {
    ListMultimap<String, Respellings.Name> doubted = ArrayListMultimap.create();
    lines.stream()
        .filter(it -> inUse.doubts(it.instruction().getKey()))
        .forEach(it ->
            doubted.put(it.job(), new Respellings.Name(it.line(), it.instruction().getKey())));
    if (!doubted.isEmpty()) {
      try (CustodyClient client = connection.open()) {
        inUse.checkKeys(client, source, doubted);
      }
    }
  }

  private int sendOne() {
    if (job.isEmpty() || key.isEmpty() || (body == null) == (bodyFile == null)) {
      throw Failure.badInput(
          "give a job, --key, and one of --body and --body-file. Or give --file");
    } else if (dryRun) {
      throw Failure.badInput("--dry-run checks a file. Give --file FILE");
    }
    ByteString bytes =
        bodyFile == null
            ? ByteString.copyFromUtf8(Objects.requireNonNull(body))
            : ByteString.copyFrom(
                InputFiles.read(bodyFile, Limits.JOB_MESSAGE_BYTES, "an instruction"));
    Item instruction = checked(job, key, bytes);
    if (!Spelling.isOne(key)) {
      checkKeys("the command", List.of(new Line(1, job, instruction)));
      inUse.requireAllCompared();
    }
    try (CustodyClient client = connection.open()) {
      AcceptedInstruction accepted = await(client.job(job).send(List.of(instruction))).getFirst();
      String said =
          accepted.getRepeated()
              ? "%s already had the key %s, as instruction %d. Nothing was added."
              : "%s has %s, as instruction %d.";
      output.say(accepted, said.formatted(job, key, accepted.getNumber()));
      return Exit.OK;
    }
  }

  private Line parse(Row row) {
    ByteString bytes = row.bytes("body");
    if (bytes == null) {
      throw new IllegalArgumentException("the body is missing");
    }
    String to = row.text("job", job);
    if (!row.cells().getOrDefault("job", to).strip().equals(to.strip())) {
      // An old job may have one in its id, beside another that has not.
      throw new IllegalArgumentException(
          "its job has a no-break space at an end. Remove that, or send this row by itself");
    }
    return new Line(row.line(), to, checked(to, row.text("key", ""), bytes));
  }

  private static Item checked(String to, String name, ByteString bytes) {
    Inputs.name("the job's id", to);
    Inputs.atMost("the instruction", bytes.size(), Limits.JOB_MESSAGE_BYTES, "bytes");
    return Item.newBuilder().setKey(Inputs.name("the key", name)).setBody(bytes).build();
  }

  private static List<InCall> inCalls(CustodyClient client, List<Line> lines) {
    var lastCalls = new HashMap<String, Call>();
    var placed = new ArrayList<InCall>();
    for (Line line : lines) {
      Call call = lastCalls.get(line.job());
      if (call == null || !call.hasRoomFor(line.instruction())) {
        call = new Call(client.job(line.job()), call);
        lastCalls.put(line.job(), call);
      }
      placed.add(new InCall(line.line(), line.job(), call, call.instructions.size()));
      call.instructions.add(line.instruction());
      call.bytes += line.instruction().getBody().size();
    }
    return placed;
  }
}
