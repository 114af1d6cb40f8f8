package dev.piton.store;

import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.testing.Conditions.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.Policy;
import dev.piton.api.Scope;
import dev.piton.api.ServiceMethod;
import dev.piton.api.TokenInfo;
import dev.piton.api.TrustRule;
import dev.piton.api.policy.PolicyChange;
import dev.piton.api.policy.PolicyService;
import dev.piton.model.ErrorCode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change of the policy has its effect once, in the admin's order, and by a confirmed clock. */
class PolicyChangeTest extends ClusterTestBase {
  private static final TrustRule RULE = createRule("{\"keys\":[{\"kid\":\"1\"}]}");

  private static TrustRule createRule(String keySet) {
    return new TrustRule(
        "ci",
        0,
        new TrustRule.Condition("https://issuer.invalid", "piton", Map.of("sub", "job")),
        new TrustRule.Grant("ci", List.of(), List.of(), false),
        keySet);
  }

  @BeforeEach
  void waitForClusterVersion() {
    Lands.landOnTip(store, FileEdit.writeText("file", "text"));
    waitUntil(() -> PolicyChange.READ_BASE.call(store, ADMIN, true).supportsApply());
  }

  private <Q> PolicyChange createChange(ServiceMethod<Q, Policy> method, Q request, Instant time) {
    return new PolicyChange(
        readPolicy().version(),
        PolicyChange.createId(),
        time.toEpochMilli(),
        method.name(),
        method.requestCodec().encode(request));
  }

  private Policy readPolicy() {
    return PolicyService.READ.call(store, ADMIN, true);
  }

  private Policy applyChange(PolicyChange change) {
    return PolicyChange.APPLY.call(store, ADMIN, change);
  }

  @Test
  void repeatedChangeHasNoEffectUnderAnyLeader() {
    PolicyChange addition = createChange(PolicyService.ADD_RULE, RULE, Instant.now());
    applyChange(addition);
    Policy expected = PolicyChange.changePolicy(store, ADMIN, PolicyService.REMOVE_RULE, "ci");
    cluster.changeLeader(1, 0);
    store = cluster.getStore(1);

    assertThat(applyChange(addition)).isEqualTo(expected);
    assertThat(readPolicy().rules()).isEmpty();
  }

  @Test
  void delayedChangeIsOvertakenOnlyByOneOfItsTarget() {
    PolicyChange addition = createChange(PolicyService.ADD_RULE, RULE, Instant.now());
    PolicyChange revocation = createChange(PolicyService.REVOKE_SUBJECT, "ci", Instant.now());
    assertFailsWith(
        ErrorCode.NOT_FOUND,
        () -> PolicyChange.changePolicy(store, ADMIN, PolicyService.REMOVE_RULE, "ci"));

    assertFailsWith(ErrorCode.CONFLICT, () -> applyChange(addition));
    assertThat(applyChange(revocation).revocations().subjects()).containsKey("ci");
    assertThat(readPolicy().rules()).isEmpty();
  }

  @Test
  void changeThatIsOlderThanTheLogIsRefused() {
    PolicyChange addition = createChange(PolicyService.ADD_RULE, RULE, Instant.now());
    applyChange(addition);
    PolicyService.REMOVE_RULE.call(store, ADMIN, "ci");
    for (int index = 0; index < 300; index++) {
      PolicyService.REVOKE_TOKEN.call(store, ADMIN, "id-" + index);
    }

    assertFailsWith(ErrorCode.CONFLICT, () -> applyChange(addition));
  }

  @Test
  void revocationWithoutAMajorityTimeNeedsTheSenderToConfirmAClock() {
    Instant rightTime = Instant.now().plusSeconds(600);
    cluster.latestTimeWithoutMajority = rightTime;

    assertFailsWith(
        ErrorCode.UNAVAILABLE, () -> PolicyService.REVOKE_SUBJECT.call(store, ADMIN, "ci"));
    Policy policy = applyChange(createChange(PolicyService.REVOKE_SUBJECT, "ci", rightTime));

    assertThat(policy.revocations().subjects()).containsEntry("ci", rightTime.toEpochMilli());
  }

  @Test
  void ruleKeepsItsTokensOnlyWhileItLosesNoKey() {
    long version =
        requireNonNull(PolicyService.ADD_RULE.call(store, ADMIN, RULE).findRule("ci")).version();
    Caller job =
        new Caller(
            "ci",
            Scope.READ,
            "token",
            null,
            new TokenInfo("id", 1, false, new TokenInfo.RuleVersion("ci", version)));

    TrustRule extended = createRule("{\"keys\":[{\"kid\":\"2\"},{\"kid\":\"1\"}]}");
    assertThat(PolicyService.ADD_RULE.call(store, ADMIN, extended).findRevocation(job)).isNull();
    TrustRule replaced = createRule("{\"keys\":[{\"kid\":\"2\"}]}");
    assertThat(PolicyService.ADD_RULE.call(store, ADMIN, replaced).findRevocation(job)).isNotNull();
  }
}
