package dev.piton.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Single requests to one node's loopback listener, without retries or failover. */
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

  static JsonNode readStatus(LocalNode node, String token) throws IOException {
    HttpURLConnection connection = openConnection(node.url().resolve("/v1/status"));
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try (InputStream body = connection.getInputStream()) {
      return JsonMapper.shared().readTree(body);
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
