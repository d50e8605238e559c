package custody.core.policy;

import custody.api.Limits;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.types.SimpleType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds the work of evaluating a rule on the worst job, from its syntax tree. The language has no
 * loops, and a job's kind and labels have limits, so the size of every value is bounded too.
 */
final class RuleCost {
  /** A step handles one character, or one instruction of a pattern at one character. */
  private static final long MAX_STEPS = 500_000;

  private final CelAbstractSyntaxTree tree;
  private long steps;
  private long compiling;

  private RuleCost(CelAbstractSyntaxTree tree) {
    this.tree = tree;
  }

  /** Throws {@link IllegalArgumentException} if the rule costs too much, or has a bad pattern. */
  static void check(CelAbstractSyntaxTree tree) {
    var _ = new RuleCost(tree).size(tree.getExpr());
  }

  /** Counts the steps of an expression, and returns the most characters that its value can hold. */
  private long size(CelExpr expr) {
    long size =
        switch (expr.getKind()) {
          case CONSTANT -> size(expr.constant());
          case IDENT -> isLabels(expr) ? Limits.LABELS_CHARS : Limits.NAME_CHARS;
          case SELECT -> part(expr.select().operand());
          case CALL -> call(expr.call());
          case LIST -> sum(expr.list().elements().stream());
          case MAP ->
              sum(expr.map().entries().stream().flatMap(one -> Stream.of(one.key(), one.value())));
          case STRUCT -> sum(expr.struct().entries().stream().map(entry -> entry.value()));
          case COMPREHENSION, NOT_SET -> throw new IllegalArgumentException("it may not loop");
        };
    return tree.getType(expr.id()).filter(SimpleType.BOOL::equals).isPresent() ? 1 : size;
  }

  private static long size(CelConstant constant) {
    return switch (constant.getKind()) {
      case STRING_VALUE -> 1L + constant.stringValue().length();
      case BYTES_VALUE -> 1L + constant.bytesValue().size();
      default -> 1;
    };
  }

  private long call(CelExpr.CelCall call) {
    List<CelExpr> operands = Stream.concat(call.target().stream(), call.args().stream()).toList();
    return switch (call.function()) {
      case "matches" -> spend(size(operands.getFirst()) * instructions(operands.getLast()));
      case "contains" -> spend(size(operands.getFirst()) * size(operands.getLast()));
      case "_[_]" -> spend(size(operands.getLast())) + part(operands.getFirst());
      // A number or a time can be longer as text than as a literal.
      case "string" -> Math.max(Limits.NAME_CHARS, spend(sum(operands.stream())));
      // Parsing a number is quadratic in its digits.
      case "double", "duration" -> {
        long digits = sum(operands.stream());
        yield Math.min(digits, spend(digits * digits));
      }
      default -> spend(sum(operands.stream()));
    };
  }

  private long instructions(CelExpr pattern) {
    if (pattern.getKind() != Kind.CONSTANT) {
      throw new IllegalArgumentException("the pattern of matches must be one quoted string");
    }
    String text = pattern.constant().stringValue();
    compiling += PatternCost.of(text);
    if (compiling > PatternCost.MAX) {
      throw new IllegalArgumentException("the pattern " + text + " " + Patterns.TOO_BIG);
    }
    return Patterns.compile(text).programSize();
  }

  /** Of one value in a map or a list. */
  private long part(CelExpr whole) {
    return isLabels(whole) ? Limits.NAME_CHARS : size(whole);
  }

  private long sum(Stream<CelExpr> parts) {
    return 1 + parts.mapToLong(this::size).sum();
  }

  private long spend(long more) {
    steps += more;
    if (steps > MAX_STEPS) {
      throw new IllegalArgumentException(
          "it could need more than %d operations for one job; use fewer or smaller patterns, and shorter text"
              .formatted(MAX_STEPS));
    }
    return more;
  }

  private static boolean isLabels(CelExpr expr) {
    return expr.getKind() == Kind.IDENT && expr.ident().name().equals("labels");
  }
}
