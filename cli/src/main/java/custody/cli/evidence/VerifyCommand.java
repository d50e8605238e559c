package custody.cli.evidence;

import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Home;
import custody.cli.output.Output;
import custody.lineage.Chain;
import custody.lineage.ExportVerifier;
import custody.lineage.LineageException;
import custody.transport.FederationFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Needs no cluster and no credentials. */
@Command(
    name = "verify",
    description = "Check exported lineages offline, against the federation file's public keys.")
public final class VerifyCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Made by `custody lineage export`. Give - for standard input.")
  List<Path> files = List.of();

  @Mixin Home home = new Home();
  @Mixin Output output = new Output();

  record Verified(String job, int records, CustodyRecord head) {}

  @Override
  public Integer call() throws IOException {
    Federation federation = FederationFile.read(home.federationFile());
    for (Path file : files) {
      try (InputStream export = open(file)) {
        ExportVerifier.verify(export, federation, this::report);
      } catch (LineageException e) {
        throw Failure.failed("%s does not verify: %s", file, Errors.messageOf(e));
      }
    }
    return Exit.OK;
  }

  private static InputStream open(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw Failure.badInput("%s is a directory: name the export in it", file);
    }
    return file.toString().equals("-") ? System.in : Files.newInputStream(file);
  }

  private void report(Chain chain) {
    var found =
        new Verified(chain.job(), chain.records().size(), chain.records().getLast().record());
    output.show(
        found,
        () -> System.out.println(Timeline.verified(found.job(), found.records(), found.head())));
  }
}
