package dev.piton.client.transport;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Deadline;
import dev.piton.client.protocol.Headers;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StalledConnectionTest {
  @Test
  void silentConnectionGetsNoFurtherRequests() throws Exception {
    try (var listener = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
        var clients = new HttpClients(null, 1 << 20, 1 << 20)) {
      Endpoint endpoint = createEndpoint(listener.getLocalPort(), clients);
      Map<ConnectionPool, Object> oldTags = new HashMap<>();
      for (Call.Kind kind : List.of(Call.Kind.FETCH, Call.Kind.BULK)) {
        ConnectionPool pool = endpoint.getPool(kind.trafficClass);
        pool.recordData();
        oldTags.put(pool, pool.createRequest("/").getTag());
        Attempt.start(
            endpoint, Call.ofGet("/", kind), Duration.ofSeconds(8), new LinkedBlockingQueue<>());
      }

      oldTags.forEach(
          (pool, tag) -> waitUntil(() -> !pool.createRequest("/").getTag().equals(tag)));
    }
  }

  @Test
  void uploadTimesTheNodeAndNotItsSource() throws Exception {
    Duration writeTimeout = Duration.ofMillis(300);
    InputStream source =
        new ByteArrayInputStream(new byte[64 << 20]) {
          @Override
          public int readNBytes(byte[] buffer, int offset, int length) {
            if (pos == 0) {
              Deadline.after(writeTimeout.multipliedBy(3)).sleepUntilExpired();
            }
            return super.readNBytes(buffer, offset, length);
          }
        };
    try (var listener = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
        var clients = new HttpClients(null, 1 << 20, 1 << 20)) {
      Call call =
          new Call(
              "PUT",
              "/",
              Call.Kind.BULK,
              Headers.BINARY_TYPE,
              null,
              source,
              null,
              Duration.ZERO,
              null);
      BlockingQueue<Attempt> completions = new LinkedBlockingQueue<>();

      Attempt.start(
          createEndpoint(listener.getLocalPort(), clients),
          call,
          Duration.ofSeconds(8),
          writeTimeout,
          completions);

      assertThatThrownBy(completions.take()::getStatus)
          .hasMessageContaining("the node accepted no data");
      assertThat(source.available())
          .as("bytes left after the pause")
          .isLessThan((64 << 20) - (64 << 10));
    }
  }

  private static Endpoint createEndpoint(int port, HttpClients clients) {
    return new Endpoint(
        "http://127.0.0.1:" + port, new Endpoint.Options(null, null, false), clients);
  }
}
