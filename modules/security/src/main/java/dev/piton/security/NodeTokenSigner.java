package dev.piton.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.util.Base64;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.piton.api.Scope;
import dev.piton.api.TrustRule;
import dev.piton.config.ReloadingFile;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.interfaces.ECPrivateKey;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Signs exchanged tokens with the key of the node's certificate, which each token carries. So no
 * further key is deployed, and the certificate's role limits what the token can permit; see {@link
 * NodeSignedTokens}. Thread-safe.
 */
public final class NodeTokenSigner {
  private final Path keyStoreFile;
  private @Nullable ReloadingFile<PrivateKeyEntry> keyStore;

  public NodeTokenSigner(Path keyStoreFile) {
    this.keyStoreFile = keyStoreFile;
  }

  /**
   * Returns a token of {@code rule}.
   *
   * @param issueTime that of the OIDC token, so that a revocation of the subject covers both
   */
  public String signToken(TrustRule rule, Scope scope, Instant issueTime, Instant expiry) {
    PrivateKeyEntry key = readKey();
    JWTClaimsSet claims =
        TokenIssuer.createClaims(rule.grant().subject(), scope, expiry)
            .claim(TokenKeys.ISSUE_TIME_CLAIM, issueTime.toEpochMilli())
            .claim(TokenKeys.HOST_CLAIM, rule.grant().isHost() ? true : null)
            .claim(TokenKeys.RULE_CLAIM, rule.name())
            .claim(TokenKeys.RULE_VERSION_CLAIM, rule.version())
            .build();
    try {
      SignedJWT jwt =
          new SignedJWT(
              new JWSHeader.Builder(TokenKeys.ALGORITHM)
                  .x509CertChain(List.of(Base64.encode(key.getCertificate().getEncoded())))
                  .build(),
              claims);
      jwt.sign(new ECDSASigner((ECPrivateKey) key.getPrivateKey()));
      return TokenKeys.serializeToken(jwt);
    } catch (JOSEException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with the key in file=" + keyStoreFile, e);
    }
  }

  private synchronized PrivateKeyEntry readKey() {
    if (keyStore == null) {
      keyStore = new ReloadingFile<>(keyStoreFile, KeyStores::readPrivateKey);
    }
    return keyStore.getValue();
  }
}
