package dev.piton.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.client.protocol.Headers;
import java.time.Duration;
import org.eclipse.jetty.client.Request;
import org.junit.jupiter.api.Test;

class EndpointTest {
  @Test
  void requestWhoseDeadlinePassedDuringAPauseHasAValidTimeout() throws Exception {
    try (var clients = new HttpClients(null, 1 << 20, 1 << 20)) {
      var endpoint =
          new Endpoint("http://127.0.0.1:1", new Endpoint.Options(null, null, false), clients);

      Request request =
          endpoint.createRequest(
              endpoint.getPool(Call.TrafficClass.CONTROL),
              Call.ofGet("/v1/main", Call.Kind.MAIN),
              Duration.ofSeconds(-10));

      assertThat(request.getHeaders().getLongField(Headers.TIMEOUT)).isEqualTo(100);
    }
  }
}
