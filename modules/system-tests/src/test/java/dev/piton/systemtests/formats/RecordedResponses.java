package dev.piton.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Digest;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.StringNode;

/**
 * The responses of the build that wrote a fixture, which every later build must repeat.
 *
 * @param topDraft the top of a stack of two drafts that has not landed
 */
record RecordedResponses(String topDraft, List<Exchange> exchanges) {
  /** A POST if it has a {@code body}. A string as {@code response} is the content's SHA-256. */
  record Exchange(String target, @Nullable Object body, JsonNode response) {}

  RecordedResponses(String topDraft) {
    this(topDraft, new ArrayList<>());
  }

  static RecordedResponses readFrom(Path file) {
    return JsonMapper.shared().readValue(file, RecordedResponses.class);
  }

  void writeTo(Path file) {
    JsonMapper.shared().writeValue(file, this);
  }

  void recordJson(HttpApi api, String target) {
    exchanges.add(new Exchange(target, null, api.getJson(target)));
  }

  /** {@code target} is of {@code /v1/show}, for a changeset or a listed draft. */
  void recordShow(HttpApi api, String target) {
    exchanges.add(new Exchange(target, null, waitForCompleteShow(api, target)));
  }

  void recordContent(HttpApi api, String target) {
    exchanges.add(new Exchange(target, null, hashContent(api, target)));
  }

  void recordLand(HttpApi api, Object change) {
    exchanges.add(new Exchange("/v1/land", change, api.postJson("/v1/land", change)));
  }

  void assertRepeatedBy(HttpApi api) {
    assertThat(exchanges).isNotEmpty();
    for (Exchange exchange : exchanges) {
      String target = exchange.target();
      JsonNode actual;
      if (exchange.body() != null) {
        actual = api.postJson(target, exchange.body());
      } else if (exchange.response().has("git_id")) {
        actual = waitForCompleteShow(api, target);
      } else {
        actual = exchange.response().isString() ? hashContent(api, target) : api.getJson(target);
      }
      assertIncludes(actual, exchange.response(), target);
    }
  }

  /** The API gives null for a Git id or a draft's state whose lookup exceeds its timeout. */
  static JsonNode waitForCompleteShow(HttpApi api, String target) {
    return Polling.waitForValue(
        "git_id and a draft's state in target=" + target,
        Polling.DEFAULT_TIMEOUT,
        () ->
            Optional.of(api.getJson(target))
                .filter(show -> show.hasNonNull("git_id"))
                .filter(show -> hasLanded(show) || show.hasNonNull("state")));
  }

  private static boolean hasLanded(JsonNode show) {
    return show.hasNonNull("sequence") || show.get("on_branch").asBoolean();
  }

  private static JsonNode hashContent(HttpApi api, String target) {
    HttpResponse<byte[]> response = api.sendRequest("GET", target, new byte[0]);
    assertThat(response.statusCode()).as(target).isEqualTo(200);
    return StringNode.valueOf(Digest.compute(response.body()).toString());
  }

  /** Accepts additional fields, since the API may gain them. */
  static void assertIncludes(JsonNode actual, JsonNode expected, String location) {
    if (expected.isObject()) {
      expected.forEachEntry(
          (name, value) -> assertIncludes(actual.path(name), value, location + " " + name));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as("size of %s", location).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertIncludes(actual.get(index), expected.get(index), location + " " + index);
      }
    } else {
      assertThat(actual.toString()).as(location).isEqualTo(expected.toString());
    }
  }
}
