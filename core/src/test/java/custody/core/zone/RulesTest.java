package custody.core.zone;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Head;
import custody.api.Limits;
import custody.api.Policy;
import custody.core.Refused;
import custody.core.policy.Ruling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RulesTest {
  private static final Head JOB =
      Head.newBuilder().setKind("settle").setLabels("region=eu").build();

  private final Rules rules = new Rules();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "``; true",
        "labels.region == 'eu'; true",
        "labels.region == 'us'; false",
        "kind == 'settle' && from == 'z1' && to == 'z2'; true",
        "labels.missing != 'x'; false",
        "!('missing' in labels); true",
        "kind.matches('^set+le$') && matches(labels.region, '(?i)U'); true",
        "kind.matches('^x'); false",
        "not a rule; false"
      })
  void aRuleAllowsOnlyWhenItIsEmptyOrTrue(String rule, boolean allowed) {
    assertThat(rules.allows(rule, JOB, "z1", "z2")).isEqualTo(allowed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"labels.region ==", "kind", "colour == 'red'", "labels.all(key, true)"})
  void aBrokenRuleIsRefusedByName(String rule) {
    assertThatThrownBy(() -> Rules.check("enter", rule))
        .isInstanceOf(Refused.class)
        .hasMessageStartingWith("the enter rule must be");
  }

  /** A peer's rule is evaluated by this zone's leader, which an overflow would stop. */
  @ParameterizedTest
  @ValueSource(strings = {"1+", "(", "!", "[", "true&&", "to.a.", "true?true:", "-"})
  void theDeepestRuleThatFitsDoesNotOverflowTheStack(String piece) {
    String rule = piece.repeat(Limits.RULE_CHARS / piece.length() - 4) + "1==0";
    assertThatCode(() -> rules.allows(rule, JOB, "z1", "z2")).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "kind.matches('^(?!us).*'); is not valid RE2",
        "true || kind.matches('eu('); is not valid RE2",
        "kind.matches('a{1000}'); is too big",
        "kind.matches('((a{1000}){1000}){1000}'); is too big",
        "matches(kind, '(?i)\\u1c80'); is too big",
        "kind.matches(labels.region); must be one quoted string",
        "kind.matches('(a{1000})' + '{1000}'); must be one quoted string"
      })
  void aBadPatternIsRefusedWhenSetAndFailsInAPeersRule(String rule, String problem) {
    assertThatThrownBy(() -> Rules.check("stay", rule)).hasMessageContaining(problem);
    assertThat(rules.judge(rule, JOB, "z1", "z2").failure()).contains(problem);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kind.matches('(.?){200}x')",
        "(kind+kind+kind+kind).contains(kind+kind+kind+kind)",
        "double(kind+kind+kind+kind) > 0.0"
      })
  void partsThatAreEachAllowedCanTogetherCostTooMuch(String part) {
    Rules.check("stay", part);
    assertThatThrownBy(() -> Rules.check("stay", String.join("||", nCopies(20, part))))
        .hasMessageContaining("operations for one job");
  }

  @Test
  void aPatternForEachOfFortyCountriesIsWithinTheBound() {
    String part = "labels.account.matches('^DE[0-9]{2}[A-Z0-9]{11,30}$')";
    assertThatCode(() -> Rules.check("stay", String.join("||", nCopies(40, part))))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "(?:", "(?:a{0,400}|", "(a*"})
  void theDeepestPatternsDoNotOverflowTheStack(String open) {
    for (int depth = 1;
        depth * (open.length() + 2) < Limits.RULE_CHARS - 20;
        depth += 1 + depth / 8) {
      String rule = "kind.matches('" + open.repeat(depth) + ")*".repeat(depth) + "')";
      assertThatCode(() -> rules.allows(rule, JOB, "z1", "z2")).doesNotThrowAnyException();
    }
  }

  @Test
  void aRuleThatFailsNeitherAllowsNorForbids() {
    Ruling ruling = rules.judge("labels.hold == 'true'", JOB, "z1", "z1");
    assertThat(ruling.allows()).isFalse();
    assertThat(ruling.forbids()).isFalse();
    assertThat(ruling.failure()).contains("hold");
  }

  @Test
  void entryNeedsTheStayRuleToo() {
    Policy policy = Policy.newBuilder().setVersion(3).setStay("labels.region == 'us'").build();
    assertThat(rules.objectionToEntry(policy, JOB, "z1", "z2"))
        .isEqualTo("forbidden by the stay rule of z2's policy 3");
  }
}
