package dev.piton.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfigFile;
import dev.piton.io.AtomicFiles;
import dev.piton.io.FileOperations;
import dev.piton.model.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The node directories as they were at the last complete report of {@code piton deploy}. A run
 * stores it before its first write and deletes it after its report, so the run after an
 * interruption reports the changes of both.
 */
record DeploymentBaseline(Map<String, NodeFiles> nodes) {
  private static final String FILE_NAME = "unreported.json";

  /**
   * @param digests of the content and the permissions, by file name
   * @param config the text of node.toml
   */
  record NodeFiles(Map<String, String> digests, String config) {
    static final NodeFiles ABSENT = new NodeFiles(Map.of(), "");

    static NodeFiles read(NodeDirectory directory) throws IOException {
      Map<String, String> digests = new TreeMap<>();
      String config = "";
      for (Path file : FileOperations.listDirectory(directory.path())) {
        if (Files.isRegularFile(file)) {
          byte[] content = Files.readAllBytes(file);
          digests.put(
              file.getFileName().toString(),
              Digest.compute(content)
                  + " "
                  + PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
          config = file.equals(directory.getConfigFile()) ? new String(content, UTF_8) : config;
        }
      }
      return new NodeFiles(digests, config);
    }

    List<String> listChangedFiles(NodeFiles previous) {
      return digests.entrySet().stream()
          .filter(entry -> !entry.getValue().equals(previous.digests.get(entry.getKey())))
          .map(Map.Entry::getKey)
          .toList();
    }

    /**
     * Returns null if node.toml was absent or invalid. Its paths are relative to {@code directory}.
     */
    @Nullable NodeConfig parseConfig(NodeDirectory directory) throws IOException {
      Path file = Files.writeString(directory.path().resolve(".previous.toml"), config);
      try {
        return NodeConfigFile.read(file);
      } catch (ConfigException _) {
        return null;
      } finally {
        Files.delete(file);
      }
    }
  }

  static DeploymentBaseline loadOrCreate(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (Files.exists(file)) {
      try {
        return JsonMapper.shared().readValue(file, DeploymentBaseline.class);
      } catch (JacksonException e) {
        throw new ConfigException(
            file, "is damaged; delete it, and copy and restart every node", e);
      }
    }
    Map<String, NodeFiles> nodes = new TreeMap<>();
    for (Path path :
        FileOperations.listDirectory(
            Files.createDirectories(NodeDirectory.getParentDirectory(directory)))) {
      if (Files.isDirectory(path)) {
        nodes.put(path.getFileName().toString(), NodeFiles.read(new NodeDirectory(path)));
      }
    }
    DeploymentBaseline baseline = new DeploymentBaseline(nodes);
    AtomicFiles.writeBytes(
        file, JsonMapper.shared().writeValueAsBytes(baseline), AtomicFiles.PRIVATE);
    return baseline;
  }

  static void deleteFile(Path directory) throws IOException {
    Files.delete(directory.resolve(FILE_NAME));
  }

  NodeFiles getFiles(String nodeName) {
    return nodes.getOrDefault(nodeName, NodeFiles.ABSENT);
  }
}
