package custody.core.sink.restore;

import custody.core.Feature;
import custody.core.Format;
import custody.core.log.ClockReading;
import custody.core.log.ShardNote;
import custody.core.sink.ShardMetadata;
import custody.core.sink.time.Clocks;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The processes that run the shard's replicas. Each draws a random id as it starts, and a leader
 * that serves logs those ids. A process whose id is in the log has therefore run on this very data.
 * A start is cold unless that is so for a majority.
 */
public final class Processes {
  /** Far more than a shard has replicas. */
  private static final int MOST_LOGGED = 32;

  private final ShardMetadata metadata;
  private final Clocks clocks;
  private final Supplier<Format> format;

  /** The other replicas' newest answers to this leader. */
  private final Map<Integer, ClockReading> answers = new TreeMap<>();

  public Processes(ShardMetadata metadata, Clocks clocks, Supplier<Format> format) {
    this.format = format;
    this.metadata = metadata;
    this.clocks = clocks;
  }

  public void onAnswer(int replica, ClockReading answer) {
    answers.merge(replica, answer, (old, now) -> now.getRound() < old.getRound() ? old : now);
  }

  public boolean haveMostAnswered() {
    return holdsForMost(true, _ -> true);
  }

  /** Whether the newest answer of any other replica passes the test. */
  public boolean anyOther(Predicate<ClockReading> test) {
    return clocks.replicas().stream().map(answers::get).filter(Objects::nonNull).anyMatch(test);
  }

  /** Whether every other replica has answered, and its newest answer passes the test. */
  public boolean allOthers(Predicate<ClockReading> test) {
    return clocks.replicas().stream()
        .map(answers::get)
        .allMatch(answer -> answer != null && test.test(answer));
  }

  boolean areMostLogged() {
    return holdsForMost(
        metadata.process(clocks.process()) != null,
        answer -> metadata.process(answer.getProcess()) != null);
  }

  /** Whether most replicas pass. The others are judged by their newest answers. */
  public boolean holdsForMost(boolean leaderPasses, Predicate<ClockReading> test) {
    long others =
        clocks.replicas().stream()
            .map(answers::get)
            .filter(answer -> answer != null && test.test(answer))
            .count();
    return 2 * (others + (leaderPasses ? 1 : 0)) > clocks.replicas().size() + 1;
  }

  /** Call it only once the shard has resumed, since the next leader will take it that it has. */
  public void log() {
    log(clocks.replica(), clocks.process(), clocks.boot());
    answers.forEach((replica, answer) -> log(replica, answer.getProcess(), answer.getBoot()));
    dropUnownedOrigins();
    metadata.flush();
  }

  private void log(int replica, long id, long boot) {
    if (metadata.process(id) == null) {
      add(withSameClock(replica, boot).toBuilder().setId(id).setBoot(boot));
    }
    ShardNote.Process.Builder logged = metadata.process(id);
    if (logged != null
        && !logged.hasReplica()
        && boot != 0
        && format.get().has(Feature.CLOCK_NOTES)) {
      metadata.edit();
      logged.setReplica(replica);
    }
  }

  /**
   * A monotonic clock outlasts its processes, and so shows a leap while all were stopped. Clones of
   * a running machine share its boot, but each has a clock of its own. If the note does not say
   * whose each origin is, the lowest pays nothing early.
   */
  private ShardNote.Process withSameClock(int replica, long boot) {
    List<ShardNote.Process> ofBoot =
        metadata.note.getProcessesList().reversed().stream()
            .filter(it -> boot != 0 && it.getBoot() == boot)
            .toList();
    return ofBoot.stream()
        .filter(it -> it.hasReplica() ? it.getReplica() == replica : !isShared(boot))
        .findFirst()
        .or(() ->
            ofBoot.stream()
                .filter(it -> !it.hasReplica() && it.hasOriginMs())
                .min(Comparator.comparingLong(ShardNote.Process::getOriginMs)))
        .orElse(ShardNote.Process.getDefaultInstance());
  }

  private boolean isShared(long boot) {
    long others = answers.values().stream().filter(it -> it.getBoot() == boot).count();
    return others + (clocks.boot() == boot ? 1 : 0) > 1;
  }

  /** The origin of a process that has ended goes stale, and could later be taken as the lowest. */
  private void dropUnownedOrigins() {
    for (ShardNote.Process.Builder process : metadata.note.getProcessesBuilderList()) {
      if (process.hasOriginMs()
          && !process.hasReplica()
          && allOthers(_ -> true)
          && !mayBeRunning(process)) {
        metadata.edit();
        process.clearOriginMs();
      }
    }
  }

  private void add(ShardNote.Process.Builder process) {
    metadata.edit().addProcesses(process);
    if (metadata.note.getProcessesCount() > MOST_LOGGED) {
      IntStream.range(0, MOST_LOGGED)
          .filter(oldest -> !mayBeRunning(metadata.note.getProcesses(oldest)))
          .findFirst()
          .ifPresent(metadata.edit()::removeProcesses);
    }
  }

  /** A replica that has yet to answer this leader may still run its newest process. */
  private boolean mayBeRunning(ShardNote.ProcessOrBuilder process) {
    long id = process.getId();
    int replica = process.getReplica();
    return id == clocks.process()
        || anyOther(answer -> answer.getProcess() == id)
        || (clocks.replicas().contains(replica)
            && !answers.containsKey(replica)
            && newestOf(replica) == id);
  }

  private long newestOf(int replica) {
    return metadata.note.getProcessesList().stream()
        .filter(it -> it.hasReplica() && it.getReplica() == replica)
        .mapToLong(ShardNote.Process::getId)
        .reduce(0, (_, newer) -> newer);
  }
}
