package dev.piton.systemtests.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.text.ParseException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/** An OIDC issuer on loopback. */
final class TestIssuer implements AutoCloseable {
  static final String AUDIENCE = "https://piton.example.com";

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile RSAKey key = generateKey();

  TestIssuer() throws IOException {
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          byte[] body =
              (exchange.getRequestURI().getPath().equals("/keys")
                      ? formatKeys()
                      : "{\"issuer\":\"%1$s\",\"jwks_uri\":\"%1$s/keys\"}".formatted(getUrl()))
                  .getBytes(UTF_8);
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
  }

  static RSAKey generateKey() {
    try {
      return new RSAKeyGenerator(2048).keyIDFromThumbprint(true).generate();
    } catch (JOSEException e) {
      throw new AssertionError(e);
    }
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  String formatKeys() {
    return new JWKSet(key).toString();
  }

  int getRequestCount() {
    return requestCount.get();
  }

  void rotateKey() {
    key = generateKey();
  }

  /** {@code claims} replace the defaults. */
  String issueToken(Map<String, ?> claims) {
    return issueToken(claims, key, key.getKeyID());
  }

  String forgeToken(Map<String, ?> claims, RSAKey otherKey) {
    return issueToken(claims, otherKey, key.getKeyID());
  }

  String issueToken(Map<String, ?> claims, RSAKey signingKey, String keyId) {
    long seconds = Instant.now().getEpochSecond();
    Map<String, Object> allClaims =
        new HashMap<>(
            Map.of(
                "iss",
                getUrl(),
                "aud",
                AUDIENCE,
                "iat",
                seconds,
                "nbf",
                seconds - 5,
                "exp",
                seconds + 3600,
                "jti",
                UUID.randomUUID().toString()));
    allClaims.putAll(claims);
    try {
      SignedJWT jwt =
          new SignedJWT(
              new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(keyId).build(),
              JWTClaimsSet.parse(allClaims));
      jwt.sign(new RSASSASigner(signingKey));
      return jwt.serialize();
    } catch (JOSEException | ParseException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
