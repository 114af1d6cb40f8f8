package dev.piton.security.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Date;
import org.junit.jupiter.api.Test;

class OidcVerifierTest {
  private static final String UNSUPPORTED_KEY =
      "{\"kty\":\"EC\",\"crv\":\"BP-256\",\"x\":\"AA\",\"y\":\"AA\"}";

  private volatile String keySet = "";

  private static ECKey generateKey() throws JOSEException {
    return new ECKeyGenerator(Curve.P_521).keyID("same").generate();
  }

  private static OidcToken signToken(ECKey key, JWTClaimsSet.Builder claims) throws JOSEException {
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES512).keyID(key.getKeyID()).build(),
            claims
                .issuer("issuer")
                .subject("job")
                .expirationTime(Date.from(Instant.now().plusSeconds(600)))
                .build());
    jwt.sign(new ECDSASigner(key));
    return new OidcToken(jwt.serialize());
  }

  private void publishKey(ECKey key) {
    keySet = "{\"keys\":[" + UNSUPPORTED_KEY + "," + key.toPublicJWK().toJSONString() + "]}";
  }

  @Test
  void followsAKeyThatIsReplacedUnderItsIdBesideAnUnsupportedOne() throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    server.createContext(
        "/",
        exchange -> {
          byte[] body =
              (exchange.getRequestURI().getPath().equals("/keys")
                      ? keySet
                      : "{\"issuer\":\"%1$s\",\"jwks_uri\":\"%1$s/keys\"}".formatted(url))
                  .getBytes(UTF_8);
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    try {
      DiscoveredKeys keys = new DiscoveredKeys(url);
      ECKey oldKey = generateKey();
      ECKey newKey = generateKey();
      publishKey(oldKey);
      assertThat(keys.hasSigned(signToken(oldKey, new JWTClaimsSet.Builder()))).isTrue();

      publishKey(newKey);

      assertThat(keys.hasSigned(signToken(newKey, new JWTClaimsSet.Builder()))).isTrue();
      assertThat(keys.hasSigned(signToken(oldKey, new JWTClaimsSet.Builder()))).isFalse();
    } finally {
      server.stop(0);
    }
  }

  @Test
  void issueTimeIsTheEarliestPossible() throws JOSEException {
    ECKey key = generateKey();
    Instant time = Instant.ofEpochSecond(1000);
    Instant now = Instant.now();

    assertThat(
            signToken(key, new JWTClaimsSet.Builder().issueTime(Date.from(time))).getIssueTime(now))
        .isEqualTo(time);
    assertThat(
            signToken(key, new JWTClaimsSet.Builder().notBeforeTime(Date.from(time)))
                .getIssueTime(now))
        .isEqualTo(time);
    assertThat(signToken(key, new JWTClaimsSet.Builder()).getIssueTime(now))
        .isEqualTo(Instant.EPOCH);
  }
}
