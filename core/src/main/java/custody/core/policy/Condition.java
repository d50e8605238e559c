package custody.core.policy;

import custody.api.Limits;
import custody.lineage.Labels;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.checker.CelStandardDeclarations;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.common.types.MapType;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelStandardFunctions;
import dev.cel.runtime.CelStandardFunctions.StandardFunction;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A compiled rule: a CEL condition over a job's labels and kind, and the two ends of a move. */
public final class Condition {
  private static final int MAX_PROBLEM_CHARS = 400;

  /** No macro loops, and {@code matches} is replaced by one that is bounded. */
  private static final Cel CEL =
      CelFactory.standardCelBuilder()
          .setOptions(CelOptions.current().maxExpressionCodePointSize(Limits.RULE_CHARS).build())
          .setStandardMacros(CelStandardMacro.HAS)
          .setStandardEnvironmentEnabled(false)
          .setStandardDeclarations(CelStandardDeclarations.newBuilder().build())
          .setStandardFunctions(
              CelStandardFunctions.newBuilder().excludeFunctions(StandardFunction.MATCHES).build())
          .addFunctionBindings(
              CelFunctionBinding.fromOverloads(
                  "matches", matches("matches"), matches("matches_string")))
          .addVar("labels", MapType.create(SimpleType.STRING, SimpleType.STRING))
          .addVar("kind", SimpleType.STRING)
          .addVar("from", SimpleType.STRING)
          .addVar("to", SimpleType.STRING)
          .setResultType(SimpleType.BOOL)
          .build();

  private final CelRuntime.@Nullable Program program;
  private final String problem;

  private Condition(CelRuntime.@Nullable Program program, String problem) {
    this.program = program;
    this.problem = problem;
  }

  /** A rule that is malformed, or could cost too much, has a {@link #problem}. */
  public static Condition of(String rule) {
    return compile(rule, RuleCost::check);
  }

  /** Only its patterns are bounded, as each is reached. This is for rules in format 1 entries. */
  public static Condition unchecked(String rule) {
    return compile(rule, _ -> {});
  }

  /** Why it fails on every job, or "". */
  public String problem() {
    return problem;
  }

  public Ruling evaluate(String kind, String labels, String from, String to) {
    if (program == null) {
      return Ruling.failed(problem);
    }
    try {
      var variables = Map.of("labels", Labels.decode(labels), "kind", kind, "from", from, "to", to);
      return program.eval(variables) instanceof Boolean holds
          ? Ruling.of(holds)
          : Ruling.failed("its value is neither true nor false");
    } catch (CelException e) {
      return Ruling.failed(describe(e));
    }
  }

  private static Condition compile(String rule, Consumer<CelAbstractSyntaxTree> check) {
    try {
      CelAbstractSyntaxTree tree = CEL.compile(rule).getAst();
      check.accept(tree);
      return new Condition(CEL.createProgram(tree), "");
    } catch (CelException | IllegalArgumentException e) {
      return new Condition(null, describe(e));
    }
  }

  private static CelFunctionBinding matches(String overload) {
    return CelFunctionBinding.from(
        overload,
        String.class,
        String.class,
        (text, pattern) -> Patterns.compile(pattern).matcher(text).find());
  }

  /** Messages quote the rule, so a long one loses its middle. */
  private static String describe(Exception e) {
    String text = String.valueOf(e.getMessage());
    if (text.codePointCount(0, text.length()) <= MAX_PROBLEM_CHARS) {
      return text;
    }
    return text.substring(0, text.offsetByCodePoints(0, MAX_PROBLEM_CHARS / 2))
        + "..."
        + text.substring(text.offsetByCodePoints(text.length(), -MAX_PROBLEM_CHARS / 2));
  }
}
