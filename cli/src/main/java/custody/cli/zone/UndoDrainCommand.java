package custody.cli.zone;

import static custody.client.CustodyClient.await;

import com.google.common.collect.Maps;
import custody.api.DrainInfo;
import custody.api.DrainName;
import custody.api.LinkInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Sites.LeftOut;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.client.ZoneClient;
import custody.core.zone.Drains;
import custody.core.zone.Governance;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody drain undo}. */
@Command(
    name = "undo",
    description = "Reopen a drained zone, and bring its jobs back.",
    footer =
        "%nIt needs only that zone's credentials. The other zones send the jobs, so that goes on if"
            + " this command is interrupted. Run it again to follow it, or to change its pace.")
final class UndoDrainCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "ZONE", description = "The zone that was drained.")
  String zone;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "ID",
      description = "The drain. Default: the zone's latest that moved a job.")
  @Nullable String id;

  @Option(names = "--per-minute", paramLabel = "N", description = "The pace. Default: 0, uncapped.")
  @Nullable Integer perMinute;

  @Option(names = "--dry-run", description = "Only count the jobs that would come back.")
  boolean dryRun;

  @Option(names = "--cancel", description = "Bring no more jobs back.")
  boolean cancel;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  /** {@code away} has the jobs that are still elsewhere, and that no zone's ending names. */
  private record Result(
      String undone,
      long moved,
      long back,
      Map<String, DrainWatch.Ending> zones,
      SortedMap<String, String> away) {}

  /** A zone that does not answer holds up no other. The command fails at its end. */
  private final LeftOut leftOut = new LeftOut();

  @Override
  public Integer call() {
    if (cancel && (dryRun || perMinute != null)) {
      throw Failure.badInput("--cancel goes with neither --dry-run nor --per-minute");
    }
    var _ = DrainCommand.checkPace(perMinute == null ? 0 : perMinute);
    try (CustodyClient client = connection.open()) {
      int exit = run(client, client.zone(Sites.zone(client.directory(), zone)));
      leftOut.throwIfAny();
      return exit;
    }
  }

  private int run(CustodyClient client, ZoneClient home) {
    if (cancel) {
      returnsOf(client, chosenDrain(home)).cancel(output);
      return Exit.OK;
    }
    DrainInfo undone = ReturnDrains.onceSettled(home, chosenDrain(home), connection.timeout());
    ReturnDrains returns = returnsOf(client, undone);
    Map<String, DrainInfo> counts = returns.count();
    if (dryRun) {
      output.say(
          Maps.transformValues(counts, DrainInfo::getTotal),
          "Of the %s that %s moved, %s would be asked back."
              .formatted(
                  Text.count(undone.getMoved(), "job"),
                  undone.getPlan().getId(),
                  Text.number(ReturnDrains.total(counts))));
      requireSettled(undone);
      return Exit.OK;
    }
    var _ = await(home.reopen());
    int exit = report(returns, undone, returns.endings(returns.run(counts, perMinute), output));
    mentionEarlierDrain(client, undone);
    requireSettled(undone);
    return exit;
  }

  private ReturnDrains returnsOf(CustodyClient client, DrainInfo undone) {
    var name = DrainName.newBuilder().setZone(zone).setId(undone.getPlan().getId());
    return new ReturnDrains(client, name.build(), peers(client.zone(zone), undone), leftOut);
  }

  private void requireSettled(DrainInfo undone) {
    if (undone.getUnsettled() > 0) {
      leftOut.throwIfAny();
      throw new Failure(
          Exit.NO_ANSWER,
          "%s of %s had not settled, so more jobs may be away. See `custody transfers`, and then run this command again."
              .formatted(Text.count(undone.getUnsettled(), "move"), undone.getPlan().getId()));
    }
  }

  /** The zone may have been emptied by several drains, as when the first was cancelled. */
  private void mentionEarlierDrain(CustodyClient client, DrainInfo undone) {
    latestDrain(await(client.zone(zone).info()).getDrainsList(), undone.getStartedMs())
        .ifPresent(earlier -> {
          long away = ReturnDrains.total(returnsOf(client, earlier).count());
          if (away > 0) {
            System.err.println(
                Text.printable(
                    "To bring back %1$s that %2$s moved before, run `custody drain undo %3$s %2$s`."
                        .formatted(Text.count(away, "job"), earlier.getPlan().getId(), zone)));
          }
        });
  }

  /** Of an operator's drains that began before this time, and may have moved a job. */
  private static Optional<DrainInfo> latestDrain(List<DrainInfo> drains, long beforeMs) {
    return drains.stream()
        .filter(it -> it.getStartedMs() < beforeMs)
        .filter(it -> it.getMoved() + it.getUnsettled() > 0 || !Drains.hasEnded(it))
        .filter(it -> !it.getPlan().hasUndoes() && !Governance.isEviction(it.getPlan().getId()))
        .max(Comparator.comparingLong(DrainInfo::getStartedMs));
  }

  /** The drain that an operator means by giving no id. It fails if that may be a later one. */
  static DrainInfo defaultDrain(String zone, List<DrainInfo> drains) {
    DrainInfo chosen =
        latestDrain(drains, Long.MAX_VALUE)
            .orElseThrow(() ->
                Failure.failed("%s lists no drain that moved a job. Give the drain's id", zone));
    for (DrainInfo later : drains) {
      boolean evicted = Governance.isEviction(later.getPlan().getId()) && later.getMoved() > 0;
      boolean closed =
          Drains.takesEverything(later.getPlan()) && !Drains.takesEverything(chosen.getPlan());
      if (later.getStartedMs() > chosen.getStartedMs() && (evicted || closed)) {
        throw Failure.failed(
            "%2$s came after %3$s, so it is not clear which you mean. Run `custody drain undo %1$s ID`",
            zone, later.getPlan().getId(), chosen.getPlan().getId());
      }
    }
    return chosen;
  }

  private DrainInfo chosenDrain(ZoneClient home) {
    DrainInfo drain =
        id != null ? await(home.drain(id)) : defaultDrain(zone, await(home.info()).getDrainsList());
    if (!Drains.hasEnded(drain)) {
      throw Failure.failed(
          "%2$s has not ended. Wait for it, or run `custody drain cancel %1$s %2$s`",
          zone, drain.getPlan().getId());
    }
    return drain;
  }

  /** The zones that the drain may have sent jobs to. */
  private static List<String> peers(ZoneClient home, DrainInfo undone) {
    List<String> to = undone.getPlan().getToList();
    return await(home.info()).getLinksList().stream()
        .filter(link -> link.getAdmitted() + link.getUnsettled() > 0 && !link.getWrittenOff())
        .map(LinkInfo::getZone)
        .filter(peer -> to.isEmpty() || to.contains(peer))
        .toList();
  }

  private int report(
      ReturnDrains returns, DrainInfo undone, Map<String, DrainWatch.Ending> endings) {
    long back = endings.values().stream().mapToLong(it -> it.drain().getMoved()).sum();
    var jobsAway = new JobsAway(zone, undone.getPlan().getId());
    var away = new TreeMap<String, String>();
    if (undone.getUnsettled() == 0 && back != undone.getMoved()) {
      try {
        away.putAll(jobsAway.find(returns.client()));
      } catch (CustodyException e) {
        leftOut.add("the search for jobs that are still away", e);
      }
      endings.values().forEach(it -> it.leftJobs().forEach(left -> away.remove(left.getJob())));
    }
    boolean isAwayKnown = undone.getUnsettled() == 0 && leftOut.isEmpty();
    output.show(
        new Result(undone.getPlan().getId(), undone.getMoved(), back, endings, away),
        () -> {
          returns.print(endings, output);
          System.out.println(
              Text.printable(
                  "%s is open. This brought back %s of the %s that %s moved."
                      .formatted(
                          zone,
                          Text.number(back),
                          Text.count(undone.getMoved(), "job"),
                          undone.getPlan().getId())));
          long named =
              away.size() + endings.values().stream().mapToLong(it -> it.leftJobs().size()).sum();
          if (isAwayKnown && back + named < undone.getMoved()) {
            System.out.printf(
                "%s of the others had ended, or had come back before.%n",
                Text.number(undone.getMoved() - back - named));
          }
          jobsAway.print(away);
        });
    return away.isEmpty() && endings.values().stream().allMatch(DrainWatch.Ending::isComplete)
        ? Exit.OK
        : Exit.FAILED;
  }
}
