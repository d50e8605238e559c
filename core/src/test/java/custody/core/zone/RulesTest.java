package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Head;
import custody.api.Limits;
import custody.api.Policy;
import custody.core.Refused;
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

  /** A peer's rule is evaluated while the log is applied, where an overflow would stop the zone. */
  @ParameterizedTest
  @ValueSource(strings = {"1+", "(", "!", "[", "true&&", "to.a.", "true?true:", "-"})
  void theDeepestRuleThatFitsDoesNotOverflowTheStack(String piece) {
    String rule = piece.repeat(Limits.RULE_CHARS / piece.length() - 4) + "1==0";
    assertThatCode(() -> rules.allows(rule, JOB, "z1", "z2")).doesNotThrowAnyException();
  }

  @Test
  void entryNeedsTheStayRuleToo() {
    Policy policy = Policy.newBuilder().setVersion(3).setStay("labels.region == 'us'").build();
    assertThat(rules.objectionToEntry(policy, JOB, "z1", "z2"))
        .isEqualTo("forbidden by the stay rule of z2's policy 3");
  }
}
