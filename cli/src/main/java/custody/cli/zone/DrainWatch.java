package custody.cli.zone;

import static custody.client.CustodyClient.await;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainProgress;
import custody.api.LeftJob;
import custody.api.LinkInfo;
import custody.api.ZoneInfo;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.cli.output.ProgressBar;
import custody.cli.output.Table;
import custody.client.Polling;
import custody.client.ZoneClient;
import custody.core.zone.Drains;
import custody.core.zone.Governance;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Tells how a zone's drain is going. */
public record DrainWatch(String zone, ZoneClient source, Output output) {
  private static final int LEFT_JOBS_SHOWN = 20;

  /**
   * A step that is only slow, as on a worker that has just started, should not fail the command.
   */
  private static final Duration CANARIES_PATIENCE = Duration.ofSeconds(20);

  record Ending(DrainInfo drain, List<LeftJob> leftJobs) {
    boolean isComplete() {
      return hasMovedAll(drain) && drain.getCanariesInDoubtCount() == 0;
    }

    int exit() {
      return isComplete() ? Exit.OK : Exit.FAILED;
    }
  }

  static boolean hasMovedAll(DrainInfo drain) {
    return drain.getState() == DrainInfo.State.FINISHED && drain.getLeft() == 0;
  }

  /**
   * Shows progress until the drain ends. Its exit code is OK only if no job is left or in doubt.
   */
  public int follow(DrainInfo start) {
    return show(start).exit();
  }

  Ending show(DrainInfo start) {
    Ending ending = awaitEnding(() -> awaitCanaries(awaitEnd(start)), () -> leftJobs(start));
    output.show(ending, () -> print(ending));
    requireNoForgottenJobs();
    return ending;
  }

  /** A drain goes by the zone's own rows, and a restore may have lost some. */
  private void requireNoForgottenJobs() {
    ZoneInfo info = await(source.info());
    if (!info.getRestored().isEmpty() || info.getRecovery().getSearching()) {
      throw Failure.failed(
          "%s was restored, and may hold jobs that this drain could not see. Drain it again once `custody zone recover %s` has ended",
          zone, zone);
    }
  }

  /** For a drain that has ended, and cannot start again. */
  Ending ending(DrainInfo ended) {
    return new Ending(awaitCanaries(ended), leftJobs(ended));
  }

  private DrainInfo awaitCanaries(DrainInfo ended) {
    return hasMovedAll(ended) && ended.getCanariesInDoubtCount() > 0
        ? Polling.until(
            () -> await(source.drain(ended.getPlan().getId())),
            drain -> drain.getCanariesInDoubtCount() == 0,
            CANARIES_PATIENCE)
        : ended;
  }

  private List<LeftJob> leftJobs(DrainInfo drain) {
    return source.leftJobs(drain.getPlan().getId()).toList();
  }

  /** An eviction that starts again erases its names, so they count only if it has not. */
  static Ending awaitEnding(Supplier<DrainInfo> awaitEnd, Supplier<List<LeftJob>> names) {
    DrainInfo ended = awaitEnd.get();
    while (true) {
      List<LeftJob> left = names.get();
      DrainInfo now = left.size() == ended.getLeft() ? ended : awaitEnd.get();
      if (now.equals(ended)) {
        return new Ending(ended, left);
      }
      ended = now;
    }
  }

  void say(DrainInfo drain) {
    boolean isAskingBack = drain.getState() == DrainInfo.State.CANCELLED && drain.getSealed() > 0;
    output.say(
        drain,
        isAskingBack
            ? "%s It is asking for %s back, which cannot pay until their destinations answer. See `custody transfers`."
                .formatted(summary(drain), Text.count(drain.getSealed(), "sealed job"))
            : summary(drain));
  }

  private DrainInfo awaitEnd(DrainInfo start) {
    try (var progress = new ProgressBar("Draining " + zone, start.getTotal())) {
      var moved = new AtomicLong(-1);
      return Polling.until(
          () -> {
            DrainInfo drain = await(source.drain(start.getPlan().getId()));
            boolean isStill = moved.getAndSet(drain.getMoved()) == drain.getMoved();
            boolean paused = drain.getState() == DrainInfo.State.PAUSED;
            String obstacles = isStill && !paused ? obstacles(drain) : "";
            progress.update(
                drain.getMoved(),
                drain.getTotal(),
                paused ? "paused" : obstacles.isEmpty() ? rates(drain) : obstacles);
            return drain;
          },
          Drains::hasEnded,
          ChronoUnit.FOREVER.getDuration());
    }
  }

