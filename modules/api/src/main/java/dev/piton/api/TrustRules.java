package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes a policy's rules. If they do not fit otherwise, a key set that an earlier rule has is
 * written as {@code @} and that rule's name. Release 0.7.0 passes that on, but verifies no token by
 * it, so it is used only for rules that it could not hold.
 */
public final class TrustRules {
  private static final String REFERENCE_PREFIX = "@";

  private TrustRules() {}

  /** Returns whether the encoding of {@code rules} has references. */
  public static boolean needsReferences(List<TrustRule> rules) {
    long sizeBytes = 0;
    for (TrustRule rule : rules) {
      sizeBytes +=
          Encoder.encodeAll(encoder -> TrustRule.CODEC.writer().accept(rule, encoder)).length;
      // The count of the list takes up to two bytes.
      if (sizeBytes + 2 > Policy.MAX_PART_BYTES) {
        return true;
      }
    }
    return false;
  }

  static void writeRules(List<TrustRule> rules, Encoder encoder) {
    boolean hasReferences = needsReferences(rules);
    Map<String, String> namesByKeySet = new HashMap<>();
    encoder.writeList(
        rules,
        (rule, output) -> {
          String name =
              hasReferences && rule.keySet() != null
                  ? namesByKeySet.putIfAbsent(rule.keySet(), rule.name())
                  : null;
          TrustRule.CODEC
              .writer()
              .accept(name == null ? rule : rule.withKeySet(REFERENCE_PREFIX + name), output);
        });
  }

  static List<TrustRule> readRules(Decoder decoder) {
    Map<String, String> keySetsByReference = new HashMap<>();
    return decoder.readList(input -> {
      TrustRule rule = TrustRule.CODEC.reader().apply(input);
      if (rule.keySet() == null) {
        return rule;
      }
      String keySet = keySetsByReference.getOrDefault(rule.keySet(), rule.keySet());
      keySetsByReference.put(REFERENCE_PREFIX + rule.name(), keySet);
      return rule.withKeySet(keySet);
    });
  }
}
