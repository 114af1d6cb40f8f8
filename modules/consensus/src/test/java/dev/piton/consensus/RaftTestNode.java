package dev.piton.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One replica of a {@link RaftTestCluster}, with its disk. */
final class RaftTestNode {
  final String id;
  final Path directory;
  List<String> voterIds;
  Set<String> lostPeerIds = Set.of();
  TlsOptions tls;

  /** As after {@code piton cluster init}, which does not outlast the disk. */
  volatile boolean mayBeginLog = true;

  volatile ListStateMachine machine = new ListStateMachine();
  volatile ReplicatedLog log;

  /** 0 while the node is down. */
  volatile int port;

  RaftTestNode(String id, Path directory, List<String> voterIds, TlsOptions tls) {
    this.id = id;
    this.directory = directory;
    this.voterIds = voterIds;
    this.tls = tls;
  }

  CompletableFuture<Long> proposeValue(String value) {
    return log.propose(machine.leaderTerm, value.getBytes(UTF_8), null);
  }

  LogStatus.Role getRole() {
    return log.getStatus().role();
  }

  void wipeDisk() throws IOException {
    mayBeginLog = false;
    machine = new ListStateMachine();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** Copies the disk. A file that a running node deletes meanwhile may be absent. */
  Path copyDisk() throws IOException {
    Path copy = Files.createTempDirectory(directory.getParent(), "copy").resolve(id);
    copyDirectory(directory, copy);
    return copy;
  }

  void restoreDisk(Path copy) throws IOException {
    wipeDisk();
    copyDirectory(copy, directory);
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (Path path : FileOperations.listDirectory(source)) {
      try {
        if (Files.isDirectory(path)) {
          copyDirectory(path, target.resolve(path.getFileName()));
        } else {
          Files.copy(path, target.resolve(path.getFileName()));
        }
      } catch (NoSuchFileException e) {
        // The node has deleted it since the listing.
      }
    }
  }
}
