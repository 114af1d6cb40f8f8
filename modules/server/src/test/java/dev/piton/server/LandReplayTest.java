package dev.piton.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Changeset;
import dev.piton.testing.InMemoryRepository;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LandReplayTest {
  @Test
  void marksOnlyRepeatedResultAsReplayed(@TempDir Path directory) throws Exception {
    try (TestServer server = new TestServer(directory, new InMemoryRepository())) {
      Map<String, Object> change =
          TestServer.createChange(
              Changeset.GENESIS_ID, "key", List.of(Map.of("path", "a", "content", "1")));

      HttpResponse<byte[]> first = server.sendPost("/v1/land", change);
      HttpResponse<byte[]> second = server.sendPost("/v1/land", change);

      assertThat(first.statusCode()).isEqualTo(200);
      assertThat(first.headers().firstValue("Piton-Replayed")).isEmpty();
      assertThat(second.headers().firstValue("Piton-Replayed")).hasValue("true");
      assertThat(second.body()).isEqualTo(first.body());
    }
  }
}
