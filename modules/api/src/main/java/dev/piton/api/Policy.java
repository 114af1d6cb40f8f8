package dev.piton.api;

import static java.util.Objects.requireNonNull;

import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the access policy. The stores replicate it whole, and each node keeps the newest
 * that it has seen of its history.
 *
 * @param rules in the order of their names
 * @param log for the leader only; a node of release 0.7.0 drops it
 * @param unconfirmedRules those of a restored backup, which give no token until they are added
 *     again
 */
public record Policy(
    long version,
    Revocations revocations,
    List<TrustRule> rules,
    Redactions redactions,
    PolicyLog log,
    List<TrustRule> unconfirmedRules) {
  public static final Policy EMPTY = new Policy(0, Revocations.NONE, List.of(), Redactions.NONE);
  public static final Codec<Policy> CODEC =
      new Codec<>(Policy::writeTo, Policy::readFrom).toMessageCodec();

  /**
   * The limit of each part, so that none can block another. Each change is one log entry, and one
   * response to every node.
   */
  public static final int MAX_PART_BYTES = 1 << 20;

  public static final int MAX_RULE_COUNT = 2000;

  public Policy {
    rules = rules.stream().sorted(Comparator.comparing(TrustRule::name)).toList();
    unconfirmedRules =
        unconfirmedRules.stream().sorted(Comparator.comparing(TrustRule::name)).toList();
  }

  public Policy(
      long version, Revocations revocations, List<TrustRule> rules, Redactions redactions) {
    this(version, revocations, rules, redactions, PolicyLog.EMPTY, List.of());
  }

  /** Records the change that produced this version. */
  public Policy withLogEntry(long changeId, long targetHash) {
    return new Policy(
        version,
        revocations,
        rules,
        redactions,
        log.addEntry(new PolicyLog.Entry(version, changeId, targetHash)),
        unconfirmedRules);
  }

  /** Returns the policy of a restored backup, any of whose rules may have been removed since. */
  public Policy withoutConfirmedRules() {
    return new Policy(
        version + 1,
        revocations,
        List.of(),
        redactions,
        log,
        Stream.concat(rules.stream(), unconfirmedRules.stream()).toList());
  }

  /** Returns this version with another {@link Redactions#getCleanSequence}. */
  public Policy withCleanSequence(long sequence) {
    return new Policy(
        version, revocations, rules, redactions.withCleanSequence(sequence), log, unconfirmedRules);
  }

  /** Throws TOO_LARGE if a part has grown since {@code old}, and exceeds its limit. */
  public void checkSizes(Policy old) {
    Map<String, Integer> oldSizes = old.measureParts();
    measureParts()
        .forEach((part, sizeBytes) -> {
          if (sizeBytes > requireNonNull(oldSizes.get(part))) {
            Limits.checkLimit(part + " size_bytes", sizeBytes, MAX_PART_BYTES);
          }
        });
  }

  private Map<String, Integer> measureParts() {
    return Map.of(
        "revoked token ids (use --subject)",
            Encoder.encodeAll(new Revocations(revocations.tokenIds(), Map.of())::writeTo).length,
        "revoked subjects",
            Encoder.encodeAll(new Revocations(Set.of(), revocations.subjects())::writeTo).length,
        "trust rules", Encoder.encodeAll(encoder -> TrustRules.writeRules(rules, encoder)).length,
        "redactions", Encoder.encodeAll(redactions::writeTo).length);
  }

  /** Returns null unless the token of {@code caller} is revoked. */
  public @Nullable PitonException findRevocation(Caller caller) {
    TokenInfo info = caller.info();
    if (info == null) {
      return null;
    }
    String reason = null;
    if (info.id() != null && revocations.tokenIds().contains(info.id())) {
      reason = "the token with token_id=" + info.id() + " is revoked";
    } else if (revocations.isSubjectRevoked(caller.subject(), info.issueTimeMillis())) {
      reason =
          "the token is revoked, with every earlier one of subject="
              + PitonException.quoteValue(caller.subject());
    } else if (info.rule() != null && hasDroppedRule(info.rule())) {
      reason = "the token is revoked, since rule=" + info.rule().name() + " was removed or changed";
    }
    return reason == null ? null : new PitonException(ErrorCode.UNAUTHENTICATED, reason);
  }

  /** Throws UNAUTHENTICATED if the token of {@code caller} is revoked. */
  public void checkNotRevoked(Caller caller) {
    PitonException revocation = findRevocation(caller);
    if (revocation != null) {
      throw revocation;
    }
  }

  /** A rule that is newer than this policy has not been dropped. */
  private boolean hasDroppedRule(TokenInfo.RuleVersion expected) {
    TrustRule rule = findRule(expected.name());
    return expected.version() <= version && (rule == null || rule.version() != expected.version());
  }

  public @Nullable TrustRule findRule(String name) {
    // Each request with an exchanged token searches here.
    List<String> names =
        new AbstractList<>() {
          @Override
          public String get(int index) {
            return rules.get(index).name();
          }

          @Override
          public int size() {
            return rules.size();
          }
        };
    int index = Collections.binarySearch(names, name);
    return index < 0 ? null : rules.get(index);
  }

  /** Like every other change, it returns the next version. */
  public Policy withRevocations(Revocations newRevocations) {
    return new Policy(version + 1, newRevocations, rules, redactions, log, unconfirmedRules);
  }

  public Policy withRedactions(Redactions newRedactions) {
    return new Policy(version + 1, revocations, rules, newRedactions, log, unconfirmedRules);
  }

  /**
   * Adds the revocations and redactions of another history's policy. Without new ones it returns
   * this.
   *
   * @param isLater whether {@code other} began from this history, so that the rules which it has
   *     removed or changed are dropped too
   */
  public Policy withDenialsOf(Policy other, boolean isLater) {
    Revocations newRevocations = revocations.addAll(other.revocations);
    Redactions newRedactions = redactions.addAll(other.redactions);
    List<TrustRule> newRules =
        rules.stream()
            .filter(rule ->
                !isLater
                    || log.hasDiverged(other.log, rule.version())
                    || other.unconfirmedRules.contains(rule)
                    || !other.hasDroppedRule(
                        new TokenInfo.RuleVersion(rule.name(), rule.version())))
            .toList();
    return equals(
            new Policy(version, newRevocations, newRules, newRedactions, log, unconfirmedRules))
        ? this
        : new Policy(
            Math.max(version, other.version) + 1,
            newRevocations,
            newRules,
            newRedactions,
            log,
            unconfirmedRules);
  }

  /** Replaces a rule of the same name, whose tokens stay valid only if it just gains keys. */
  public Policy withRule(TrustRule rule) {
    TrustRule old = findRule(rule.name());
    boolean isSameRule =
        old != null
            && old.condition().equals(rule.condition())
            && old.grant().equals(rule.grant())
            && rule.hasKeysOf(old);
    Policy without = withoutRule(rule.name());
    List<TrustRule> newRules = new ArrayList<>(without.rules);
    newRules.add(rule.withVersion(isSameRule ? requireNonNull(old).version() : version + 1));
    return new Policy(
        version + 1, revocations, newRules, redactions, log, without.unconfirmedRules);
  }

  public Policy withoutRule(String name) {
    return new Policy(
        version + 1,
        revocations,
        rules.stream().filter(rule -> !rule.name().equals(name)).toList(),
        redactions,
        log,
        unconfirmedRules.stream().filter(rule -> !rule.name().equals(name)).toList());
  }

  private void writeTo(Encoder encoder) {
    revocations.writeTo(encoder.writeVarint(version));
    TrustRules.writeRules(rules, encoder);
    redactions.writeTo(encoder);
    if (!log.entries().isEmpty() || !unconfirmedRules.isEmpty()) {
      log.writeTo(encoder);
      TrustRules.writeRules(unconfirmedRules, encoder);
    }
  }

  private static Policy readFrom(Decoder decoder) {
    return new Policy(
        decoder.readVarint(),
        Revocations.readFrom(decoder),
        TrustRules.readRules(decoder),
        Redactions.readFrom(decoder),
        decoder.hasRemaining() ? PolicyLog.readFrom(decoder) : PolicyLog.EMPTY,
        decoder.hasRemaining() ? TrustRules.readRules(decoder) : List.of());
  }
}
