package custody.cli.job;

import custody.api.RecordType;
import custody.api.SinkJob;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Text;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.lineage.Succession;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Jobs that a command has chosen by their kind or labels, which its user did not name. */
final class Selection {
  private Selection() {}

  /** Those in the zones that the user operates. It says which it leaves out. */
  static List<SinkJob> inOwnZones(
      List<SinkJob> jobs, CustodyClient client, ConnectionOptions connection) {
    List<String> operated = connection.operatedSites(client.directory());
    Map<Boolean, List<SinkJob>> byBeingOwn =
        jobs.stream()
            .collect(
                Collectors.partitioningBy(it -> isOwnOrUnlisted(holderOf(it), operated, client)));
    List<SinkJob> own = byBeingOwn.getOrDefault(true, List.of());
    List<SinkJob> others = byBeingOwn.getOrDefault(false, List.of());
    String zones =
        others.stream()
            .map(Selection::holderOf)
            .distinct()
            .sorted()
            .collect(Collectors.joining(", "));
    if (own.isEmpty()) {
      throw Failure.failed("those jobs are all in %s, which you do not operate", zones);
    } else if (!others.isEmpty()) {
      System.err.printf(
          "This leaves out %s in %s, which you do not operate.%n",
          Text.count(others.size(), "job"), zones);
    }
    return own;
  }

  /** A job in a zone that the federation file lacks may be the user's, so it is left to fail. */
  private static boolean isOwnOrUnlisted(String zone, List<String> operated, CustodyClient client) {
    return operated.contains(zone) || client.directory().site(zone) == null;
  }

  private static String holderOf(SinkJob job) {
    return Succession.nextWriter(job.getHead());
  }

  /** One that has ended since it was chosen needs no change, so it is no failure. */
  static CompletableFuture<Bulk.Outcome> unlessEnded(
      CustodyClient client, String job, CompletableFuture<Bulk.Outcome> change) {
    return change.exceptionallyCompose(failure ->
        failure.getCause() instanceof CustodyException e
                && e.code() == Status.Code.FAILED_PRECONDITION
            ? client
                .sink()
                .heads(List.of(job))
                .thenCompose(heads ->
                    heads.getFirst().getHead().getType() == RecordType.RETIRE
                        ? CompletableFuture.completedFuture(Bulk.Outcome.good("ended"))
                        : change)
            : change);
  }
}
