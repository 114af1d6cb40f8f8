package dev.piton.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.storage.ChecksummedFile;
import dev.piton.consensus.storage.RecordCodec;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteForfeitTest {
  @Test
  void wipedReplicaPersistsHighestTermWithVoteForItself(@TempDir Path directory) throws Exception {
    try (var cluster = new RaftTestCluster(directory, 2)) {
      RaftTestNode restarted = cluster.startAll();
      RaftTestNode wiped = cluster.listOthers(restarted).getFirst();
      cluster.nodes.forEach(cluster::stopNode);
      wiped.wipeDisk();
      // Its own probes get no response, so it starts no election.
      cluster.getLink(restarted, wiped).stalled = true;
      cluster.startNode(restarted);
      long expectedTerm = restarted.log.getStatus().term();

      cluster.startNode(wiped);
      RaftTestCluster.waitUntil("the term", () -> wiped.log.getStatus().term() == expectedTerm);
      cluster.stopNode(wiped);

      var input = RecordCodec.openInput(ChecksummedFile.read(wiped.directory.resolve("term")));
      assertThat(input.readLong()).isPositive().isEqualTo(expectedTerm);
      assertThat(input.readUTF()).isEqualTo(wiped.id);
    }
  }
}
