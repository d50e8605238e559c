package custody.cli.site;

import static custody.client.CustodyClient.await;

import custody.api.Protection;
import custody.api.StandbyInfo;
import custody.api.ZoneInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.Times;
import custody.cli.output.Output;
import custody.cli.output.ProgressBar;
import custody.cli.zone.ProtectionStatus;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.client.ZoneClient;
import custody.drill.Await;
import custody.keys.Rotation;
import custody.lineage.LineageException;
import custody.lineage.StandbyNote;
import custody.server.health.SiteReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code custody standby}. */
@Command(
    name = "standby",
    description = "Keep copies of a zone's jobs in other zones, which can take them over.",
    synopsisSubcommandLabel = "COMMAND")
public final class StandbyCommand {
  private static final Duration POLL = Duration.ofMillis(200);

  /** Reads "never" as 0, as a note has it. */
  static final class AsSilence implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (text.equals("never")) {
        return Duration.ZERO;
      }
      Duration silence = new Times.AsDuration().convert(text);
      if (silence.toMillis() < StandbyNote.LEAST_SILENCE_MS) {
        throw new TypeConversionException(
            "it must be at least 3m, so that no short cut causes a takeover");
      }
      return silence;
    }
  }

  @Command(
      name = "set",
      description = "Name a zone's standbys, in a note that its root key signs.",
      footer =
          "%nA standby can read the jobs' states, and after a takeover it pays for them. Name only zones that you would move the jobs to.")
  void set(
      @Mixin OwnSite own,
      @Option(
              names = "--in",
              required = true,
              split = ",",
              paramLabel = "ZONE",
              description = "The standbys, in place of any that it has.")
          List<String> standbys,
      @Option(
              names = "--takeover-after",
              paramLabel = "TIME",
              converter = AsSilence.class,
              description =
                  "Consent to a takeover with no order, after this much silence: 3m or more, or never. Default: as before, and at first never.")
          @Nullable Duration silence) {
    Protection protection = install(own, standbys.stream().distinct().toList(), silence);
    long takeoverAfterMs = takeoverAfterMs(protection);
    own.output.say(
        protection,
        "%1$s now copies its jobs to %2$s. `custody standby show %1$s` tells how many are protected. %3$s"
            .formatted(
                own.name,
                String.join(", ", standbys),
                takeoverAfterMs == 0
                    ? "A takeover needs an order."
                    : "After %s of silence, a takeover needs no order."
                        .formatted(Text.duration(takeoverAfterMs))));
    for (StandbyInfo standby : protection.getStandbysList()) {
      if (!standby.getShortfall().isEmpty()) {
        System.err.println(
            Text.printable(
                "Warning: %s %s, so some jobs would not pay after a takeover."
                    .formatted(standby.getZone(), standby.getShortfall())));
      }
    }
  }

  @Command(
      name = "clear",
      description = "Leave a zone with no standby, and have its copies erased.")
  void clear(@Mixin OwnSite own) {
    own.output.say(
        install(own, List.of(), Duration.ZERO),
        "%s has no standby now, so none of its jobs is protected.".formatted(own.name));
  }

  @Command(name = "show", description = "Show how many of a zone's jobs are protected, and where.")
  void show(
      @Parameters(paramLabel = "ZONE", description = "The zone.") String zone,
      @Option(
              names = "--wait",
              description =
                  "First wait until no job is waiting for its copy. It gives up once --timeout passes with no progress.")
          boolean wait,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      ZoneClient asked = client.zone(Sites.zone(client.directory(), zone));
      if (!wait
          && !SiteReport.mayHaveLeader(
              SiteReports.find(client, zone, connection.timeout()).replicas())) {
        throw new Failure(
            Exit.NO_ANSWER,
            "%1$s has no leader. `custody takeover %1$s --dry-run` asks its standbys what they have"
                .formatted(zone));
      }
      ZoneInfo info = wait ? awaitCopies(asked, connection.timeout()) : await(asked.info());
      output.show(
          Map.of("protection", info.getProtection(), "stored_copies", info.getStoredCopiesMap()),
          () -> ProtectionStatus.print(info));
    }
  }

  private static ZoneInfo awaitCopies(ZoneClient zone, Duration patience) {
    ZoneInfo info = await(zone.info());
    try (var progress = new ProgressBar("Copying", info.getHeld())) {
      while (info.getProtection().getWaitingJobs() > 0) {
        long waiting = info.getProtection().getWaitingJobs();
        info =
            Await.value(
                patience,
                POLL,
                () ->
                    Optional.of(await(zone.info()))
                        .filter(it -> it.getProtection().getWaitingJobs() < waiting),
                "%s had no copy yet. Without --wait, this command says why."
                    .formatted(Text.count(waiting, "job")));
        progress.update(info.getProtection().getProtectedJobs(), info.getHeld(), "");
      }
    }
    return info;
  }

  /** The consent in force. A note that a newer one has replaced gives none. */
  private static long takeoverAfterMs(Protection protection) {
    if (protection.getNote().isEmpty()) {
      return 0;
    }
    StandbyNote note = StandbyNote.unchecked(protection.getNote());
    return note.version() == protection.getHighestVersion() ? note.takeoverAfterMs() : 0;
  }

  /**
   * Returns once the zone and every shard of the sink have the note. With no silence given, it
   * keeps the consent in force.
   */
  private static Protection install(
      OwnSite own, List<String> standbys, @Nullable Duration silence) {
    try (CustodyClient client = own.connection.open()) {
      ZoneClient zone = client.zone(Sites.zone(client.directory(), own.name));
      standbys.forEach(standby -> Sites.zone(client.directory(), standby));
      Protection before = await(zone.info()).getProtection();
      long takeoverAfterMs = silence == null ? takeoverAfterMs(before) : silence.toMillis();
      StandbyNote next = sign(own, before.getHighestVersion() + 1, standbys, takeoverAfterMs);
      if (!isInForce(next, before)) {
        var _ = await(zone.setStandbys(next.note()));
      }
      return Await.value(
          own.connection.timeout(),
          POLL,
          () -> Optional.of(await(zone.info()).getProtection()).filter(Protection::getKnownToSink),
          own.name
              + " has the note, but the sink does not, and judges takeovers without it. The sink must be up and finalized: see `custody status`.");
    }
  }

  private static StandbyNote sign(
      OwnSite own, long version, List<String> standbys, long takeoverAfterMs) {
    try {
      return Rotation.signStandbyNote(own.directory(), version, standbys, takeoverAfterMs);
    } catch (LineageException e) {
      throw Failure.badInput("%s", Errors.messageOf(e));
    }
  }

  /** Whether the newest note that any site has says the same already. */
  private static boolean isInForce(StandbyNote next, Protection protection) {
    if (protection.getNote().isEmpty()) {
      return false;
    }
    StandbyNote present = StandbyNote.unchecked(protection.getNote());
    return present.version() == protection.getHighestVersion()
        && present.standbys().equals(next.standbys())
        && present.takeoverAfterMs() == next.takeoverAfterMs();
  }
}