  /** "1.2 GB of 3.4 GB, 108.0 MB/s, 20.4 s left, limited by the links". */
  static String rates(DrainInfo drain) {
    var parts = new ArrayList<String>();
    DrainProgress progress = drain.getProgress();
    if (drain.getTotalBytes() > 0) {
      parts.add(Text.bytes(drain.getMovedBytes()) + " of " + Text.bytes(drain.getTotalBytes()));
    }
    if (progress.getBytesPerSecond() > 0) {
      parts.add(Text.bytes(progress.getBytesPerSecond()) + "/s");
    }
    if (progress.hasLeftMs()) {
      parts.add(Text.duration(progress.getLeftMs()) + " left");
    }
    switch (progress.getLimit()) {
      case PACE -> parts.add("limited by its pace");
      case SENDER -> parts.add("limited by this zone");
      case LINK -> parts.add("limited by the links");
      case DESTINATION -> parts.add("limited by the receivers");
      case WORKERS -> parts.add("limited by workers that may not run the jobs");
      case SINK -> parts.add("limited by the sink");
      case LIMIT_UNSPECIFIED, UNRECOGNIZED -> {}
    }
    return String.join(", ", parts);
  }

  /** What a drain that is not getting on may be waiting for. */
  private String obstacles(DrainInfo drain) {
    ZoneInfo info = await(source.info());
    var obstacles = new ArrayList<String>();
    if (!info.getSinkReachable()) {
      obstacles.add(zone + " cannot reach the sink");
    }
    List<String> to = drain.getPlan().getToList();
    for (LinkInfo link : info.getLinksList()) {
      String why = link.getSilent() ? "is silent" : link.getUnfit();
      if (!why.isEmpty()
          && !link.getWrittenOff()
          && (to.isEmpty() || to.contains(link.getZone()))) {
        obstacles.add(link.getZone() + " " + why);
      }
    }
    return String.join(", ", obstacles);
  }

  void print(Ending ending) {
    DrainInfo drain = ending.drain();
    List<LeftJob> left = ending.leftJobs();
    System.out.println(Text.printable(summary(drain)));
    printSome(drain, "LEFT BEHIND", left.stream().filter(job -> !job.getRuleFailed()).toList());
    if (drain.getRuleFailed() > 0) {
      System.out.println(
          "The rule failed on %s, which it did not move. Test for a label with has(labels.KEY)."
              .formatted(Text.count(drain.getRuleFailed(), "job")));
    }
    printSome(drain, "RULE FAILED ON", left.stream().filter(LeftJob::getRuleFailed).toList());
    if (drain.getCanariesInDoubtCount() > 0) {
      var table = new Table("MAY HAVE STOPPED", "IN");
      drain.getCanariesInDoubtList().forEach(job -> table.add(job.getJob(), job.getTo()));
      table.print();
      System.out.println(
          "No step of their kind has succeeded on their new workers. See `custody job show JOB`, and"
              + " mend those workers"
              + wayBack(drain.getPlan())
              + ".");
    }
  }

  private String wayBack(DrainPlan plan) {
    return plan.hasUndoes()
        ? ""
        : " or %srun `custody drain undo %s %s`"
            .formatted(
                Governance.isEviction(plan.getId()) ? "lift the stay rule and " : "",
                zone,
                Text.printable(plan.getId()));
  }

  private void printSome(DrainInfo drain, String heading, List<LeftJob> left) {
    if (!left.isEmpty()) {
      var table = new Table(heading, "WHY");
      left.stream().limit(LEFT_JOBS_SHOWN).forEach(job -> table.add(job.getJob(), job.getReason()));
      table.print();
    }
    if (left.size() > LEFT_JOBS_SHOWN) {
      System.out.println(
          Text.printable(
              "and %s more, which `custody drain watch %s %s --json` lists"
                  .formatted(
                      Text.number(left.size() - LEFT_JOBS_SHOWN), zone, drain.getPlan().getId())));
    }
  }

  private String summary(DrainInfo drain) {
    int pace = drain.getPlan().getPerMinute();
    String how =
        Drains.hasEnded(drain)
            ? "in " + Text.duration(Math.max(0, drain.getEndedMs() - drain.getStartedMs()))
            : pace == 0 ? "uncapped" : "at " + Text.number(pace) + " a minute";
    return "%s of %s is %s: %s of %s moved, %s.%s"
        .formatted(
            drain.getPlan().getId(),
            zone,
            Text.words(drain.getState()),
            Text.number(drain.getMoved()),
            Text.count(drain.getTotal(), "job"),
            how,
            drain.getUnsettled() == 0
                ? ""
                : " Up to %s more may yet move.".formatted(Text.number(drain.getUnsettled())));
  }
}
