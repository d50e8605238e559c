package custody.cli.zone;

import static custody.client.CustodyClient.await;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.UpdateDrainRequest;
import custody.api.ZoneInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.LabelOptions;
import custody.cli.input.Spelling;
import custody.cli.output.Listing;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.client.ZoneClient;
import custody.core.zone.Drains;
import custody.core.zone.Governance;
import custody.transport.Directory;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody drain}. */
@Command(
    name = "drain",
    description = "Move a zone's jobs to other zones.",
    subcommands = UndoDrainCommand.class,
    synopsisSubcommandLabel = "[COMMAND]",
    footer =
        "%nWithout --label or --unless it takes every job, and closes the zone until `zone open`."
            + " The zone runs the drain, so it goes on if this command is interrupted.")
public final class DrainCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "ZONE", description = "The zone to drain.")
  @Nullable String zone;

  @Mixin LabelOptions labels;

  @Option(
      names = "--unless",
      paramLabel = "RULE",
      description = "Leave jobs that satisfy this CEL rule.")
  @Nullable String unless;

  @Option(
      names = "--to",
      split = ",",
      paramLabel = "ZONE",
      description = "Destinations. Default: any.")
  List<String> to = new ArrayList<>();

  @Option(
      names = "--to-standbys",
      description = "Send each protected job to the standby that has its copy, with no state.")
  boolean toStandbys;

  @Option(names = "--per-minute", paramLabel = "N", description = "The pace. Default: 0, uncapped.")
  @Nullable Integer perMinute;

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for each job's lineage.")
  String reason = "";

  @Option(names = "--id", paramLabel = "ID", description = "Its name. Default: a new one.")
  @Nullable String id;

  @Option(
      names = "--dry-run",
      description = "Only say where jobs would go, and what blocks the rest.")
  boolean dryRun;

  @Option(names = "--detach", description = "Return once it has started.")
  boolean detach;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Override
  public Integer call() {
    if (zone == null) {
      throw Failure.badInput("name the zone to drain, or see `custody drain --help`");
    }
    try (CustodyClient client = connection.open()) {
      ZoneClient source = client.zone(Sites.zone(client.directory(), zone));
      DrainPlan plan = plan(client.directory());
      if (dryRun) {
        DrainPreview preview = await(source.previewDrain(plan));
        output.show(preview, () -> PreviewPrinter.print(preview, plan.getPerMinute()));
        return Exit.OK;
      }
      // The start's own reply cannot tell, since it may answer a repeat after this drain has ended.
      boolean hadEnded = id != null && find(source, id).filter(Drains::hasEnded).isPresent();
      DrainInfo drain = await(source.startDrain(id == null ? sameUnderWay(source, plan) : plan));
      if (hadEnded) {
        requireNothingToDo(source, drain);
      }
      if (detach) {
        new DrainWatch(zone, source, output).say(drain);
        return Exit.OK;
      }
      return follow(client, zone, drain, output);
    }
  }

  /** Returns the exit code once the drain has ended, and a zone that it emptied may be stopped. */
  static int follow(CustodyClient client, String zone, DrainInfo drain, Output output) {
    ZoneClient source = client.zone(zone);
    DrainWatch.Ending ending = new DrainWatch(zone, source, output).show(drain);
    if (DrainWatch.hasMovedAll(ending.drain()) && Drains.takesEverything(drain.getPlan())) {
      ZoneInfo emptied = await(source.info());
      // It may have been reopened since an old drain.
      if (emptied.getClosed()) {
        new PeersOfEmptiedZone(client, emptied).await();
        new CopyHandOver(client, zone).await(emptied);
      }
    }
    return ending.exit();
  }

  private DrainPlan plan(Directory directory) {
    if (unless != null && unless.isBlank()) {
      throw Failure.badInput("--unless is empty, which would take every job. Give a rule");
    }
    return DrainPlan.newBuilder()
        .setId(
            id != null
                ? Spelling.requireOne(id)
                : "drain-" + UUID.randomUUID().toString().substring(0, 8))
        .putAllLabels(labels.get())
        .setUnless(Objects.requireNonNullElse(unless, ""))
        .addAllTo(to.stream().map(name -> Sites.zone(directory, name)).toList())
        .setToStandbys(toStandbys)
        .setPerMinute(perMinute == null ? 0 : checkPace(perMinute))
        .setReason(reason)
        .build();
  }

  /** Running the command again joins the first drain. The zone refuses a rival, by that name. */
  private DrainPlan sameUnderWay(ZoneClient source, DrainPlan plan) {
    for (DrainInfo drain : unfinished(source)) {
      DrainPlan other = drain.getPlan();
      DrainPlan asked =
          plan.toBuilder()
              .setId(other.getId())
              .setPerMinute(perMinute == null ? other.getPerMinute() : perMinute)
              .setReason(reason.isEmpty() ? other.getReason() : reason)
              .build();
      if (Drains.isSamePlan(asked, other) && !Governance.isEviction(other.getId())) {
        return other;
      }
    }
    return plan;
  }

  /** An earlier drain's success is this command's only while it still describes the zone. */
  private void requireNothingToDo(ZoneClient source, DrainInfo ended) {
    DrainPlan plan = ended.getPlan();
    String when =
        "%s had already ended, at %s".formatted(plan.getId(), Text.time(ended.getEndedMs()));
    if (await(source.previewDrain(plan)).getMatching() > 0
        || (Drains.takesEverything(plan) && !await(source.info()).getClosed())) {
      throw Failure.failed(
          "%s, and nothing was started. To drain the zone again, give another --id", when);
    }
    System.err.println(Text.printable(when + "."));
  }

  @Command(name = "list", description = "List drains: those unfinished, and the last few others.")
  void list(
      @Parameters(arity = "0..1", paramLabel = "ZONE", description = "Only this zone's.")
          @Nullable String zone,
      @Mixin ConnectionOptions connection,
      @Mixin Listing listing) {
    try (CustodyClient client = connection.open()) {
      String only = zone == null ? null : Sites.zone(client.directory(), zone);
      listing.print(
          "zone id state total moved left per_minute started reason",
          "No drains.",
          rows ->
              Sites.eachZone(
                  client,
                  only,
                  name -> {
                    for (DrainInfo it : await(client.zone(name).info()).getDrainsList()) {
                      DrainPlan plan = it.getPlan();
                      rows.add(
                          name,
                          plan.getId(),
                          it.getState(),
                          it.getTotal(),
                          it.getMoved(),
                          it.getLeft(),
                          plan.getPerMinute(),
                          Text.time(it.getStartedMs()),
                          plan.getReason());
                    }
                  }));
    }
  }

  @Command(
      name = "jobs",
      description = "List where a drain's jobs went, in a form that `move --file` reads.")
  int jobs(
      @Parameters(paramLabel = "ID", description = "The drain.") String id,
      @Option(
              names = "--zone",
              paramLabel = "ZONE",
              description = "The zone that it drained. Default: look for it.")
          @Nullable String zone,
      @Option(
              names = "--back",
              description = "Give that zone as each job's destination, to undo the drain.")
          boolean back,
      @Mixin ConnectionOptions connection,
      @Mixin Listing listing) {
    try (CustodyClient client = connection.open()) {
      String from = zone == null ? zoneOf(client, id) : Sites.zone(client.directory(), zone);
      var uncertain = new AtomicBoolean();
      boolean wasRunning = await(client.zone(from).drain(id)).getState() == DrainInfo.State.RUNNING;
      listing.print(
          "job to",
          "It has moved no job.",
          rows ->
              client
                  .zone(from)
                  .movedJobs(id)
                  .forEach(it -> {
                    rows.add(it.getJob(), back ? from : it.getTo());
                    uncertain.compareAndSet(false, it.getUncertain());
                  }));
      if (uncertain.get()) {
        System.err.println(
            "This list may be too long. Release 0.2.0 began the drain, and did not store which moves"
                + " were its own. A job that the same operator moved by name, with the drain's id"
                + " and reason, is listed too.");
      }
      if (wasRunning) {
        System.err.println(
            "The drain is still running, so more jobs may move. For a whole list, pause or cancel it, or wait for its end.");
      }
      return wasRunning && back ? Exit.NO_ANSWER : Exit.OK;
    }
  }

  /** Asks each zone for that drain, since a zone's status lists only its recent ones. */
  private static String zoneOf(CustodyClient client, String id) {
    var found = new ArrayList<String>();
    Sites.eachZone(
        client,
        null,
        name -> {
          if (find(client.zone(name), id).isPresent()) {
            found.add(name);
          }
        });
    if (found.isEmpty()) {
      throw Failure.badInput("no zone has a drain %s. See `custody drain list`", id);
    } else if (found.size() > 1) {
      throw Failure.badInput(
          "several zones have a drain %s: %s. Pass --zone ZONE", id, String.join(", ", found));
    }
    return found.getFirst();
  }

  private static Optional<DrainInfo> find(ZoneClient zone, String id) {
    try {
      return Optional.of(await(zone.drain(id)));
    } catch (CustodyException e) {
      if (e.code() == Status.Code.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Command(name = "watch", description = "Follow a drain to its end.")
  int watch(@Mixin ChosenDrain drain) {
    return drain.watch();
  }

  @Command(name = "pause", description = "Seal no more jobs until it is resumed.")
  void pause(@Mixin ChosenDrain drain) {
    drain.update(UpdateDrainRequest.newBuilder().setState(DrainInfo.State.PAUSED));
  }

  @Command(name = "resume", description = "Go on with a paused drain.")
  void resume(@Mixin ChosenDrain drain) {
    drain.update(UpdateDrainRequest.newBuilder().setState(DrainInfo.State.RUNNING));
  }

  @Command(name = "pace", description = "Change a drain's pace.")
  void pace(
      @Mixin ChosenDrain drain,
      @Option(
              names = "--per-minute",
              required = true,
              paramLabel = "N",
              description = "0 is uncapped.")
          int perMinute) {
    drain.update(UpdateDrainRequest.newBuilder().setPerMinute(checkPace(perMinute)));
  }

  @Command(
      name = "cancel",
      description =
          "End a drain, and ask for its sealed jobs back. Those that have moved stay moved.")
  void cancel(@Mixin ChosenDrain drain) {
    drain.update(UpdateDrainRequest.newBuilder().setState(DrainInfo.State.CANCELLED));
  }

  @Command(name = "reopen", description = "The same as `zone open`.")
  void reopen(
      @Parameters(paramLabel = "ZONE", description = "The zone.") String zone,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    new ZoneCommand().open(zone, connection, output);
  }

  static List<DrainInfo> unfinished(ZoneClient zone) {
    return await(zone.info()).getDrainsList().stream().filter(it -> !Drains.hasEnded(it)).toList();
  }

  /** The wire's pace is unsigned, so a negative one would mean "almost uncapped". */
  static int checkPace(int perMinute) {
    if (perMinute < 0) {
      throw Failure.badInput("a pace cannot be %d. Give a number of jobs a minute", perMinute);
    }
    return perMinute;
  }
}
