package dev.piton.cluster;

import dev.piton.config.NodeConfig.KeyFiles;
import java.nio.file.Path;

/** The layout of {@code nodes/NAME}: all that one node needs, and no key of another node. */
record NodeDirectory(Path path) {
  static Path getParentDirectory(Path clusterDirectory) {
    return clusterDirectory.resolve("nodes");
  }

  static NodeDirectory of(Path clusterDirectory, String nodeName) {
    return new NodeDirectory(getParentDirectory(clusterDirectory).resolve(nodeName));
  }

  Path getConfigFile() {
    return path.resolve("node.toml");
  }

  KeyFiles getKeyFiles() {
    return new KeyFiles(
        path.resolve("node.p12"), path.resolve("ca.pem"), path.resolve("token-keys.json"));
  }

  Path getBucketCredentials() {
    return path.resolve("bucket-credentials");
  }

  Path getRaftKeyStore() {
    return path.resolve("raft.p12");
  }

  Path getRaftTrustStore() {
    return path.resolve("raft-trust.p12");
  }
}
