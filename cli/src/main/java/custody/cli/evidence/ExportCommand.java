package custody.cli.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.client.CustodyClient;
import custody.client.audit.Auditor;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Write jobs' lineages with their proofs, for `custody verify` to check offline.")
final class ExportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB", arity = "1..*", description = "The jobs' ids.")
  List<String> jobs = List.of();

  @Option(
      names = {"-o", "--out"},
      paramLabel = "FILE",
      description = "Written only if every lineage verifies. Default: standard output.")
  @Nullable Path file;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    if (file == null) {
      // System.out would hide a full disk or a closed pipe.
      write(new FileOutputStream(FileDescriptor.out));
    } else {
      writeWhole(file);
      System.err.println(
          Text.printable("Wrote " + Text.count(jobs.size(), "lineage") + " to " + file));
    }
    return Exit.OK;
  }

  /** An export that ends early would verify, and pass for all that was asked for. */
  private void writeWhole(Path target) throws IOException {
    Path directory = target.toAbsolutePath().getParent();
    if (directory == null
        || !Files.isDirectory(directory)
        || (Files.exists(target) && !Files.isRegularFile(target))) {
      throw Failure.badInput("cannot write %s: name a file in a directory that exists", target);
    }
    Path partial = Files.createTempFile(directory, ".export", ".partial");
    try {
      try (OutputStream out = Files.newOutputStream(partial)) {
        write(out);
      }
      Files.move(partial, target, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private void write(OutputStream bytes) throws IOException {
    var unconfirmed = new TreeMap<String, Integer>();
    var out = new BufferedWriter(new OutputStreamWriter(bytes, UTF_8));
    try (CustodyClient client = connection.open()) {
      new Auditor(client)
          .exports(
              jobs,
              export -> {
                Evidence.requireVerified(export.lineage());
                if (export.confirmation() == null) {
                  unconfirmed.merge(export.whyUnconfirmed(), 1, Integer::sum);
                }
                try {
                  export.writeTo(out);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    }
    out.flush();
    unconfirmed.forEach((why, count) ->
        System.err.println(
            Text.printable(
                "%s will verify as unconfirmed: %s."
                    .formatted(Text.count(count, "lineage"), why))));
  }
}
