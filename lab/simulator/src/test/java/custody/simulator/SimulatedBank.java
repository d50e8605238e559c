package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Effect;
import custody.client.deliver.Bank;
import custody.client.deliver.Bank.Answer;
import custody.client.deliver.Bank.Line;
import custody.client.deliver.Bank.Outcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/** Pays each id once, checks what it is sent, and fails as it is told to. */
final class SimulatedBank {
  static final int TIMEOUT_MS = 2000;

  record Entry(String job, long step, Effect effect, Answer answer) {}

  /** By id, in the order of their answers. */
  final Map<String, Entry> books = new LinkedHashMap<>();

  /** Jobs whose payments it asks to retry, and those that make a whole request fail or hang. */
  final Set<String> retried = new HashSet<>();

  final Set<String> poisonous = new HashSet<>();
  final Set<String> hanging = new HashSet<>();

  boolean isDown;
  int rejectedPercent;
  int retriedPercent;
  int unansweredPercent;
  int busyPercent;
  int answerMs = 5;
  int requests;
  int repeats;

  private final Timeline time;
  private final Random random;
  private final Map<String, Long> lastSteps = new HashMap<>();
  private final Map<String, String> idsByPlace = new HashMap<>();

  SimulatedBank(Timeline time, long seed) {
    this.time = time;
    this.random = new Random(seed);
  }

  long count(String job) {
    return books.values().stream().filter(it -> it.job().equals(job)).count();
  }

  void post(List<Line> payments, Consumer<Bank.Result> done) {
    requests++;
    if (isDown) {
      time.after(1, () -> done.accept(new Bank.Unreachable("down")));
    } else if (busyPercent > 0 && random.nextInt(100) < busyPercent) {
      time.after(answerMs, () -> done.accept(new Bank.Busy("429", 1000L * random.nextInt(2))));
    } else if (payments.stream().anyMatch(it -> poisonous.contains(it.step().getJob()))) {
      time.after(answerMs, () -> done.accept(new Bank.Failed("500")));
    } else if (payments.stream().anyMatch(it -> hanging.contains(it.step().getJob()))) {
      time.after(TIMEOUT_MS, () -> done.accept(new Bank.Failed("timeout")));
    } else if (random.nextInt(100) < unansweredPercent) {
      // It may pay them even after the caller has given up.
      time.after(random.nextInt(2 * TIMEOUT_MS), () -> answerAll(payments));
      time.after(TIMEOUT_MS, () -> done.accept(new Bank.Failed("timeout")));
    } else {
      time.after(answerMs, () -> done.accept(new Bank.Answered(answerAll(payments))));
    }
  }

  private Map<String, Answer> answerAll(List<Line> payments) {
    var answers = new HashMap<String, Answer>();
    payments.forEach(line -> answers.put(line.id(), answer(line)));
    return answers;
  }

  private Answer answer(Line line) {
    String job = line.step().getJob();
    long step = line.step().getStep();
    assertThat(idsByPlace.computeIfAbsent(job + " " + step + " " + line.index(), _ -> line.id()))
        .as("a payment keeps its id")
        .isEqualTo(line.id());
    Entry earlier = books.get(line.id());
    if (earlier != null) {
      repeats++;
      assertThat(new Entry(job, step, line.effect(), earlier.answer())).isEqualTo(earlier);
      return earlier.answer();
    } else if (retried.contains(job) || random.nextInt(100) < retriedPercent) {
      return new Answer(Outcome.RETRY, "later", /* tellsJob= */ false);
    }
    if (!line.step().getInDoubt()) {
      assertThat(lastSteps.merge(job, step, Math::max)).as("the order of %s", job).isEqualTo(step);
    }
    Outcome outcome = random.nextInt(100) < rejectedPercent ? Outcome.REJECTED : Outcome.PAID;
    var answer = new Answer(outcome, "because", /* tellsJob= */ false);
    books.put(line.id(), new Entry(job, step, line.effect(), answer));
    return answer;
  }
}
