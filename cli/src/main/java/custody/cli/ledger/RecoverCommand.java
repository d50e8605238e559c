package custody.cli.ledger;

import custody.api.Member;
import custody.api.RecoveryInfo;
import custody.api.Shards;
import custody.api.Site;
import custody.cli.ConnectionOptions;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.cli.output.Table;
import custody.cli.site.Federations;
import custody.client.CustodyClient;
import custody.core.offsite.Offsite;
import custody.core.offsite.Storage;
import custody.core.sink.restore.LogClaim;
import custody.keys.SiteDirectory;
import custody.keys.SiteKeys;
import custody.lineage.Descriptions;
import custody.server.offsite.OffsiteLocation;
import custody.transport.Directory;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody ledger recover}. */
@Command(
    name = "recover",
    description = "Bring a destroyed or halted shard back, on new replicas, from its off-site log.",
    footer =
        "%nRun it with the addresses where the shard's root keys are. It claims the log, and makes the"
            + " new replicas' directories. Start those replicas, and run it again with only SHARD. It"
            + " then tells the zones, follows the recovery and reports the steps in doubt. Either run can"
            + " be stopped and repeated. Do not restart workers first. See docs/disasters.md.")
final class RecoverCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "SHARD", description = "sink, or a shard like sink-1-of-4.")
  String shard = "";

  @Parameters(
      index = "1..*",
      paramLabel = "HOST:PORT",
      description = "Where its 3 or 5 new replicas will listen.")
  List<String> addresses = List.of();

  @Option(
      names = "--from",
      paramLabel = "LOG",
      description = "As in the replicas' setting offsite.")
  @Nullable String location;

  @Option(
      names = "--accept-risk",
      description = "Go ahead. The old replicas can never serve again.")
  boolean accepted;

  @Option(
      names = "--import-database",
      description =
          "Take the payments that the log has lost from the database. Read the manual first.")
  boolean importsDatabase;

  @Option(
      names = "--lost-end",
      description = "The log has lost its end, and there is no database. Read the manual first.")
  boolean hasLostItsEnd;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  @Override
  public void run() {
    if (!Shards.isSink(shard)) {
      throw Failure.badInput("%s is not the sink or a shard of it", shard);
    } else if (addresses.isEmpty() && location == null && !importsDatabase) {
      new RecoveryWatch(connection, shard, output).run();
    } else if (location == null || (addresses.size() != 3 && addresses.size() != 5)) {
      throw Failure.badInput(
          "to begin a recovery, give --from and the addresses of 3 or 5 replicas. To follow one, give neither");
    } else {
      begin(OffsiteLocation.parse(location).storage(shard));
    }
  }

  private void begin(Storage storage) {
    Path keys = connection.home().site(shard);
    if (!Files.exists(keys.resolve(SiteKeys.SITE))) {
      throw Failure.badInput(
          "%s does not hold the keys of %s. Run this where they are, or give --home",
          connection.home().directory(), shard);
    }
    Site site = new SiteDirectory(keys).site();
    try {
      var claim = new LogClaim(storage, shard, Thread::startVirtualThread);
      RecoveryInfo recovery = claim.pending();
      if (recovery != null && wasMadeFor(recovery, site)) {
        addToFederationFile(site);
        explain(recovery, site, keys);
        return;
      }
      int firstNumber = check(keys, site, claim);
      System.err.println(
          "Reading every file that the recovery needs. Nothing is claimed until they prove whole.");
      makeReplicas(
          keys,
          claim.take(site.getRootKey(), firstNumber, System.currentTimeMillis(), importsDatabase));
    } catch (IOException e) {
      throw Failure.failed(
          "cannot recover from the off-site log at %s: %s", storage, Offsite.reasonOf(e));
    }
  }

  /**
   * Checks all but the log's files, since a claim cannot be undone. Returns the first new number.
   */
  private int check(Path keys, Site site, LogClaim claim) throws IOException {
    var _ = SiteKeys.planNewReplicas(keys, addresses);
    var directory = new Directory(FederationFile.read(connection.home().federationFile()));
    var _ = directory.learnIfSigned(site);
    Site newest;
    try (CustodyClient client = connection.open(directory, LostShard.PATIENCE)) {
      var lost = new LostShard(client, shard);
      newest = lost.description();
      lost.requireNoSignOfLife();
      if (!importsDatabase && !hasLostItsEnd) {
        lost.requireNothingShippedAfter(claim.end());
      }
    }
    if (!accepted) {
      throw Failure.badInput(
          "the present replicas of %s can never serve again, and the steps that they have not shipped will be in doubt."
              + " If a majority of their disks may come back, wait for those. To go ahead, add --accept-risk",
          shard);
    }
    boolean isOld = Descriptions.supersedes(newest, site);
    Federations.checkCurrent(connection.home().federationFile(), isOld ? newest : site);
    if (isOld) {
      claim.check(site.getRootKey());
      FederationFile.writeSite(keys.resolve(SiteKeys.SITE), newest);
      System.err.printf(
          "%s had version %d of the description, and now has version %d, as the other sites do.%n",
          keys.resolve(SiteKeys.SITE), site.getVersion(), newest.getVersion());
    }
    return SiteKeys.planNewReplicas(keys, addresses).getReplicas(0).getNumber();
  }

  private void makeReplicas(Path keys, RecoveryInfo recovery) {
    Site site;
    try {
      site = SiteKeys.replaceReplicas(keys, addresses, recovery.getNumber());
      addToFederationFile(site);
    } catch (RuntimeException e) {
      throw new Failure(
          Exit.NO_ANSWER,
          "the off-site log is claimed, so the old replicas of %s can never serve again. But making the new ones failed: %s. Mend that, and run this again"
              .formatted(shard, Errors.messageOf(Errors.explain(e))));
    }
    explain(recovery, site, keys);
  }

  private void addToFederationFile(Site site) {
    var _ = Federations.add(connection.home().federationFile(), List.of(site));
  }

  private boolean wasMadeFor(RecoveryInfo recovery, Site site) {
    return site.getReplicas(0).getNumber() == recovery.getFirstReplica()
        && recovery.getImportsDatabase() == importsDatabase
        && site.getReplicasList().stream().map(Member::getAddress).toList().equals(addresses);
  }

  private void explain(RecoveryInfo recovery, Site site, Path keys) {
    var table = new Table("MADE IN " + keys, "WHERE IT GOES");

    for (Member replica : site.getReplicasList()) {
      table.add(
          SiteDirectory.replicaName(replica.getNumber()),
          "move it to %s, with the federation file, for `custody sink`"
              .formatted(replica.getAddress()));
    }
    output.show(
        site,
        () -> {
          System.out.printf(
              "Claimed the off-site log of %s, which ends at %s.%n",
              shard, Text.time(recovery.getLogEndMs()));
          table.print();
          System.out.printf(
              "Start these replicas with the old ones' settings. Then run `custody ledger recover %s`, which tells the zones and their workers.%n",
              shard);
        });
  }
}
