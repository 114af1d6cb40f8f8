package dev.piton.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.BlobId;
import dev.piton.model.RepositoryPath;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PolicyEncodingTest {
  private static final BlobId BLOB = BlobId.parse("ab".repeat(32));

  /** Stores keep this encoding, so a later release may only append fields. */
  private static final String ENCODED =
      String.join(
          "",
          "0142",
          "04", // The policy's version.
          "01026964" + "01017305", // The token ids, and the subjects.
          "0114"
              + "017203"
              + "0169"
              + "0161"
              + "01016b0176"
              + "0173"
              + "010170"
              + "00"
              + "00"
              + "00", // The rules.
          "01" + BLOB + "00" + "07"); // The redactions.

  @Test
  void encodingIsStable() {
    Policy policy = Policy.EMPTY.withRevocations(Policy.EMPTY.revocations().addTokenId("id"));
    policy =
        policy
            .withRevocations(policy.revocations().addSubject("s", 5))
            .withRule(
                new TrustRule(
                    "r",
                    0,
                    new TrustRule.Condition("i", "a", Map.of("k", "v")),
                    new TrustRule.Grant("s", List.of(RepositoryPath.of("p")), List.of(), false),
                    null))
            .withRedactions(new Redactions(Map.of(BLOB, List.of()), 7));

    assertThat(HexFormat.of().formatHex(Policy.CODEC.encode(policy))).isEqualTo(ENCODED);
    assertThat(Policy.CODEC.decode(HexFormat.of().parseHex(ENCODED))).isEqualTo(policy);
  }

  @Test
  void encodingIsSorted() {
    List<String> names = IntStream.range(10, 60).mapToObj(index -> "name-" + index).toList();
    Policy policy = Policy.EMPTY.withRevocations(new Revocations(Set.copyOf(names), Map.of()));

    assertThat(new String(Policy.CODEC.encode(policy), UTF_8)).containsSubsequence(names);
  }

  @Test
  void everyRuleFitsWithALargeKeySetAndLeavesSpaceForRevocations() {
    String keySet = "{" + "k".repeat(4000) + "}";
    List<TrustRule> rules =
        IntStream.range(0, Policy.MAX_RULE_COUNT)
            .mapToObj(index ->
                new TrustRule(
                    "rule-" + index,
                    1,
                    new TrustRule.Condition("i", "a", Map.of("k", "v")),
                    new TrustRule.Grant("s", List.of(), List.of(), false),
                    keySet))
            .toList();
    Set<String> ids =
        IntStream.range(0, 31_000).mapToObj("%032d"::formatted).collect(Collectors.toSet());
    Policy policy = new Policy(1, new Revocations(ids, Map.of("s", 1L)), rules, Redactions.NONE);

    policy.checkSizes(Policy.EMPTY);
    assertThat(Policy.CODEC.decode(Policy.CODEC.encode(policy))).isEqualTo(policy);
  }
}
