package dev.piton.systemtests.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.jwk.RSAKey;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TokenExchangeTest {
  private static final Map<String, String> GITHUB_CLAIMS =
      Map.of(
          "sub",
          "repo:octo-org/octo-repo:ref:refs/heads/main",
          "repository",
          "octo-org/octo-repo",
          "repository_id",
          "74",
          "ref",
          "refs/heads/main",
          "event_name",
          "push",
          "run_id",
          "1");
  private static final Map<String, Object> GITLAB_CLAIMS =
      Map.of(
          "sub",
          "project_path:my-group/my-project:ref_type:branch:ref:main",
          "project_id",
          "20",
          "ref_protected",
          "true",
          "runner_id",
          1,
          "groups_direct",
          List.of("a", "b"));
  private static final Map<String, Object> KUBERNETES_CLAIMS =
      Map.of(
          "sub",
          "system:serviceaccount:ci:piton-host",
          "aud",
          List.of("other", TestIssuer.AUDIENCE),
          "kubernetes.io",
          Map.of(
              "namespace",
              "ci",
              "serviceaccount",
              Map.of("name", "piton-host", "uid", "14ee3fa4")));

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  @AutoClose private final TestIssuer issuer = new TestIssuer();

  TokenExchangeTest() throws IOException {}

  private void addRule(String name, Object... options) {
    AccessChecks.changePolicy(
        CLUSTER,
        Stream.concat(
                Stream.of(
                    "trust",
                    "add",
                    name,
                    "--issuer",
                    issuer.getUrl(),
                    "--audience",
                    TestIssuer.AUDIENCE,
                    "--subject",
                    name),
                Stream.of(options))
            .toArray());
  }

  private static JsonNode exchangeToken(TestNode node, String token) {
    return TestCommand.of(
            "curl",
            "-sS",
            node.url() + "/v1/token",
            "-d",
            "grant_type=urn:ietf:params:oauth:grant-type:token-exchange",
            "-d",
            "subject_token_type=urn:ietf:params:oauth:token-type:jwt",
            "--data-urlencode",
            "subject_token=" + token)
        .runSuccessfully()
        .parseJson();
  }

  private static HttpApi exchangeForApi(TestNode node, String token, String expectedScope) {
    JsonNode response = exchangeToken(node, token);
    assertThat(response.path("scope").asString(""))
        .as(response.toString())
        .isEqualTo(expectedScope);
    assertThat(response.get("expires_in").asLong()).isEqualTo(900);
    return new HttpApi(CLUSTER.getFirstHost().url(), response.get("access_token").asString());
  }

  private static void assertRefusal(String token, String expected) {
    JsonNode error = exchangeToken(CLUSTER.getFirstHost(), token).path("error");
    assertThat(error.path("code").asString("")).as(expected).isEqualTo("unauthenticated");
    assertThat(error.get("message").asString()).contains(expected).doesNotContain(token);
  }

  private static Map<String, Object> replaceClaim(String key, Object value) {
    Map<String, Object> claims = new HashMap<>(GITHUB_CLAIMS);
    claims.put(key, value);
    return claims;
  }

  @Test
  void mostSpecificRuleGivesItsScopeOnEveryTierUntilItIsRemoved() {
    addRule("any-ref", "--claim", "repository_id=74");
    addRule(
        "main-ref",
        "--claim",
        "repository_id=74",
        "--claim",
        "ref=refs/heads/main",
        "--land",
        "docs");
    for (TestNode node : AccessChecks.listNodes(CLUSTER)) {
      HttpApi lander = exchangeForApi(node, issuer.issueToken(GITHUB_CLAIMS), "read draft land");
      lander.landFiles("Add", Map.of("docs/" + node.name(), "text"));
      assertThatThrownBy(() -> lander.landFiles("Add", Map.of("src", "text")))
          .hasMessageContaining("status=403");
      HttpApi reader =
          exchangeForApi(node, issuer.issueToken(replaceClaim("ref", "refs/pull/1/merge")), "read");
      assertThatThrownBy(() -> reader.landFiles("Add", Map.of("docs/x", "text")))
          .hasMessageContaining("status=403");
    }
    assertThat(CLUSTER.getApi().getJson("/v1/show").toString()).contains("\"main-ref\"");
    assertThat(CLUSTER.createCommand("trust", "list").runSuccessfully().getStdout())
        .contains("claim:ref=refs/heads/main claim:repository_id=74 subject=main-ref land=docs");

    HttpApi lander =
        exchangeForApi(CLUSTER.getFirstHost(), issuer.issueToken(GITHUB_CLAIMS), "read draft land");
    AccessChecks.changePolicy(CLUSTER, "trust", "remove", "main-ref");
    assertThatThrownBy(lander::readTip).hasMessageContaining("status=401");
    exchangeForApi(CLUSTER.getFirstHost(), issuer.issueToken(GITHUB_CLAIMS), "read");
  }

  @Test
  void wrongTokenGetsARefusalThatNamesItsDefect() {
    addRule("strict", "--claim", "repository_id=74");
    String valid = issuer.issueToken(GITHUB_CLAIMS);
    long seconds = Instant.now().getEpochSecond();
    assertRefusal("not.a.token", "is not a signed JWT");
    assertRefusal(CLUSTER.getToken(), "lacks the claim iss");
    assertRefusal(issuer.issueToken(replaceClaim("exp", seconds - 1)), "expired at");
    assertRefusal(issuer.issueToken(replaceClaim("nbf", seconds + 3000)), "is not valid before");
    assertRefusal(
        issuer.issueToken(replaceClaim("iss", issuer.getUrl() + "/other")), "which no rule trusts");
    assertRefusal(issuer.issueToken(replaceClaim("aud", "other")), "has audience=");
    assertRefusal(
        issuer.issueToken(replaceClaim("repository_id", "740")), "claims=[repository_id]");
    assertRefusal(issuer.forgeToken(GITHUB_CLAIMS, TestIssuer.generateKey()), "no valid signature");
    for (String algorithm : List.of("none", "HS256")) {
      String header =
          Base64.getUrlEncoder()
              .withoutPadding()
              .encodeToString(("{\"alg\":\"" + algorithm + "\"}").getBytes(UTF_8));
      assertRefusal(
          header + valid.substring(valid.indexOf('.')),
          algorithm.equals("none") ? "is not a signed JWT" : "expected RSA or ECDSA");
    }
    assertThat(AccessChecks.readStatus(CLUSTER.getFirstHost(), valid, "/v1/main")).isEqualTo(401);

    String old = issuer.issueToken(replaceClaim("iat", seconds - 60));
    HttpApi api = exchangeForApi(CLUSTER.getFirstHost(), old, "read");
    AccessChecks.changePolicy(CLUSTER, "revoke", "--subject", "strict");
    assertThatThrownBy(api::readTip).hasMessageContaining("status=401");
    assertRefusal(old, "older than the revocation");
    exchangeForApi(CLUSTER.getFirstHost(), issuer.issueToken(GITHUB_CLAIMS), "read").readTip();
  }

  @Test
  void unknownKeysCauseFewDownloadsAndARotationIsFollowed() {
    addRule("gitlab", "--claim", "project_id=20", "runner_id=1", "groups_direct=b");
    RSAKey otherKey = TestIssuer.generateKey();
    long startNanos = System.nanoTime();
    // Each refusal waits for a download that begins after its request.
    IntStream.range(0, 20)
        .mapToObj(index ->
            CompletableFuture.runAsync(
                () ->
                    assertRefusal(
                        issuer.issueToken(GITLAB_CLAIMS, otherKey, "key-" + index),
                        "no valid signature"),
                Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    // Concurrent requests share a download even without the limit.
    for (int index = 20; index < 23; index++) {
      assertRefusal(
          issuer.issueToken(GITLAB_CLAIMS, otherKey, "key-" + index), "no valid signature");
    }
    // Two requests for each download, and at most one download in 5 s.
    assertThat((long) issuer.getRequestCount())
        .isLessThanOrEqualTo(
            2 * (1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) / 5));

    issuer.rotateKey();
    Polling.waitUntil(
        "the new key",
        () ->
            exchangeToken(CLUSTER.getFirstHost(), issuer.issueToken(GITLAB_CLAIMS))
                .has("access_token"));
    String token = issuer.issueToken(GITLAB_CLAIMS);
    issuer.close();
    exchangeForApi(CLUSTER.getFirstHost(), token, "read").readTip();
  }

  @Test
  void hostJoinsAndJobsReadWhileTheStoresAreDown() throws IOException {
    Path keys = Files.writeString(CLUSTER.allocatePath(), "\uFEFF" + issuer.formatKeys() + "\r\n");
    addRule(
        "pods",
        "--claim",
        "kubernetes.io/namespace=ci",
        "kubernetes.io/serviceaccount/uid=14ee3fa4",
        "--host",
        "--jwks-file",
        keys);
    addRule("writer", "--claim", "repository_id=74", "--land", ".", "--jwks-file", keys);
    String target =
        "/v1/file?path=kept&rev=" + CLUSTER.getApi().landFiles("Add", Map.of("kept", "text"));
    assertThat(AccessChecks.readStatus(CLUSTER.getFirstHost(), CLUSTER.getToken(), target))
        .isEqualTo(200);
    CLUSTER.stopNode(CLUSTER.getNodes("store").getFirst(), Signal.TERM);
    try (JoinedHost host = new JoinedHost(CLUSTER, "pod", issuer.issueToken(KUBERNETES_CLAIMS))) {
      host.waitForHealth(200);
      HttpApi region = CLUSTER.getApi(CLUSTER.getNodes("region").getFirst());
      Polling.waitUntil(
          "the region to notice the outage",
          () ->
              region
                  .sendRequest("GET", "/healthz", new byte[0])
                  .headers()
                  .firstValue("Piton-Isolated")
                  .isPresent());
      HttpApi api =
          exchangeForApi(CLUSTER.getFirstHost(), issuer.issueToken(GITHUB_CLAIMS), "read");
      assertThat(host.readStatus(target, api.token())).isEqualTo(200);
    } finally {
      AccessChecks.startNodes(CLUSTER);
    }
    assertThat(issuer.getRequestCount()).isZero();
  }

  @Test
  void unsoundRuleIsRefused() {
    Map.of(
            List.of("--issuer", "http://issuer.invalid", "--claim", "sub=a"), "is not an https URL",
            List.of("--issuer", issuer.getUrl(), "--claim", "aud=a"), "needs a claim other than",
            List.of("--issuer", issuer.getUrl(), "--claim", "sub="), "has a blank key or value",
            List.of("--issuer", issuer.getUrl(), "--claim", "sub=a", "--host", "--land", "."),
                "cannot permit writes")
        .forEach((options, expected) ->
            assertThat(
                    CLUSTER
                        .createCommand(
                            Stream.concat(
                                    Stream.of(
                                        "trust", "add", "bad", "--audience", "a", "--subject", "s"),
                                    options.stream())
                                .toArray())
                        .run()
                        .assertExitCode(1)
                        .stderr())
                .contains(expected));
  }

  @Test
  void narrowRuleWithOutdatedKeysDoesNotYieldToAWiderOne() throws IOException {
    addRule(
        "narrow",
        "--claim",
        "repository_id=74",
        "ref=refs/heads/main",
        "--jwks-file",
        Files.writeString(CLUSTER.allocatePath(), issuer.formatKeys()));
    issuer.rotateKey();
    addRule(
        "wide",
        "--claim",
        "repository_id=74",
        "--land",
        ".",
        "--jwks-file",
        Files.writeString(CLUSTER.allocatePath(), issuer.formatKeys()));

    assertRefusal(issuer.issueToken(GITHUB_CLAIMS), "no valid signature");
  }

  @Test
  void forgedTokensDoNotUseUpTheLimitOfValidOnes() throws IOException {
    addRule(
        "flooded",
        "--claim",
        "repository_id=74",
        "--jwks-file",
        Files.writeString(CLUSTER.allocatePath(), issuer.formatKeys()));
    byte[] form =
        ("grant_type=urn:ietf:params:oauth:grant-type:token-exchange&subject_token_type=urn:ietf:params:oauth:token-type:jwt&subject_token="
                + issuer.forgeToken(GITHUB_CLAIMS, TestIssuer.generateKey()))
            .getBytes(UTF_8);

    for (int round = 0; round < 40; round++) {
      IntStream.range(0, 16)
          .mapToObj(_ -> CLUSTER.getApi().startRequest("POST", "/v1/token", form))
          .toList()
          .forEach(response ->
              assertThat(new String(response.join().body(), UTF_8))
                  .doesNotContain("tokens a second"));
    }

    exchangeForApi(CLUSTER.getFirstHost(), issuer.issueToken(GITHUB_CLAIMS), "read");
  }
}
