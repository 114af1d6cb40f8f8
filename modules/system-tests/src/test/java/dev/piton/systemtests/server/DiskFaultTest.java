package dev.piton.systemtests.server;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged, unusable and full disks, each on one node of a cluster under load. */
class DiskFaultTest {
  private static final RandomFile FILE = new RandomFile("random", 4 << 20);

  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  @BeforeAll
  static void landFile() {
    FILE.uploadAndLand(CLUSTER.getApi(), CLUSTER.getApi().readTip());
  }

  /** The log is verified at the start; a database file only when its damaged block is read. */
  @ParameterizedTest
  @ValueSource(strings = {"store/raft/log", "store/database/current"})
  void storeWithFlippedByteServesNoneOfItAndRecovers(String directory) throws IOException {
    try (var load = new CheckedLoad(CLUSTER)) {
      TestNode store = CLUSTER.findLeader();
      CLUSTER.stopNode(store, Signal.TERM);
      Path damaged = store.dataDirectory().resolve("damaged");
      FileOperations.deleteRecursively(damaged);
      flipByteInLargestFile(store.dataDirectory().resolve(directory));

      CLUSTER.startNode(store);

      FILE.assertServedBy(CLUSTER.getApi(store));
      assertThat(damaged).isDirectory();
      load.waitForLands();
    }
  }

  @Test
  void cacheWithFlippedByteFetchesAgain() throws IOException {
    try (var _ = new CheckedLoad(CLUSTER)) {
      TestNode cache = CLUSTER.getNodes("central").getFirst();
      FILE.assertServedBy(CLUSTER.getApi(cache));
      CLUSTER.stopNode(cache, Signal.TERM);
      flipByteInLargestFile(cache.dataDirectory().resolve("cache"));

      CLUSTER.startNode(cache);

      FILE.assertServedBy(CLUSTER.getApi(cache));
      CLUSTER.waitForLogMessage(cache, "dropping the disk cache");
    }
  }

  @Test
  void cacheReplacesStateThatIsNoDirectory() throws IOException {
    try (var _ = new CheckedLoad(CLUSTER)) {
      TestNode host = CLUSTER.getFirstHost();
      CLUSTER.stopNode(host, Signal.KILL);
      Path state = host.dataDirectory().resolve("cache");
      FileOperations.deleteRecursively(state);
      Files.writeString(state, "not a directory");

      CLUSTER.startNode(host);

      FILE.assertServedBy(CLUSTER.getApi(host));
      assertThat(state).isDirectory();
    }
  }

  @Test
  void cacheServesFromMemoryIfItsDataDirectoryCannotBeOpened() throws IOException {
    try (var _ = new CheckedLoad(CLUSTER)) {
      TestNode cache = CLUSTER.getNodes("region").getFirst();
      CLUSTER.stopNode(cache, Signal.KILL);
      Path lock = cache.dataDirectory().resolve("lock");
      Files.delete(lock);
      Files.createDirectory(lock);

      CLUSTER.startNode(cache);

      FILE.assertServedBy(CLUSTER.getApi(cache));
      CLUSTER.waitForLogMessage(cache, "caching in memory only");
    }
  }

  @Test
  void storeHandsOverAtItsReserveStopsWhenFullAndResumesWhenSpaceReturns() throws IOException {
    try (TestCluster cluster = TestCluster.startSmall()) {
      TestNode store = cluster.getNodes("store").getFirst();
      Path disk = store.dataDirectory();
      cluster.stopNode(store, Signal.KILL);
      assumeTrue(
          TestCommand.of("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk).run().exitCode()
              == 0,
          "mounting a small file system needs privileges");
      try (var load = new CheckedLoad(cluster)) {
        cluster.startNode(store);
        cluster.waitUntilReady(store);
        fillDisk(disk.resolve("ballast"), 32 << 20); // Most of the writing precedes the handover.

        cluster.waitForHandover(
            store,
            isFaulty -> {
              if (isFaulty) {
                fillDisk(disk.resolve("filler"), 4 << 20); // The reserve is 2%, or 5 MiB.
              } else {
                Files.delete(disk.resolve("filler"));
              }
            },
            "below its reserve; handing leadership");
        load.waitForLands();
        assertThat(cluster.findLeader()).isNotEqualTo(store);

        fillDisk(disk.resolve("filler"), 0);
        cluster.waitForLogMessage(store, "is full; waiting");
        load.waitForLands();
        Files.delete(disk.resolve("filler"));
        Files.delete(disk.resolve("ballast"));

        cluster.waitUntilReady(store);
        assertThat(disk.resolve("damaged")).doesNotExist();
      } finally {
        TestCommand.of("umount", "--lazy", disk).runSuccessfully();
      }
    }
  }

  private static void fillDisk(Path file, long freeBytes) throws IOException {
    FileStore disk = Files.getFileStore(file.getParent());
    try (OutputStream output = Files.newOutputStream(file, CREATE, APPEND)) {
      for (long excess; (excess = disk.getUsableSpace() - freeBytes) > 0; ) {
        output.write(new byte[(int) Math.min(excess, 1 << 20)]);
      }
    } catch (IOException e) {
      // The store took the last page first.
      assertThat(disk.getUsableSpace()).as(e.toString()).isLessThan(1 << 20);
    }
  }

  /** The middle of that file is inside {@link #FILE}, which is most of the repository. */
  private static void flipByteInLargestFile(Path directory) throws IOException {
    Path file;
    try (Stream<Path> files = Files.list(directory)) {
      file = files.max(Comparator.comparingLong(path -> path.toFile().length())).orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(file);
    assertThat(bytes.length).as("the size of " + file).isGreaterThan(FILE.sizeBytes() / 4);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }
}
