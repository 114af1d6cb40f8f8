package dev.piton.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.history.MergeCase.File;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes sets of files, keyed by path, through HTTP and in workspaces. */
record MergeFixture(TestCluster cluster) {
  Path checkOut(String... paths) {
    Path workspace = cluster.allocatePath();
    cluster
        .createCommand(Stream.concat(Stream.of("checkout", workspace), Stream.of(paths)).toArray())
        .runSuccessfully();
    return workspace;
  }

  CommandResult runIn(Path workspace, Object... arguments) {
    return cluster.createCommand(arguments).inDirectory(workspace).run();
  }

  static void writeFiles(Path root, Map<String, File> oldFiles, Map<String, File> newFiles)
      throws IOException {
    for (String path : oldFiles.keySet()) {
      if (!newFiles.containsKey(path)) {
        Files.delete(root.resolve(path));
      }
    }
    for (Map.Entry<String, File> file : newFiles.entrySet()) {
      Path path = root.resolve(file.getKey());
      Files.createDirectories(path.getParent());
      Files.writeString(path, file.getValue().content());
      Files.setPosixFilePermissions(
          path,
          PosixFilePermissions.fromString(
              file.getValue().isExecutable() ? "rwxr-xr-x" : "rw-r--r--"));
    }
  }

  /** Records no renames. */
  String createDraft(String base, Map<String, File> oldFiles, Map<String, File> newFiles) {
    List<Map<String, Object>> edits = new ArrayList<>();
    oldFiles.keySet().stream()
        .filter(path -> !newFiles.containsKey(path))
        .forEach(path -> edits.add(Map.of("path", path, "delete", true)));
    newFiles.forEach((path, file) -> {
      if (!file.equals(oldFiles.get(path))) {
        String mode = file.isExecutable() ? "executable" : "file";
        edits.add(Map.of("path", path, "content", file.content(), "mode", mode));
      }
    });
    return postChangeset(
        "/v1/drafts",
        Map.of("base", base, "author", HttpApi.AUTHOR, "message", "m", "files", edits));
  }

  String landDraft(String draft) {
    return postChangeset(
        "/v1/land", Map.of("draft", draft, "idempotency_key", UUID.randomUUID().toString()));
  }

  String landFiles(Map<String, File> oldFiles, Map<String, File> newFiles) {
    return landDraft(createDraft(cluster.getApi().readTip(), oldFiles, newFiles));
  }

  String postChangeset(String target, Object body) {
    return cluster.getApi().postJson(target, body).get("changeset").asString();
  }

  /** Returns the response whatever its status. */
  JsonNode postRebase(Map<String, Object> body) {
    HttpResponse<byte[]> response =
        cluster
            .getApi()
            .sendRequest("POST", "/v1/rebase", JsonMapper.shared().writeValueAsBytes(body));
    return JsonMapper.shared().readTree(response.body());
  }

  String readBlob(String id) {
    return new String(
        cluster.getApi().sendRequest("GET", "/v1/blobs/" + id, new byte[0]).body(), UTF_8);
  }

  Map<String, File> readFiles(String revision, String directory) {
    Map<String, File> files = new TreeMap<>();
    Map<String, String> contents = new HashMap<>();
    for (JsonNode entry :
        cluster
            .getApi()
            .getJson("/v1/list?recursive=true&rev=" + revision + "&path=" + directory)
            .get("entries")) {
      files.put(
          entry.get("path").asString(),
          new File(
              contents.computeIfAbsent(entry.get("id").asString(), this::readBlob),
              entry.get("mode").asString().equals("executable")));
    }
    return files;
  }

  /** Resolves conflicts by keeping the lines of both sides. */
  static String removeMarkers(String text) {
    return text.replaceAll("(?m)^(<{7} .*|={7}|>{7} .*)\r?\n", "");
  }
}
