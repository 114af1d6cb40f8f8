package dev.piton.systemtests.server;

import dev.piton.systemtests.harness.HttpApi;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Request bodies of lands. */
final class Changes {
  private Changes() {}

  static Map<String, Object> createChange(String base, List<?> files) {
    return Map.of(
        "base",
        base,
        "idempotency_key",
        UUID.randomUUID().toString(),
        "author",
        HttpApi.AUTHOR,
        "message",
        "change",
        "files",
        files);
  }
}
