package dev.piton.cli.access;

import dev.piton.api.Policy;
import dev.piton.api.ServiceMethod;
import dev.piton.api.policy.PolicyChange;
import dev.piton.api.policy.PolicyService;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;

/** What the commands of this package share. */
final class PolicyCommands {
  private record Changed(long policyVersion) {}

  private PolicyCommands() {}

  static Policy readPolicy(Invocation invocation) {
    return PolicyService.READ.call(invocation.getClient(), invocation.getCaller(), true);
  }

  /** Prints nothing unless {@code json} is enabled. */
  static <Q> Policy changePolicy(
      Invocation invocation, ServiceMethod<Q, Policy> method, Q request, JsonOption json) {
    Policy policy =
        PolicyChange.changePolicy(invocation.getClient(), invocation.getCaller(), method, request);
    printVersion(invocation, policy, json);
    return policy;
  }

  static void printVersion(Invocation invocation, Policy policy, JsonOption json) {
    if (json.isEnabled()) {
      invocation.getStdout().printJson(new Changed(policy.version()));
    }
  }
}
