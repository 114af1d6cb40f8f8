package dev.piton.consensus;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.consensus.jraft.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogDirectoryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"identity", "term", "log/0000000000000000001"})
  void reportsFlippedByteAsCorruption(String fileName) throws Exception {
    try (var cluster = new RaftTestCluster(directory, 1)) {
      RaftTestNode node = cluster.startAll();
      cluster.commitValue("value");
      cluster.stopNode(node);
      Path file = node.directory.resolve(fileName);
      byte[] bytes = Files.readAllBytes(file);
      bytes[5] ^= 1;
      Files.write(file, bytes);

      assertThatThrownBy(() -> cluster.startNode(node))
          .isInstanceOf(CorruptLogException.class)
          .hasMessageContaining(fileName);
    }
  }

  @Test
  void singleVoterRejectsLogThatIsBehindItsStateMachine() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 1)) {
      RaftTestNode node = cluster.startAll();
      cluster.commitValue("value");
      cluster.stopNode(node);
      Files.delete(node.directory.resolve("log/0000000000000000001"));

      assertThatThrownBy(() -> cluster.startNode(node)).isInstanceOf(CorruptLogException.class);
    }
  }

  @Test
  void rejectsDirectoryThatIsInUseOrBelongsToAnotherNode() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode owner = cluster.nodes.get(0);
      RaftTestNode other = cluster.nodes.get(1);
      cluster.startNode(owner);
      assertThatThrownBy(() -> Replica.open(cluster.createOptions(owner), owner.machine))
          .hasMessageContaining("is in use");
      cluster.stopNode(owner);
      Files.move(owner.directory, other.directory);

      assertThatThrownBy(() -> cluster.startNode(other))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("belongs to nodeId=store-0");
    }
  }
}
