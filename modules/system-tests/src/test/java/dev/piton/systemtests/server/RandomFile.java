package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Digest;
import dev.piton.systemtests.harness.HttpApi;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** An incompressible file whose content follows from its path. */
record RandomFile(String path, int sizeBytes) {
  byte[] createContent() {
    byte[] content = new byte[sizeBytes];
    new Random(path.hashCode()).nextBytes(content);
    return content;
  }

  String computeId() {
    return Digest.compute(createContent()).toString();
  }

  void uploadAndLand(HttpApi api, String base) {
    String id = computeId();
    CheckedLoad.sendUntilSettled(api, "PUT", "/v1/blobs/" + id, createContent());
    CheckedLoad.landUntilSettled(
        api, Changes.createChange(base, List.of(Map.of("path", path, "blob", id))));
  }

  /** Checks the first complete response of {@code api}. */
  void assertServedBy(HttpApi api) {
    byte[] actual =
        CheckedLoad.sendUntilSettled(api, "GET", "/v1/file?path=" + path, new byte[0]).body();
    assertThat(Arrays.mismatch(actual, createContent()))
        .as("the first wrong byte of path=%s from %s", path, api.url())
        .isEqualTo(-1);
  }
}
