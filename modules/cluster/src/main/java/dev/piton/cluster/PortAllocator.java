package dev.piton.cluster;

import dev.piton.config.HostPort;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;

/**
 * Allocates loopback ports that stay free while a node is not yet started or is down.
 *
 * <p>The ports lie outside the ephemeral range, so no outgoing connection takes one. Clusters
 * exclude each other by claiming blocks: a claim is a symlink to the cluster's directory, and
 * lapses when that directory is deleted. Not thread-safe.
 */
final class PortAllocator {
  static final String LOOPBACK = "127.0.0.1";
  private static final int FIRST_PORT = 10_240;
  private static final int BLOCK_SIZE = 32;
  private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final Path owner;
  private final Queue<Integer> claimedPorts = new ArrayDeque<>();

  PortAllocator(Path owner) {
    this.owner = owner;
  }

  HostPort allocateAddress() throws IOException {
    while (true) {
      if (claimedPorts.isEmpty()) {
        claimBlock();
      }
      HostPort address = new HostPort(LOOPBACK, claimedPorts.remove());
      if (isFree(address)) {
        return address;
      }
    }
  }

  private void claimBlock() throws IOException {
    Path claimDirectory = RuntimeDirectory.createIfAbsent();
    try (DirectoryLock _ = DirectoryLock.acquire(claimDirectory)) {
      for (int firstPort : listBlocks()) {
        Path claim = claimDirectory.resolve("ports-" + firstPort);
        if (!Files.exists(claim)) {
          Files.deleteIfExists(claim);
          Files.createSymbolicLink(claim, owner);
          for (int offset = 0; offset < BLOCK_SIZE; offset++) {
            claimedPorts.add(firstPort + offset);
          }
          return;
        }
      }
    }
    throw new IOException(
        "every port block is claimed; delete unused cluster directories, listed in "
            + claimDirectory);
  }

  /** Shuffled, because the claims of other users are invisible. */
  private static List<Integer> listBlocks() throws IOException {
    String[] range = Files.readAllLines(EPHEMERAL_RANGE).getFirst().strip().split("\\s+", 2);
    List<Integer> allBlocks = new ArrayList<>();
    for (int port = FIRST_PORT; port + BLOCK_SIZE <= 65_536; port += BLOCK_SIZE) {
      allBlocks.add(port);
    }
    Collections.shuffle(allBlocks);
    List<Integer> safeBlocks =
        allBlocks.stream()
            .filter(port ->
                port + BLOCK_SIZE <= Integer.parseInt(range[0])
                    || port > Integer.parseInt(range[1]))
            .toList();
    // A tuned machine may declare every port ephemeral.
    return safeBlocks.isEmpty() ? allBlocks : safeBlocks;
  }

  private static boolean isFree(HostPort address) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address.resolveAddress());
      return true;
    } catch (BindException e) {
      return false;
    }
  }
}
