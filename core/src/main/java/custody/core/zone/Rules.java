package custody.core.zone;

import custody.api.Head;
import custody.api.Limits;
import custody.api.Policy;
import custody.core.Inputs;
import custody.core.Lru;
import custody.core.Refused;
import custody.lineage.Labels;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.common.types.MapType;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelRuntime;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Evaluates policy rules. A drain asks the same question many times, so answers are remembered. */
public final class Rules {
  private record Question(String rule, String kind, String labels, String from, String to) {}

  /** Loaded only when a zone first meets a rule. No macro loops, which bounds the work. */
  private static final class Language {
    static final Cel CEL =
        CelFactory.standardCelBuilder()
            .setOptions(
                CelOptions.current()
                    .maxExpressionCodePointSize(Limits.RULE_CHARS)
                    .maxRegexProgramSize(1000)
                    .build())
            .setStandardMacros(CelStandardMacro.HAS)
            .addVar("labels", MapType.create(SimpleType.STRING, SimpleType.STRING))
            .addVar("kind", SimpleType.STRING)
            .addVar("from", SimpleType.STRING)
            .addVar("to", SimpleType.STRING)
            .setResultType(SimpleType.BOOL)
            .build();
  }

  private final Lru<String, Optional<CelRuntime.Program>> programs = new Lru<>(1024);
  private final Lru<Question, Boolean> answers = new Lru<>(8192);

  /** Throws {@link Refused} if the rule is not a valid condition. Safe on any thread. */
  public static void check(String name, String rule) {
    Inputs.atMost("the " + name + " rule", rule.length(), Limits.RULE_CHARS, "characters");
    try {
      if (!rule.isEmpty()) {
        compile(rule);
      }
    } catch (CelException e) {
      throw Refused.invalid(
          "the %s rule must be a CEL condition over labels, kind, from and to: %s"
              .formatted(name, e.getMessage()));
    }
  }

  /** An empty rule allows. One that fails, for instance on a missing label, does not. */
  public boolean allows(String rule, Head job, String from, String to) {
    return rule.isEmpty()
        || answers.get(
            new Question(rule, job.getKind(), job.getLabels(), from, to), this::evaluate);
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

  private boolean evaluate(Question question) {
    try {
      Optional<CelRuntime.Program> program = programs.get(question.rule(), Rules::tryCompile);
      var variables =
          Map.of(
              "labels",
              Labels.decode(question.labels()),
              "kind",
              question.kind(),
              "from",
              question.from(),
              "to",
              question.to());
      return program.isPresent() && Boolean.TRUE.equals(program.get().eval(variables));
    } catch (CelException _) {
      return false;
    }
  }

  private static Optional<CelRuntime.Program> tryCompile(String rule) {
    try {
      return Optional.of(compile(rule));
    } catch (CelException _) {
      return Optional.empty();
    }
  }

  private static CelRuntime.Program compile(String rule) throws CelException {
    return Language.CEL.createProgram(Language.CEL.compile(rule).getAst());
  }
}
