package dev.piton.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PolicyDenialsTest {
  private static TrustRule createRule(String name) {
    return new TrustRule(
        name,
        0,
        new TrustRule.Condition("i", "a", Map.of("k", "v")),
        new TrustRule.Grant("s", List.of(), List.of(), false),
        null);
  }

  private static List<String> listRuleNames(Policy policy) {
    return policy.rules().stream().map(TrustRule::name).toList();
  }

  @Test
  void dropsTheRulesThatALaterHistoryRemovedAndGrantsNoneOfItsOwn() {
    Policy own = Policy.EMPTY.withRule(createRule("kept")).withRule(createRule("removed"));
    Policy other = own.withoutRule("removed").withRule(createRule("added"));

    assertThat(listRuleNames(own.withDenialsOf(other, true))).containsExactly("kept");
    assertThat(own.withDenialsOf(other, true).version()).isGreaterThan(other.version());
    assertThat(own.withDenialsOf(other, false)).isEqualTo(own);
  }

  @Test
  void keepsARuleThatWasAddedAfterATrialRestore() {
    Policy trial = Policy.EMPTY.withRule(createRule("old"));
    Policy own = trial.withRule(createRule("new"));

    assertThat(own.withDenialsOf(trial, true)).isEqualTo(own);
  }

  @Test
  void keepsARuleWhoseVersionATrialRestoreUsedForAnotherChange() {
    Policy fork = Policy.EMPTY.withRule(createRule("removed")).withLogEntry(1, 0);
    Policy trial = fork.withoutRule("removed").withLogEntry(2, 0);
    Policy own = fork.withRule(createRule("new")).withLogEntry(3, 0);

    assertThat(listRuleNames(own.withDenialsOf(trial, true))).containsExactly("new");
  }
}
