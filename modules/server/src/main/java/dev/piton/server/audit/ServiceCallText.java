package dev.piton.server.audit;

import dev.piton.api.RefService;
import dev.piton.api.ServiceMethod;
import dev.piton.api.policy.PolicyChange;
import dev.piton.api.policy.PolicyService;
import dev.piton.model.PitonException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Names a service's call, and the target of each that changes the policy or a ref. */
final class ServiceCallText {
  /** A longer value is neither a subject nor an id, and may be a misplaced token. */
  private static final int MAX_VALUE_LENGTH = 256;

  private record Description<Q>(ServiceMethod<Q, ?> method, Function<Q, Stream<String>> formatter) {
    Stream<String> formatRequest(byte[] request) {
      return formatter.apply(method.requestCodec().decodeRequest(request));
    }
  }

  private static final List<Description<?>> DESCRIPTIONS =
      List.of(
          new Description<>(
              PolicyChange.APPLY,
              change ->
                  PolicyService.CHANGES.stream()
                      .filter(method -> method.name().equals(change.method()))
                      .flatMap(method -> describeCall(method.name(), change.request()))),
          new Description<>(PolicyService.REVOKE_TOKEN, id -> formatValue("token_id", id)),
          new Description<>(
              PolicyService.REVOKE_SUBJECT, subject -> formatValue("subject", subject)),
          new Description<>(
              PolicyService.ADD_RULE,
              rule ->
                  Stream.concat(
                      formatValue("rule", rule.name()),
                      formatValue("subject", rule.grant().subject()))),
          new Description<>(PolicyService.REMOVE_RULE, name -> formatValue("rule", name)),
          new Description<>(PolicyService.REDACT, ids -> ids.stream().map(id -> "blob=" + id)),
          new Description<>(PolicyService.UNREDACT, ids -> ids.stream().map(id -> "blob=" + id)),
          new Description<>(
              RefService.CREATE,
              ref -> Stream.of("ref=" + ref.name(), "changeset=" + ref.changeset())),
          new Description<>(
              RefService.IMPORT,
              batch ->
                  Stream.concat(
                      Stream.of("base=" + batch.base()),
                      Stream.ofNullable(batch.branch()).map(name -> "branch=" + name))));

  private ServiceCallText() {}

  static Stream<String> describeCall(String name, byte[] request) {
    try {
      List<String> values =
          DESCRIPTIONS.stream()
              .filter(description -> description.method().name().equals(name))
              .flatMap(description -> description.formatRequest(request))
              .toList();
      return Stream.concat(Stream.of(name), values.stream());
    } catch (PitonException _) {
      return Stream.of(name);
    }
  }

  private static Stream<String> formatValue(String key, String value) {
    return value.length() > MAX_VALUE_LENGTH ? Stream.empty() : Stream.of(key + "=" + value);
  }
}
