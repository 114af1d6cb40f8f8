package dev.piton.systemtests.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.consensus.Voter;
import dev.piton.consensus.transport.AddressBook;
import dev.piton.io.FileOperations;
import dev.piton.model.Digest;
import dev.piton.server.backup.BackupDirectory;
import dev.piton.server.store.StoreRestorer;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import tools.jackson.databind.JsonNode;

/**
 * A ZIP archive of one repository in every stored format, except the disposable one of a cache.
 *
 * <ul>
 *   <li>{@code data}: the data directory of a killed store, whose log starts at the first entry
 *   <li>{@code backup}: its backup
 *   <li>{@code snapshot}: a data directory without a database: a Raft snapshot, and the log after
 *       it
 *   <li>{@code responses.json}: the responses that each of those must give
 *   <li>{@code workspaces}: see {@link StoredWorkspaceFixture}
 *   <li>{@code review}, since 0.2.0: see {@link ReviewFixture}
 *   <li>{@code unmoved}, since 0.5.0: see {@link UnmovedLandFixture}
 *   <li>{@code sealed}, since 0.7.0: see {@link BucketFixture}
 *   <li>{@code deployment}: see {@link DeploymentFixture}
 * </ul>
 */
final class FormatFixture {
  /** The content of the only upload that follows the snapshot. */
  static final String TEXT_AFTER_SNAPSHOT = "uploaded after the snapshot\n";

  /** In {@code data}, an address that the store has learned from a peer. */
  static final Voter LEARNED_ADDRESS = new Voter("store-9", "store-9.example.com", 7400);

  /** Enough for a sharded directory, a paged file list and staged trees. */
  private static final int WIDE_FILE_COUNT = 400;

  private static final String HISTORY_SCRIPT =
      """
      set -eu
      commit_all() { git add -A; git -c user.name=Test -c user.email=test@example.com commit -qm "$1"; }
      git init -q -b main
      mkdir src; seq 20 >src/old; echo true >run; chmod +x run; ln -s run link; : >empty
      commit_all Create
      sed -i s/^7/seven/ src/old
      commit_all Edit
      mv src/old src/text; echo 21 >>src/text
      commit_all Rename
      """;

  private FormatFixture() {}

  /** Fills the empty one-store {@code cluster}, kills its store and archives the result. */
  static void writeArchive(TestCluster cluster, Path archive, boolean isComplete) throws Exception {
    TestNode store = cluster.findLeader();
    Path source = Files.createDirectory(cluster.allocatePath());
    TestCommand.of("sh", "-c", HISTORY_SCRIPT)
        .withVariable("GIT_CONFIG_GLOBAL", "/dev/null")
        .inDirectory(source)
        .runSuccessfully();
    cluster.createCommand("import", source, "--branch", "main").runSuccessfully();
    Path directory = Files.createDirectory(cluster.allocatePath());

    ReviewFixture.writeDrafts(cluster, cluster.getApi(store), directory.resolve("review"));
    UnmovedLandFixture.writeWorkspaces(
        cluster, cluster.getApi(store), directory.resolve("unmoved"));
    writeChanges(cluster.getApi(store)).writeTo(directory.resolve("responses.json"));
    cluster.createCommand("backup", directory.resolve("backup")).runSuccessfully();
    StoredWorkspaceFixture.writeWorkspaces(cluster, directory.resolve("workspaces"));
    DeploymentFixture.writeDeployment(cluster, directory.resolve("deployment"));
    DeploymentFixture.revokeKey(cluster.getDirectory());
    Polling.waitUntil(
        "the record of the revocation",
        () -> Files.exists(store.dataDirectory().resolve("revoked-keys")));
    cluster.stopNode(store, Signal.KILL);
    Files.move(store.dataDirectory(), directory.resolve("data"));
    openAddressBook(directory).putAddress(LEARNED_ADDRESS);
    writeSnapshot(cluster.allocatePath(), directory);
    if (isComplete) {
      BucketFixture.writeRepository(directory.resolve("sealed"));
    }
    compressDirectory(directory, archive, cluster.getDirectory().getParent());
  }

  static AddressBook openAddressBook(Path directory) throws IOException {
    return new AddressBook(directory.resolve("data/store/raft/addresses"), List.of());
  }

  /** A restore starts its log with a snapshot, which a store otherwise saves after 128 MiB. */
  private static void writeSnapshot(Path clusterDirectory, Path directory) throws Exception {
    LocalCluster restored;
    try (BackupDirectory backup = BackupDirectory.openForReading(directory.resolve("backup"))) {
      restored =
          LocalCluster.create(
              clusterDirectory,
              ClusterShape.of(1, 0, 0, 1, 0),
              config -> StoreRestorer.restoreStore(backup, backup.verifyDatabase(), config, true));
    }
    LocalNode store = restored.getNode("store-0");
    try {
      restored.start(Distribution.createLauncher());
      uploadBlob(new HttpApi(store.url().toString(), restored.getToken()), TEXT_AFTER_SNAPSHOT);
    } finally {
      restored.kill();
    }
    FileOperations.deleteRecursively(store.dataDirectory().resolve("store/database"));
    Files.move(store.dataDirectory(), directory.resolve("snapshot"));
  }

