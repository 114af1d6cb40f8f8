package dev.piton.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Single requests to one node, without retries or failover. */
final class NodeProbe {
  private static final int TIMEOUT_MILLIS = (int) Duration.ofSeconds(3).toMillis();

  private static final int MAX_ERROR_BYTES = 500;

  /** The node runs, but its state is unknown. */
  static final class RejectedException extends IOException {
    private static final long serialVersionUID = 1;

    RejectedException(String message) {
      super(message);
    }
  }

  private NodeProbe() {}

  static boolean isHealthy(LocalNode node) {
    try {
      HttpURLConnection connection = openConnection(node.url().resolve("/healthz"));
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        connection.disconnect();
      }
    } catch (IOException notListening) {
      return false;
    }
  }

  /**
   * @param certificateExpiry null without TLS
   */
  record StatusResponse(JsonNode status, @Nullable Instant certificateExpiry) {}

  /**
   * @param token null if {@code sockets} has a node certificate
   * @param sockets null for plain HTTP
   */
  static StatusResponse readStatus(
      URI url, @Nullable String token, @Nullable SSLSocketFactory sockets) throws IOException {
    HttpURLConnection connection = openConnection(url.resolve("/v1/status"));
    if (token != null) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    try {
      Instant expiry = null;
      if (connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(sockets);
        https.connect();
        expiry = ((X509Certificate) https.getServerCertificates()[0]).getNotAfter().toInstant();
      }
      if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
        try (InputStream body =
            requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream())) {
          throw new RejectedException(
              "status="
                  + connection.getResponseCode()
                  + " "
                  + new String(body.readNBytes(MAX_ERROR_BYTES), UTF_8).strip());
        }
      }
      try (InputStream body = connection.getInputStream()) {
        return new StatusResponse(JsonMapper.shared().readTree(body), expiry);
      }
    } catch (SSLHandshakeException e) {
      if (e.getCause() instanceof IOException) {
        throw e;
      }
      throw new RejectedException(
          "the TLS handshake failed, as with an expired certificate or one of another deployment: "
              + e.getMessage());
    } catch (JacksonException e) {
      throw new IOException("the response is not JSON", e);
    } finally {
      connection.disconnect();
    }
  }

  /** Returns the store's reason if it refuses to begin a history. */
  static Optional<String> sendInitRequest(
      URI url, String token, SSLSocketFactory sockets, boolean checkOnly) throws IOException {
    HttpURLConnection connection = openConnection(url.resolve("/v1/stores/init"));
    try {
      if (connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(sockets);
      }
      connection.setRequestProperty("Authorization", "Bearer " + token);
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      connection
          .getOutputStream()
          .write("{\"check_only\":%b}".formatted(checkOnly).getBytes(UTF_8));
      return switch (connection.getResponseCode()) {
        case HttpURLConnection.HTTP_OK -> Optional.empty();
        case HttpURLConnection.HTTP_BAD_REQUEST ->
            Optional.of(
                JsonMapper.shared()
                    .readTree(connection.getErrorStream())
                    .at("/error/message")
                    .asString());
        default -> throw new RejectedException("status=" + connection.getResponseCode());
      };
    } finally {
      connection.disconnect();
    }
  }

  private static HttpURLConnection openConnection(URI url) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setInstanceFollowRedirects(false);
    return connection;
  }
}
