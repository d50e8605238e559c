package custody.cli.site;

import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.WriteOffReply.Stage;
import custody.cli.ConnectionOptions;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Listing;
import custody.cli.output.StoppedJobs;
import custody.client.CustodyClient;
import custody.client.WriteOff;
import custody.transport.Directory;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody federation write-off}. */
@Command(
    name = "write-off",
    description = "Give up a lost zone for good, and list the jobs that can then never pay again.")
final class WriteOffCommand implements Runnable {
  @Parameters(paramLabel = "ZONE", description = "The lost zone.")
  String zone;

  @Option(names = "--accept-risk", description = "Go ahead. It cannot be undone.")
  boolean accepted;

  @Option(
      names = "--force",
      description = "Do not wait for it to fall silent. For a zone that is hostile.")
  boolean force;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Why. The sink keeps it, and `status` shows it.")
  String reason = "";

  @Option(
      names = "--give-up",
      paramLabel = "JOBS",
      description =
          "Stop waiting for standbys, and strand the jobs that are left. Give their number.")
  long givenUp;

  @Mixin ConnectionOptions connection;
  @Mixin Listing listing;

  @Override
  public void run() {
    if (givenUp < 0 || (givenUp > 0 && !accepted)) {
      throw Failure.badInput("--give-up needs the number of jobs that are left, and --accept-risk");
    }
    try (CustodyClient client = connection.open()) {
      WriteOff writeOff =
          client.sink().writeOff(zone, System.err::println).because(reason).givingUp(givenUp);
      List<SinkInfo> shards = List.copyOf(writeOff.shards().values());
      Directory known = Sites.newestIn(shards);
      Site site = Sites.site(known, Sites.zone(known, zone));
      Path file = connection.home().federationPath();
      Federations.requireSameRoot(file, client.directory(), site);
      known.zones().forEach(client.directory()::learn);
      if (!accepted
          && shards.stream().anyMatch(it -> WriteOff.stageIn(it, zone) == Stage.IN_SERVICE)) {
        throw Failure.badInput(
            "no job in %s, or on its way to or from it, will ever pay again, even if the zone comes back. To go ahead, add --accept-risk",
            zone);
      }
      StoppedJobs.print(listing, "No job is stranded.", writeOff.complete(force).stream());
      System.err.println(zone + " is written off.");
      if (accepted) {
        writeOff.noteList();
      }
      noteIn(file, site);
    }
  }

  private void noteIn(Path file, Site site) {
    try {
      Federations.writeOff(file, site);
    } catch (UncheckedIOException e) {
      throw new Failure(
          Exit.NO_ANSWER,
          "the list is whole, but the write-off is not noted in %s: %s. Run this again as a user who can write that file"
              .formatted(file, Errors.messageOf(e)));
    }
  }
}
