package dev.piton.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.RequestWaits;
import dev.piton.api.Scope;
import dev.piton.api.TokenInfo;
import dev.piton.client.protocol.Json;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.ReadRecord;
import dev.piton.server.http.RequestRecord;
import dev.piton.server.http.Route;
import dev.piton.testing.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class AuditLogTest {
  private static final Caller CALLER =
      new Caller("ci", Scope.READ, "secret-token", null, new TokenInfo("id", 1, false, null));
  private static final Route ROUTE = Route.ofGet("/v1/file", RequestClass.READ, _ -> {});

  @TempDir private Path directory;

  private static RequestRecord createRecord(
      @Nullable Caller caller, String target, int status, @Nullable ReadRecord read) {
    return new RequestRecord(
        ROUTE, target, "request", null, caller, status, 1, new RequestWaits(), 0, null, read, null);
  }

  private List<JsonNode> readLines(String name) throws IOException {
    return Files.readAllLines(directory.resolve("audit").resolve(name), UTF_8).stream()
        .filter(line -> !line.isEmpty())
        .map(Json.MAPPER::readTree)
        .toList();
  }

  @Test
  void lineIsBoundedAndHasNoToken() throws IOException {
    ReadRecord read = new ReadRecord();
    read.setPaths(Collections.nCopies(100_000, "line\n\"break\u001b"));
    try (AuditLog log = new AuditLog("node", directory)) {
      log.accept(createRecord(CALLER, "/v1/file?path=a", 200, read));
      log.accept(createRecord(CALLER, "/v1/file?token=secret-token", 400, null));
    }
    waitForText("\"status\":400");

    List<JsonNode> lines = readLines("audit.log");
    assertThat(lines).hasSize(2);
    assertThat(lines.getFirst().get("paths").size() + lines.getFirst().get("paths_omitted").asInt())
        .isEqualTo(100_000);
    assertThat(lines.toString()).hasSizeLessThan(30_000).doesNotContain("secret-token");
  }

  @Test
  void keepsTheNewestFiles() throws IOException {
    try (AuditLog log = new AuditLog("node", directory, 1)) {
      for (int index = 0; index < 6; index++) {
        writeLine(log, "/v1/file?path=" + index);
      }
    }
    assertThat(directory.resolve("audit").toFile().list()).hasSize(4);
    assertThat(readLines("audit.log.3").getFirst().get("target").asString()).endsWith("=2");
  }

  @Test
  void linesLostToAFailingDiskAreCounted() throws IOException {
    Path obstacle = Files.createFile(directory.resolve("audit"));
    try (AuditLog log = new AuditLog("node", directory)) {
      log.accept(createRecord(CALLER, "/v1/file?path=lost", 200, null));
      Conditions.waitUntil(() -> log.getDroppedCount() == 1);
      Files.delete(obstacle);
      writeLine(log, "/v1/file?path=kept");
    }
    assertThat(readLines("audit.log").getFirst().get("dropped").asInt()).isEqualTo(1);
  }

  private void writeLine(AuditLog log, String target) {
    log.accept(createRecord(CALLER, target, 200, null));
    waitForText(target);
  }

  private void waitForText(String text) {
    Conditions.waitUntil(() -> {
      try {
        return Files.readString(directory.resolve("audit/audit.log")).contains(text);
      } catch (IOException _) {
        return false;
      }
    });
  }
}
