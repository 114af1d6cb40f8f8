package dev.piton.api;

import org.jspecify.annotations.Nullable;

/**
 * The claims of a verified token by which the policy can revoke it.
 *
 * @param id the {@code jti} claim; null in a token of release 0.6.0
 * @param issueTimeMillis 0 in a token of release 0.6.0
 * @param isHost whether a host may join with the token
 * @param rule the rule under which the token was exchanged, or null
 * @param keyId that of the signing key; null for a token that a node has signed
 */
public record TokenInfo(
    @Nullable String id,
    long issueTimeMillis,
    boolean isHost,
    @Nullable RuleVersion rule,
    @Nullable String keyId) {
  public TokenInfo(
      @Nullable String id, long issueTimeMillis, boolean isHost, @Nullable RuleVersion rule) {
    this(id, issueTimeMillis, isHost, rule, null);
  }

  /** A trust rule's name, and the policy version that added it. */
  public record RuleVersion(String name, long version) {}
}
