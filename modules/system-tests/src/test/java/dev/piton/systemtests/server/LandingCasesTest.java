package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.query.WatchListener;
import dev.piton.client.PitonClient;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Lands that other systems got wrong, through every tier of a real cluster. */
class LandingCasesTest {
  @AutoClose private final TestCluster cluster = TestCluster.startSmall();

  @Test
  void retryAfterTheLeaderDiesGivesOneChangesetAndOneWatchEvent() {
    HttpApi api = cluster.getApi();
    Map<String, Object> change =
        Changes.createChange(api.readTip(), List.of(Map.of("path", "f", "content", "1")));
    String original = api.postJson("/v1/land", change).get("changeset").asString();
    cluster.stopNode(cluster.findLeader(), Signal.KILL);
    cluster.findLeader();

    assertThat(api.postJson("/v1/land", change).get("changeset").asString()).isEqualTo(original);

    String next = api.landFiles("next", Map.of("g", "2"));
    List<String> events = new ArrayList<>();
    WatchListener listener =
        entry -> {
          events.add(entry.changeset().toString());
          if (events.contains(next)) {
            throw new CancellationException("the last expected event arrived");
          }
        };
    try (PitonClient client =
        PitonClient.connect(cluster.getFirstHost().url().toString(), cluster.getToken())) {
      assertThatThrownBy(() -> client.watchChangesets(0, List.of(), listener))
          .isInstanceOf(CancellationException.class);
    }
    assertThat(events).containsExactly(original, next);
  }
}