  private static RecordedResponses writeChanges(HttpApi api) {
    String upload = uploadBlob(api, "unreferenced\n");
    String chunkedBlob = uploadBlob(api, "0123456789abcd\n".repeat(200_000));
    api.landFiles(
        "Add a wide directory",
        IntStream.range(0, WIDE_FILE_COUNT)
            .boxed()
            .collect(Collectors.toMap(index -> "wide/f" + index, index -> index % 10 + "\n")));
    Map<String, Object> keyedChange =
        Map.of(
            "base", api.readTip(),
            "idempotency_key", "job-17",
            "author", HttpApi.AUTHOR,
            "message", "A message that is stored as a blob.\n".repeat(200),
            "files",
                List.of(
                    Map.of("path", "chunked", "blob", chunkedBlob),
                    Map.of("path", "src/copy", "content", "1\n2\nnew\n", "copy_from", "src/text"),
                    Map.of("path", "wide/f1", "delete", true)));
    api.postJson("/v1/land", keyedChange);
    String lowerDraft = createDraft(api, api.readTip(), "drafted", "lower\n");
    String upperDraft = createDraft(api, lowerDraft, "drafted", "lower\nupper\n");
    api.landFiles("Edit one shard", Map.of("wide/f2", "2\nedited\n"));

    RecordedResponses responses = new RecordedResponses(upperDraft);
    // First, because a store collects an upload older than 7 days one minute after its start.
    responses.recordContent(api, "/v1/blobs/" + upload);
    responses.recordLand(api, keyedChange);
    responses.recordJson(api, "/v1/main");
    for (String state : ReviewFixture.STATES) {
      assertThat(api.getJson("/v1/drafts?state=" + state).get("drafts")).isNotEmpty();
      responses.recordJson(api, "/v1/drafts?state=" + state);
    }
    for (JsonNode changeset : api.getJson("/v1/log?rev=main").get("changesets")) {
      recordChangeset(api, responses, changeset.get("changeset").asString());
    }
    for (String draft : List.of(lowerDraft, upperDraft)) {
      recordChangeset(api, responses, draft);
      responses.recordContent(api, "/v1/file?path=drafted&rev=" + draft);
    }
    for (String path : List.of("src/text", "src/copy", "wide/f2", "wide/f399", "empty")) {
      responses.recordJson(api, "/v1/blame?rev=main&path=" + path);
      responses.recordJson(api, "/v1/log?rev=main&path=" + path);
      responses.recordContent(api, "/v1/file?rev=main&path=" + path);
    }
    responses.recordJson(api, "/v1/list?rev=main&recursive=true&limit=1000");
    responses.recordContent(api, "/v1/file?rev=main&path=chunked");
    responses.recordContent(api, "/v1/blobs/" + chunkedBlob);
    return responses;
  }

  private static void recordChangeset(HttpApi api, RecordedResponses responses, String id) {
    responses.recordContent(api, "/v1/changesets/" + id);
    responses.recordShow(api, "/v1/show?limit=1000&rev=" + id);
  }

  private static String uploadBlob(HttpApi api, String text) {
    byte[] content = text.getBytes(UTF_8);
    String id = Digest.compute(content).toString();
    assertThat(api.sendRequest("PUT", "/v1/blobs/" + id, content).statusCode()).isBetween(200, 204);
    return id;
  }

  static String createDraft(HttpApi api, String base, String path, String content) {
    List<?> files = List.of(Map.of("path", path, "content", content));
    return api.postJson(
            "/v1/drafts",
            Map.of("base", base, "author", HttpApi.AUTHOR, "message", "Draft", "files", files))
        .get("changeset")
        .asString();
  }

  /** Omits RocksDB's diagnostic logs, which name local paths and which nothing reads. */
  private static void compressDirectory(Path directory, Path archive, Path localPath)
      throws IOException {
    try (Stream<Path> paths = Files.walk(directory);
        ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive))) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (!file.getFileName().toString().startsWith("LOG")) {
          assertThat(Files.readString(file, ISO_8859_1))
              .as("file=%s", file)
              .doesNotContain(localPath.toString());
          output.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
          Files.copy(file, output);
        }
      }
    }
  }

  static void extractArchive(Path archive, Path directory) throws IOException {
    try (ZipFile input = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : input.stream().toList()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input.getInputStream(entry), file);
      }
    }
  }
}
