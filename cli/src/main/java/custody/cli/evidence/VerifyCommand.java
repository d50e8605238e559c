package custody.cli.evidence;

import com.google.common.base.Throwables;
import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.api.SinkJob;
import custody.cli.ConnectionOptions;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.lineage.Chain;
import custody.lineage.ExportVerifier;
import custody.lineage.LineageException;
import custody.lineage.UnknownZoneException;
import custody.transport.FederationFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Needs no cluster and no credentials, unless it is to ask the sink. */
@Command(
    name = "verify",
    description = "Check exported lineages offline, against the federation file's public keys.")
public final class VerifyCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Made by `custody lineage export`. Give - for standard input.")
  List<Path> files = List.of();

  @Option(
      names = "--ask-sink",
      description = "Also check that each lineage's last record is still the sink's head.")
  boolean askSink;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  /**
   * Offline, nothing shows that the chain ends at its last record, so that is not called its head.
   */
  record VerifiedUpTo(
      String job, int records, CustodyRecord lastRecord, boolean confirmed, int underRevokedKeys) {}

  record Verified(
      String job,
      int records,
      CustodyRecord head,
      String strandedBy,
      boolean confirmed,
      int underRevokedKeys) {}

  @Override
  public Integer call() throws IOException {
    Federation federation = FederationFile.read(connection.home().federationFile());
    try (CustodyClient client = askSink ? connection.open() : null) {
      for (Path file : files) {
        try (InputStream export = open(file)) {
          ExportVerifier.verify(export, federation, chain -> report(chain, client));
        } catch (LineageException e) {
          if (Throwables.getRootCause(e) instanceof UnknownZoneException) {
            throw new Failure(
                Exit.NO_ANSWER,
                "%s cannot be checked: %s. Get a newer federation file"
                    .formatted(file, Errors.messageOf(e)));
          }
          throw Failure.failed("%s does not verify: %s", file, Errors.messageOf(e));
        }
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

  private void report(Chain chain, @Nullable CustodyClient client) {
    int records = chain.records().size();
    int underRevokedKeys = chain.recordsUnderRevokedKeys();
    CustodyRecord last = chain.records().getLast().record();
    if (client == null) {
      output.show(
          new VerifiedUpTo(chain.job(), records, last, chain.isConfirmed(), underRevokedKeys),
          () -> System.out.println(Timeline.verifiedUpTo(last, chain.isConfirmed())));
    } else {
      String strandedBy = requireHead(chain, client).getStrandedBy();
      output.show(
          new Verified(
              chain.job(), records, last, strandedBy, chain.isConfirmed(), underRevokedKeys),
          () -> System.out.println(Timeline.verified(last, strandedBy)));
    }
    if (underRevokedKeys > 0) {
      System.err.println(
          Text.printable(chain.job() + ": " + Timeline.restingOnSink(underRevokedKeys)));
    }
  }

  private static SinkJob requireHead(Chain chain, CustodyClient client) {
    SinkJob atSink = CustodyClient.await(client.sink().heads(List.of(chain.job()))).getFirst();
    if (!atSink.getHead().getHash().equals(chain.head().getHash())) {
      throw Failure.failed(
          "the export of %s ends at record %d, which is not the sink's head. See `custody lineage show`",
          chain.job(), chain.head().getPosition());
    }
    return atSink;
  }
}
