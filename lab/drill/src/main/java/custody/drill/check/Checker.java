package custody.drill.check;

import custody.api.Federation;
import custody.api.Head;
import custody.api.Shards;
import custody.drill.DrillException;
import custody.drill.Parallel;
import custody.drill.record.Ended;
import custody.drill.record.JobFacts;
import custody.drill.record.RecordFiles;
import custody.drill.scenario.Op;
import custody.drill.scenario.ScenarioReader;
import custody.lineage.Succession;
import custody.transport.FederationFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Checks promises 1 to 4 against a drill's raw record, and nothing else. */
public final class Checker {
  /** Of the record, as compressed. A part takes some ten times as much of the heap. */
  private static final long BYTES_PER_PART = 4 << 20;

  private static final int MAX_PARTS = 900;
  private static final long HEAP_BYTES_PER_THREAD = 256 << 20;

  private final Timeline timeline;
  private final Findings findings = new Findings();
  private final InstructionChecks instructions = new InstructionChecks(findings);
  private final TakeoverChecks takeovers;

  private Checker(Timeline timeline) {
    this.timeline = timeline;
    this.takeovers = new TakeoverChecks(timeline, findings);
  }

  /** Checks the record in a directory, and writes report.json there. */
  public static Report check(Path directory) {
    var files = new RecordFiles(directory);
    try (InputStream scenario = Files.newInputStream(files.scenario())) {
      Federation federation = FederationFile.read(files.federation());
      String text = ScenarioReader.text(scenario);
      var timeline = new Timeline(ScenarioReader.parse(text, Shards.of(federation)));
      Report report = new Checker(timeline).check(files, federation);
      Files.writeString(files.report(), report.toJson() + "\n");
      return report;
    } catch (IOException e) {
      throw new DrillException(
          "Cannot check " + directory + " (" + e + "). Name the directory of a drill.", e);
    }
  }

  private Report check(RecordFiles files, Federation federation) throws IOException {
    List<ShardChecks> shards =
        timeline.scenario.shards().sites().stream()
            .map(shard -> new ShardChecks(shard, timeline, findings))
            .toList();
    int parts = partCount(files.directory());
    try (var shuffle = new Shuffle(Files.createTempDirectory(files.directory(), "sort"), parts)) {
      Parallel.run(
          new Sorter(files, timeline, shuffle, findings).tasks(federation, shards), threads());
      checkComplete(files);
      shards.forEach(ShardChecks::checkEnd);
      var lateness = new Lateness(timeline);
      try (var drained = new DrainedJobsFile(files.drainedJobs(), timeline)) {
        Parallel.run(shuffle.tasks(facts -> checkJob(facts, lateness, drained)), threads());
      }
      return new Reporter(timeline, findings, lateness, takeovers, instructions).report();
    }
  }

  private void checkComplete(RecordFiles files) {
    Ended ended = timeline.ended;
    if (ended == null) {
      throw new DrillException("The drill in " + files.directory() + " never ended. Run it again.");
    }
    ended.getMissingList().forEach(it -> findings.violation(Check.EVIDENCE_COMPLETE, "", "%s", it));
  }

  private void checkJob(JobFacts facts, Lateness lateness, DrainedJobsFile drained) {
    Op.Create creator = timeline.scenario.jobs().creator(facts.getJob());
    if (creator == null) {
      // A cluster that was already running may have jobs of its own.
      return;
    }
    findings.jobs.increment();
    findings.accepted.add(facts.getPaymentsCount());
    Head head = facts.getAtSink().getHead();
    if (Succession.opensEpoch(head.getType())) {
      findings.heldByZone.merge(head.getZone(), 1L, Long::sum);
    }
    PaymentChecks.checkSeen(facts, findings);
    Chain chain = Chain.check(facts, findings);
    if (chain != null) {
      var history = History.of(facts, creator, chain);
      List<MoveAttempts> moves = MoveAttempts.of(history);
      new PaymentChecks(timeline, findings).check(history);
      new ReplyChecks(timeline, findings).check(history, moves);
      takeovers.check(history);
      if (!takeovers.isStranded(history)) {
        new SettlementChecks(timeline, findings).check(history, moves);
        instructions.check(
            history.job(),
            facts.getCallsList(),
            history.ledger().payments(),
            timeline.measuredFromUs());
      }
      new MoveTally(timeline, findings).count(history, moves);
      lateness.measure(history);
      drained.add(history);
    }
  }

  private static int partCount(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      long bytes = files.mapToLong(file -> file.toFile().length()).sum();
      return Math.clamp(bytes / BYTES_PER_PART, threads(), MAX_PARTS);
    }
  }

  private static int threads() {
    Runtime runtime = Runtime.getRuntime();
    return Math.clamp(
        runtime.maxMemory() / HEAP_BYTES_PER_THREAD,
        1,
        Math.min(32, runtime.availableProcessors()));
  }
}
