package dev.piton.consensus.recovery;

import dev.piton.consensus.Voter;
import dev.piton.consensus.storage.Binary;
import dev.piton.consensus.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stores that a replica knows besides the voters of its log: those in its configuration, and
 * every past voter. Thread-safe; reads never wait for the disk.
 */
public final class KnownStores {
  private static final Logger LOG = LoggerFactory.getLogger(KnownStores.class);

  private final Path file;
  private volatile List<String> configuredIds;
  private volatile List<String> pastVoterIds = List.of();

  public KnownStores(Path file, List<Voter> configuredStores) throws IOException {
    this.file = file;
    configuredIds = listNodeIds(configuredStores);
    if (Files.exists(file)) {
      var input = Binary.openInput(ChecksummedFile.read(file));
      pastVoterIds = Binary.readList(input, input::readUTF);
    }
  }

  static List<String> listNodeIds(List<Voter> stores) {
    return stores.stream().map(Voter::nodeId).toList();
  }

  public void setConfiguredStores(List<Voter> stores) {
    configuredIds = listNodeIds(stores);
  }

  public List<String> getConfiguredIds() {
    return configuredIds;
  }

  /** Returns the nodes that this replica's log has had as voters, the current ones included. */
  public List<String> getPastVoterIds() {
    return pastVoterIds;
  }

  /** A failed write is tolerated: a past voter that is not recorded is only awaited more often. */
  public synchronized void recordVoters(Set<String> voterIds) {
    Set<String> merged = new TreeSet<>(pastVoterIds);
    if (merged.addAll(voterIds)) {
      pastVoterIds = List.copyOf(merged);
      try {
        ChecksummedFile.write(
            file, Binary.encode(output -> Binary.writeList(output, merged, output::writeUTF)));
      } catch (IOException e) {
        LOG.warn("cannot write file={}: {}", file, e.toString());
      }
    }
  }
}
