package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.piton.consensus.jraft.workaround.CompactionBarrier;
import dev.piton.consensus.storage.SegmentedLog;
import dev.piton.consensus.storage.StoredEntry;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** SOFAJRaft's log storage on a {@link SegmentedLog} of {@link RaftEntry}. */
record RaftLogStorage(SegmentedLog log, ReadStalls readStalls, CompactionBarrier compactionBarrier)
    implements LogStorage {
  @Override
  public boolean init(LogStorageOptions options) {
    for (StoredEntry configuration : log.listConfigurations()) {
      LogEntry entry = ((RaftEntry) configuration).toLogEntry();
      options
          .getConfigurationManager()
          .add(
              new ConfigurationEntry(
                  entry.getId(),
                  new Configuration(entry.getPeers()),
                  new Configuration(Objects.requireNonNullElse(entry.getOldPeers(), List.of()))));
    }
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return log.getFirstLogIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.getLastLogIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    try (var _ = readStalls.startRead()) {
      return log.getEntry(index) instanceof RaftEntry entry ? entry.toLogEntry() : null;
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    return log.readPosition(index).term();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    return log.appendEntries(entries.stream().map(RaftEntry::new).toList());
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    compactionBarrier.awaitReads();
    return log.truncatePrefix(firstIndexKept);
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    return log.truncateSuffix(lastIndexKept);
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return log.truncateSuffix(0);
  }

  @Override
  public void shutdown() {
    // ReplicaStorage owns the files, and closes them after SOFAJRaft's threads have stopped.
  }
}
