package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.workspace.files.SystemCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DisplacedRootTest extends WorkspaceFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "other/.piton/displaced",
        "other/.piton/exchanging",
        "other/.piton/superseded",
        ".piton-staging-0/1-exchange-2"
      })
  void rootThatACheckoutMovedIsNoWorkspace(String path) throws IOException {
    checkOut(Map.of("a", "file:1", "d/b", "file:2"));
    deleteFile("a");
    Path displaced = parent.resolve(path);
    Files.createDirectories(displaced.getParent());
    Files.move(getRoot(), displaced);

    assertThatThrownBy(() ->
            Workspace.open(displaced.resolve("d"), () -> repository, SystemCalls.getNative())
                .close())
        .hasMessageContaining("a checkout moved this directory");
  }
}
