package custody.cli.job;

import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import custody.api.Shards;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.cli.output.ProgressBar;
import custody.client.CustodyClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Makes one call for each of many jobs, a window at a time, and accounts for every one. */
final class Bulk {
  // Each zone has its own window, so a file that is sorted by zone keeps them all busy.
  static final int WINDOW = 4000;
  private static final int ALL_WINDOWS = 32_000;

  private static final int PROBLEMS_SHOWN = 100;
  private static final String HELD_UP = "held up";

  /** A job, and the line that named it, or 0 if it came from no file. */
  interface Item {
    String job();

    long line();

    /** The zone that it puts the job in, or "" if there is none. */
    default String zone() {
      return "";
    }

    /** What the windows of all zones share. */
    default int allWindows() {
      return ALL_WINDOWS;
    }

    /** How much of the window its call takes. */
    default int weight() {
      return 1;
    }
  }

  /** How one call ended. */
  record Outcome(String name, String detail, int exitCode) {
    static Outcome good(String name) {
      return new Outcome(name, "", Exit.OK);
    }

    static Outcome bad(String name, String detail) {
      return new Outcome(name, detail, Exit.FAILED);
    }

    /** No call was made, since some site did not answer beforehand. Other calls may succeed. */
    static Outcome heldUp(String detail) {
      return new Outcome(HELD_UP, detail, Exit.NO_ANSWER);
    }

    private static Outcome of(Throwable error) {
      Failure failure = Errors.explain(error);
      return switch (failure.exitCode()) {
        case Exit.NO_ANSWER -> new Outcome("unanswered", Errors.messageOf(failure), Exit.NO_ANSWER);
        case Exit.BUG -> new Outcome("failed", Errors.messageOf(failure), Exit.BUG);
        default -> bad("refused", Errors.messageOf(failure));
      };
    }
  }

  private record Problem(long line, String job, String outcome, String detail) {}

  private record Summary(long total, Map<String, Long> outcomes, List<Problem> problems) {}

  private final long total;
  private final Shards shards;
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<Problem> problems = new ArrayList<>();
  private int exitCode = Exit.OK;

  private Bulk(long total, Shards shards) {
    this.total = total;
    this.shards = shards;
  }

  static <T extends Item> Bulk run(
      String label, Shards shards, List<T> items, Function<T, CompletableFuture<Outcome>> call) {
    var bulk = new Bulk(items.size(), shards);
    Collection<List<T>> byZone = items.stream().collect(groupingBy(Item::zone)).values();
    int window =
        items.isEmpty()
            ? 0
            : Math.clamp(items.getFirst().allWindows() / byZone.size(), CallWindow.LEAST, WINDOW);
    try (var progress = new ProgressBar(label, items.size())) {
      byZone.stream()
          .map(some ->
              runAsync(() -> bulk.feed(some, window, call, progress), Thread::startVirtualThread))
          .toList()
          .forEach(CustodyClient::await);
    }
    return bulk;
  }

  /**
   * Once a call goes unanswered it starts no more for that shard's jobs, since each window would
   * wait as long again. A silent zone soon has that effect on every shard, but only for its own
   * rows.
   */
  private <T extends Item> void feed(
      List<T> items, int size, Function<T, CompletableFuture<Outcome>> call, ProgressBar progress) {
    var window = new CallWindow(size, System::nanoTime);
    Set<Integer> givenUp = ConcurrentHashMap.newKeySet();
    for (T item : items) {
      window.open(item.weight());
      int shard = shards.indexOf(item.job());
      CompletableFuture<Outcome> outcome =
          givenUp.contains(shard)
              ? CompletableFuture.completedFuture(Outcome.good("not tried"))
              : call.apply(item).exceptionally(Outcome::of);
      var _ =
          outcome.thenAccept(ended -> {
            if (ended.exitCode() >= Exit.NO_ANSWER && !ended.name().equals(HELD_UP)) {
              givenUp.add(shard);
            }
            count(item, ended);
            progress.advance();
            window.onAnswered(item.weight());
          });
    }
    window.awaitAllAnswers();
  }

  /** Reports a dry run. */
  static int checked(List<?> items, String noun, Output output) {
    output.say(
        Map.of("total", items.size()),
        "The file lists %s, and has no bad line.".formatted(Text.count(items.size(), noun)));
    return Exit.OK;
  }

  private synchronized void count(Item item, Outcome outcome) {
    counts.merge(outcome.name(), 1L, Long::sum);
    if (outcome.exitCode() != Exit.OK) {
      problems.add(new Problem(item.line(), item.job(), outcome.name(), outcome.detail()));
      exitCode = Math.max(exitCode, outcome.exitCode());
    }
  }

  /** Prints what happened, and returns the exit code. */
  int report(Output output) {
    return report("job", output);
  }

  synchronized int report(String noun, Output output) {
    problems.sort(Comparator.comparingLong(Problem::line).thenComparing(Problem::job));
    output.show(new Summary(total, counts, problems), () -> print(noun));
    return exitCode;
  }

  private void print(String noun) {
    for (Problem problem : problems.stream().limit(PROBLEMS_SHOWN).toList()) {
      String place = problem.line() == 0 ? "" : "line " + problem.line() + ": ";
      System.out.println(
          Text.printable(
              place + problem.job() + ": " + problem.outcome() + ": " + problem.detail()));
    }
    if (problems.size() > PROBLEMS_SHOWN) {
      System.out.printf("and %d more, which --json lists%n", problems.size() - PROBLEMS_SHOWN);
    }
    String outcomes =
        counts.entrySet().stream()
            .map(count -> Text.number(count.getValue()) + " " + count.getKey())
            .collect(joining(", "));
    System.out.println(Text.count(total, noun) + (total == 0 ? "." : ": " + outcomes + "."));
    if (exitCode == Exit.NO_ANSWER) {
      System.out.println("See `custody status`, then run this again: nothing is done twice.");
    }
  }
}
