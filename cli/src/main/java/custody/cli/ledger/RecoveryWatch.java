package custody.cli.ledger;

import static custody.client.CustodyClient.await;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.ImportedPayments;
import custody.api.RecoveringZone;
import custody.api.RecoveringZone.Stage;
import custody.api.RecoveryInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Tells the other sites of a shard's new replicas, and follows its recovery to the end. */
final class RecoveryWatch {
  private static final Duration POLL = Duration.ofMillis(200);

  private final ConnectionOptions connection;
  private final String shard;
  private final Output output;
  private final Map<String, CompletableFuture<Reply>> announcements = new HashMap<>();
  private final Set<String> refusals = new HashSet<>();
  private String shown = "";

  RecoveryWatch(ConnectionOptions connection, String shard, Output output) {
    this.connection = connection;
    this.shard = shard;
    this.output = output;
  }

  void run() {
    try (CustodyClient client = connection.open(LostShard.PATIENCE)) {
      Site site = Sites.site(client.directory(), shard);
      if (site.getReplicas(0).getNumber() == 1) {
        // Another operator may have begun it.
        site = new LostShard(client, shard).description();
      }
      if (site.getReplicas(0).getNumber() == 1) {
        throw notBegun();
      }
      do {
        announce(client, site);
        Uninterruptibles.sleepUninterruptibly(POLL);
      } while (!reportIfEnded(client));
    }
  }

  /** Goes on trying each site that has not stored the description. */
  private void announce(CustodyClient client, Site site) {
    Request request =
        Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(site)).build();
    for (String other : Sites.names(client.directory())) {
      CompletableFuture<Reply> last = announcements.get(other);
      if (last != null
          && last.isCompletedExceptionally()
          && last.exceptionNow() instanceof CustodyException refusal
          && refusal.isRefusal()
          && refusals.add(other + refusal.getMessage())) {
        System.err.println(
            Text.printable(
                "%s has not taken the new description of %s: %s"
                    .formatted(other, shard, refusal.getMessage())));
      }
      if (!other.equals(shard) && (last == null || last.isCompletedExceptionally())) {
        announcements.put(other, client.call(other, request));
      }
    }
  }

  private boolean reportIfEnded(CustodyClient client) {
    SinkInfo info;
    try {
      info = await(client.sink().shard(shard).info());
    } catch (CustodyException e) {
      if (e.code() == Status.Code.PERMISSION_DENIED || e.code() == Status.Code.UNAUTHENTICATED) {
        throw e;
      }
      show(
          "Waiting for every new replica of %s to start and read the off-site log. Their logs show how far they are."
              .formatted(shard));
      return false;
    }
    return reportIfEnded(info);
  }

  boolean reportIfEnded(SinkInfo info) {
    if (!info.getHalted().isEmpty()) {
      throw Failure.failed("%s has halted: %s", shard, info.getHalted());
    } else if (!info.hasRecovery()) {
      throw notBegun();
    } else if (info.getRecovery().getUnderWay()) {
      show(progress(info));
      return false;
    } else if (!info.getClockProblem().isEmpty()) {
      // Its machines are new, so it must learn from its zones how long it was away.
      show("%s has its ledger again. It %s.".formatted(shard, info.getClockProblem()));
      return false;
    }
    output.show(info.getRecovery(), () -> report(info.getRecovery()));
    return true;
  }

  private Failure notBegun() {
    return Failure.badInput(
        "no recovery of %s has begun. To begin one, give --from and the new replicas' addresses",
        shard);
  }

  private String progress(SinkInfo info) {
    if (info.getAwaiting().isEmpty()) {
      return shown;
    }
    var text = new StringBuilder("%s %s.".formatted(shard, info.getAwaiting()));
    if (!info.getDatabase().getProblem().isEmpty()) {
      text.append(" The database: %s.".formatted(info.getDatabase().getProblem()));
    }
    for (RecoveringZone zone : info.getRecovery().getZonesList()) {
      if (zone.getStage() == Stage.SENDING_STEPS && zone.getUnheardWorkersCount() > 0) {
        text.append(" %s waits for its workers: %s.".formatted(zone.getZone(), workersOf(zone)));
      }
    }
    return text.toString();
  }

  private void show(String progress) {
    if (!progress.equals(shown)) {
      shown = progress;
      System.err.println(Text.printable(progress));
    }
  }

  private void report(RecoveryInfo recovery) {
    ImportedPayments imported =
        recovery.getImportsDatabase()
            ? recovery.getImportedList().getLast()
            : ImportedPayments.getDefaultInstance();
    long fromDatabase = imported.getThrough() - imported.getAfter();
    print(
        "%s is recovered, and serves. Its off-site log had %s, and ended at %s."
            .formatted(
                shard,
                Text.count(recovery.getPayments() - fromDatabase, "payment"),
                Text.time(recovery.getLogEndMs())));
    if (recovery.getImportsDatabase()) {
      print(
          "It imported %s from its database. A reader that had got past sequence %d must go back to there."
              .formatted(Text.count(fromDatabase, "payment"), imported.getThrough()));
    }
    String moved =
        recovery.getImportsDatabase()
            ? "which the database lacks and a reader may have got"
            : "which the bank or a reader has got only if the log had lost its end";
    print(
        recovery.getStepsInDoubt() == 0
            ? "No step is in doubt."
            : "It has %s in doubt, %s. See `custody ledger in-doubt`."
                .formatted(Text.count(recovery.getStepsInDoubt(), "step"), moved));
    for (RecoveringZone zone : recovery.getZonesList()) {
      if (zone.getStage() == Stage.SENDING_STEPS) {
        print(
            "%s was excused, so the steps, moves and new jobs that only it knows of are unknown. It pays nothing until it has reported them."
                .formatted(zone.getZone()));
        continue;
      }
      if (zone.getStage() == Stage.SENDING_RECORDS) {
        print(
            "%s has records that the shard lacks, so their jobs wait. See \"The sink is lost\" in the manual."
                .formatted(zone.getZone()));
      }
      if (zone.getUnheardWorkersCount() > 0) {
        print(
            "These workers of %s did not report, so a step that only they knew of is not listed yet, and may be paid: %s."
                .formatted(zone.getZone(), workersOf(zone)));
      }
    }
  }

  private static String workersOf(RecoveringZone zone) {
    return String.join(", ", zone.getUnheardWorkersList());
  }

  private static void print(String line) {
    System.out.println(Text.printable(line));
  }
}
