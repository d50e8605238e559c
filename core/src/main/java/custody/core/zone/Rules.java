package custody.core.zone;

import custody.api.Head;
import custody.api.Limits;
import custody.api.Policy;
import custody.core.Inputs;
import custody.core.Lru;
import custody.core.Refused;
import custody.core.policy.Condition;
import custody.core.policy.Ruling;
import org.jspecify.annotations.Nullable;

/** Evaluates policy rules. A drain asks the same question many times, so answers are remembered. */
public final class Rules {
  /** Enough for the longest rules of 40 zones, or ordinary ones of thousands. */
  private static final int CACHED_RULE_CHARS = 512 << 10;

  private static final int CHARS_BESIDE_RULE = 64;

  private record Question(String rule, String kind, String labels, String from, String to) {}

  private record Compiled(Condition condition, int chars) {}

  private final Lru<String, Compiled> compiled = new Lru<>(CACHED_RULE_CHARS, Compiled::chars);
  private final Lru<Question, Ruling> answers = new Lru<>(8192);

  /** Throws {@link Refused} if the rule is malformed or could cost too much. Safe on any thread. */
  public static void check(String name, String rule) {
    Inputs.atMost("the " + name + " rule", rule.length(), Limits.RULE_CHARS, "characters");
    String problem = rule.isEmpty() ? "" : Condition.of(rule).problem();
    if (!problem.isEmpty()) {
      throw Refused.invalid(
          "the %s rule must be a CEL condition over labels, kind, from and to: %s"
              .formatted(name, problem));
    }
  }

  /** An empty rule allows. One that {@link #check} refuses, as a peer's may be, always fails. */
  public Ruling judge(String rule, Head job, String from, String to) {
    if (rule.isEmpty()) {
      return Ruling.of(true);
    }
    return rule.length() > Limits.RULE_CHARS
        ? Ruling.failed("it is over " + Limits.RULE_CHARS + " characters long")
        : answers.get(new Question(rule, job.getKind(), job.getLabels(), from, to), this::evaluate);
  }

  public boolean allows(String rule, Head job, String from, String to) {
    return judge(rule, job, from, to).allows();
  }

  /** Why the zone's policy would not admit the job, or null if it would. */
  public @Nullable String objectionToEntry(Policy policy, Head job, String from, String to) {
    if (!allows(policy.getEnter(), job, from, to)) {
      return forbids(to, policy, "enter");
    }
    return objectionToStay(policy, job, to);
  }

  @Nullable String objectionToStay(Policy policy, Head job, String zone) {
    return allows(policy.getStay(), job, zone, zone) ? null : forbids(zone, policy, "stay");
  }

  @Nullable String objectionToExit(Policy policy, Head job, String from, String to) {
    return allows(policy.getLeave(), job, from, to) ? null : forbids(from, policy, "leave");
  }

  private static String forbids(String zone, Policy policy, String rule) {
    return "forbidden by the " + rule + " rule of " + zone + "'s policy " + policy.getVersion();
  }

  private Ruling evaluate(Question asked) {
    return compiled
        .get(
            asked.rule(),
            rule -> new Compiled(Condition.of(rule), rule.length() + CHARS_BESIDE_RULE))
        .condition()
        .evaluate(asked.kind(), asked.labels(), asked.from(), asked.to());
  }
}
