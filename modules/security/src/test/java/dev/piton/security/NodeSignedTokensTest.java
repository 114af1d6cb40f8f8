package dev.piton.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Scope;
import dev.piton.api.TrustRule;
import dev.piton.config.Role;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSignedTokensTest {
  private static final Instant EXPIRY = Instant.parse("2099-01-01T00:00:00Z");
  private static final Scope LAND = new Scope(List.of(RepositoryPath.ROOT), false);
  private static final TrustRule RULE =
      new TrustRule(
          "ci",
          1,
          new TrustRule.Condition("https://issuer.invalid", "piton", Map.of("sub", "a")),
          new TrustRule.Grant("ci", List.of(), List.of(), false),
          null);

  @TempDir private Path directory;
  private CertificateAuthority authority;
  private TokenVerifier verifier;

  @BeforeEach
  void createVerifier() throws IOException {
    authority = CertificateAuthority.create(directory.resolve("ca.p12"), "nodes");
    verifier =
        new TokenVerifier(
            Files.writeString(
                directory.resolve("keys.json"), TokenIssuer.create().formatPublicKeys()),
            List.of(),
            Files.writeString(directory.resolve("ca.pem"), authority.formatCertificatePem()));
  }

  private String signToken(
      CertificateAuthority signerAuthority, Role role, Scope scope, Instant certificateExpiry)
      throws IOException {
    Path keyStore = directory.resolve("node.p12");
    signerAuthority.issueKeyStore(
        keyStore, new NodeIdentity("node", role), List.of("127.0.0.1"), certificateExpiry);
    return new NodeTokenSigner(keyStore).signToken(RULE, scope, Instant.now(), EXPIRY);
  }

  @Test
  void roleOfTheSignerLimitsTheScope() throws IOException {
    for (Role role : Role.values()) {
      for (Scope scope : List.of(Scope.READ, LAND, Scope.ADMIN)) {
        String token = signToken(authority, role, scope, EXPIRY);
        if (role == Role.STORE ? !scope.isAdmin() : role != Role.HOST && !scope.canWrite()) {
          assertThat(verifier.verify(token).scope()).isEqualTo(scope);
        } else {
          assertThatThrownBy(() -> verifier.verify(token))
              .hasMessageContaining("exceeds what a node");
        }
      }
    }
  }

  @Test
  void rejectsAForeignOrExpiredSigner() throws IOException {
    String foreign =
        signToken(
            CertificateAuthority.create(directory.resolve("other.p12"), "nodes"),
            Role.STORE,
            LAND,
            EXPIRY);
    assertThatThrownBy(() -> verifier.verify(foreign))
        .hasMessageContaining("not a node of this cluster");
    String expired = signToken(authority, Role.STORE, LAND, Instant.now().minusSeconds(60));
    assertThatThrownBy(() -> verifier.verify(expired)).hasMessageContaining("expired");
  }

  @Test
  void rejectsAHostsSignatureUnderAStoresCertificate() throws IOException {
    String store = signToken(authority, Role.STORE, LAND, EXPIRY);
    String host = signToken(authority, Role.HOST, LAND, EXPIRY);
    String mixed = store.substring(0, store.indexOf('.')) + host.substring(host.indexOf('.'));
    assertThatThrownBy(() -> verifier.verify(mixed)).hasMessageContaining("signature is invalid");
  }
}
