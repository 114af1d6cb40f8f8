package dev.piton.security;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.piton.api.Caller;
import dev.piton.api.Scope;
import dev.piton.io.AtomicFiles;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TokenVerifierTest {
  private static final Instant EXPIRY = Instant.parse("2030-01-01T00:00:00Z");

  @TempDir private Path directory;
  private final TokenIssuer issuer = TokenIssuer.create();
  private TimeBounds time = TimeBounds.of(EXPIRY.minusSeconds(1));
  private TokenVerifier verifier;

  @BeforeEach
  void createVerifier() throws IOException {
    verifier = new TokenVerifier(publishKeys(issuer.formatPublicKeys()));
  }

  @Test
  void rejectsATokenOfAnotherEpochWhoseKeyArrivedAfterTheStart() throws IOException {
    TokenVerifier running = new TokenVerifier(publishKeys(issuer.formatPublicKeys()));
    TokenIssuer restored = TokenIssuer.create().withEpoch("new");
    publishKeys(restored.formatPublicKeys());
    String token = restored.issueToken("ci", Scope.READ, Instant.now().plusSeconds(3600));

    assertThatThrownBy(() -> running.verify(token, "old", TimeBounds.of(Instant.now())))
        .hasMessageContaining("epoch=new");
    assertThat(running.verify(token, "new", TimeBounds.of(Instant.now())).subject())
        .isEqualTo("ci");
  }

  @Test
  void keyOfAnotherNodeIsRevokedOnlyIfItIsListedAsSuchOrPrecedesAKnownKey() throws IOException {
    String listedId = issuer.getKeyIds().getFirst();
    TokenVerifier recorded =
        new TokenVerifier(publishKeys(issuer.formatPublicKeys()), List.of("revoked"));

    assertThat(recorded.selectRevokedIds(List.of("older", listedId, "newer")))
        .containsExactly("older");
    assertThat(recorded.selectRevokedIds(List.of("older", "revoked", listedId)))
        .containsExactly("older", "revoked");
    assertThat(recorded.selectRevokedIds(List.of("unknown", "newer"))).isEmpty();
  }

  @Test
  void returnsSubjectAndScope() {
    Scope landScope = new Scope(List.of(RepositoryPath.of("libs/caf\u00e9 \"x\"")), false);
    Scope rootScope = new Scope(List.of(RepositoryPath.ROOT), false);
    for (Scope scope : List.of(Scope.READ, Scope.ADMIN, landScope, rootScope)) {
      String token = issuer.issueToken("ci", scope, EXPIRY);
      Caller caller = verifyToken(token);
      assertThat(caller).isEqualTo(new Caller("ci", scope, token, null, caller.info()));
      assertThat(requireNonNull(caller.info()).id()).isEqualTo(UnverifiedTokens.readTokenId(token));
    }
  }

  @Test
  void rejectsCachedTokenOnceExpired() {
    String token = issuer.issueToken("ci", Scope.READ, EXPIRY);
    verifyToken(token);
    time = TimeBounds.of(EXPIRY);
    assertRejected(token);
  }

  @Test
  void unconfirmedClockAcceptsCurrentTokenAndCannotProveAnExpiry() {
    time = new TimeBounds(Instant.MIN, Instant.now());
    String current = issuer.issueToken("ci", Scope.READ, Instant.now().plusSeconds(3600));
    String expired = issuer.issueToken("ci", Scope.READ, Instant.now().minusSeconds(3600));

    assertThat(verifyToken(current).scope()).isEqualTo(Scope.READ);
    assertThatThrownBy(() -> verifyToken(expired))
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void rejectsEveryAlterationOfOneCharacter() {
    String token = issuer.issueToken("ci", Scope.READ, EXPIRY);
    for (int index = 0; index < token.length(); index++) {
      String prefix = token.substring(0, index);
      assertRejected(prefix + (char) (token.charAt(index) + 1) + token.substring(index + 1));
      assertRejected(prefix + "!" + token.substring(index));
      assertRejected(prefix);
    }
  }

  @Test
  void rejectsOtherClustersAndOtherAlgorithms() throws Exception {
    String token = issuer.issueToken("ci", Scope.ADMIN, EXPIRY);
    JWTClaimsSet claims = SignedJWT.parse(token).getJWTClaimsSet();
    SignedJWT symmetric =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).keyID(issuer.getKeyIds().getLast()).build(),
            claims);
    symmetric.sign(new MACSigner(issuer.formatPublicKeys()));

    assertRejected(symmetric.serialize());
    assertRejected(new PlainJWT(claims).serialize());
    assertRejected(TokenIssuer.create().issueToken("ci", Scope.ADMIN, EXPIRY));
  }

  @Test
  void rotationKeepsOldTokensUntilTheirKeyIsRemoved() throws IOException {
    String oldToken = issuer.issueToken("old", Scope.READ, EXPIRY);
    TokenIssuer rotated = issuer.addKey();
    publishKeys(rotated.formatPublicKeys());
    assertThat(verifyToken(rotated.issueToken("new", Scope.READ, EXPIRY)).subject())
        .isEqualTo("new");
    assertThat(verifyToken(oldToken).subject()).isEqualTo("old");

    publishKeys(rotated.removeOldKeys().formatPublicKeys());

    assertThatThrownBy(
            () -> {
              while (verifyToken(oldToken) != null) {
                Thread.sleep(20);
              }
            })
        .hasMessageContaining("revoked");
  }

  @Test
  void keepsKeysWhenTheFileBecomesUnusable() throws IOException {
    publishKeys("{\"keys\": [");
    assertRejected(TokenIssuer.create().issueToken("forces a reload", Scope.READ, EXPIRY));
    assertThat(verifyToken(issuer.issueToken("ci", Scope.READ, EXPIRY)).subject()).isEqualTo("ci");
  }

  @Test
  void publishesNoPrivateKey() {
    assertThat(issuer.addKey().formatPublicKeys()).contains("\"x\"").doesNotContain("\"d\"");
  }

  private Path publishKeys(String keys) throws IOException {
    Path file = directory.resolve("token-keys.json");
    AtomicFiles.writeText(file, keys, AtomicFiles.PUBLIC);
    return file;
  }

  private Caller verifyToken(String token) {
    return verifier.verify(token, null, time);
  }

  private void assertRejected(String token) {
    assertThatThrownBy(() -> verifyToken(token))
        .hasNoCause()
        .hasMessageNotContaining("eyJ")
        .isInstanceOfSatisfying(
            PitonException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
  }
}
