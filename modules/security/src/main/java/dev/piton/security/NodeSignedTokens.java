package dev.piton.security;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.util.Base64;
import com.nimbusds.jose.util.X509CertUtils;
import com.nimbusds.jwt.SignedJWT;
import dev.piton.api.Scope;
import dev.piton.config.Role;
import dev.piton.security.TokenKeys.VerifiedToken;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/**
 * Verifies the tokens of a {@link NodeTokenSigner}. A signer grants no more than its machine
 * already has: a store writes, a shared cache reads, and a host, which a job may take over, grants
 * nothing. No such token has the admin scope, or outlasts its certificate. Thread-safe.
 */
final class NodeSignedTokens {
  private static final int MAX_SIGNER_COUNT = 1024;

  private record Signer(Role role, ECKey key, Instant expiry) {}

  private final Cache<Base64, Signer> signers =
      Caffeine.newBuilder().maximumSize(MAX_SIGNER_COUNT).build();
  private final List<PublicKey> authorityKeys;

  NodeSignedTokens(Path caCertificate) {
    authorityKeys =
        KeyStores.parsePem(caCertificate, KeyStores.readPem(caCertificate)).stream()
            .map(Certificate::getPublicKey)
            .toList();
  }

  VerifiedToken verifyToken(SignedJWT jwt, String token) {
    List<Base64> chain = jwt.getHeader().getX509CertChain();
    if (chain.size() != 1) {
      throw TokenKeys.createRejection("the token is malformed");
    }
    Signer signer = signers.get(chain.getFirst(), this::verifySigner);
    VerifiedToken verified = TokenKeys.verifyWithKey(jwt, signer.key(), token);
    Scope scope = verified.caller().scope();
    boolean isWithinRole =
        switch (signer.role()) {
          case STORE -> !scope.isAdmin();
          case CENTRAL, REGION -> scope.equals(Scope.READ);
          case HOST -> false;
        };
    if (!isWithinRole || requireNonNull(verified.caller().info()).rule() == null) {
      throw TokenKeys.createRejection(
          "the token exceeds what a node with role=" + signer.role().getWireName() + " may sign");
    }
    return new VerifiedToken(
        verified.caller(),
        Collections.min(List.of(verified.expiry(), signer.expiry())),
        signer.key(),
        null);
  }

  private Signer verifySigner(Base64 encoded) {
    X509Certificate certificate = X509CertUtils.parse(encoded.decode());
    if (certificate != null
        && authorityKeys.stream().anyMatch(key -> isIssuedBy(certificate, key))) {
      try {
        NodeIdentity node = NodeIdentity.of(certificate);
        return new Signer(
            node.role(),
            new ECKey.Builder(Curve.P_256, (ECPublicKey) certificate.getPublicKey())
                .keyID("node:" + node.name())
                .build(),
            certificate.getNotAfter().toInstant());
      } catch (IllegalArgumentException _) {
        // The authority's own certificate names no node.
      }
    }
    throw TokenKeys.createRejection("the token's signer is not a node of this cluster");
  }

  private static boolean isIssuedBy(X509Certificate certificate, PublicKey key) {
    try {
      certificate.verify(key);
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
