package dev.piton.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Single requests to one node, without retries or failover. */
final class NodeProbe {
  private static final int TIMEOUT_MILLIS = (int) Duration.ofSeconds(3).toMillis();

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
   * @param sockets null for plain HTTP
   */
  static StatusResponse readStatus(URI url, String token, @Nullable SSLSocketFactory sockets)
      throws IOException {
    HttpURLConnection connection = openConnection(url.resolve("/v1/status"));
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try {
      Instant expiry = null;
      if (connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(sockets);
        https.connect();
        expiry = ((X509Certificate) https.getServerCertificates()[0]).getNotAfter().toInstant();
      }
      try (InputStream body = connection.getInputStream()) {
        return new StatusResponse(JsonMapper.shared().readTree(body), expiry);
      }
    } catch (JacksonException e) {
      throw new IOException("the response is not JSON", e);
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
