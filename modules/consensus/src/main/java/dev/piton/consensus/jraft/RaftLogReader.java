package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.LogReader;
import dev.piton.consensus.storage.SegmentedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The {@link LogReader} of a {@link SegmentedLog} of {@link RaftEntry}. */
record RaftLogReader(SegmentedLog log) implements LogReader {
  @Override
  public Stream<CommittedEntry> streamEntriesAfter(long index) {
    return LongStream.rangeClosed(
            Math.max(index + 1, log.getFirstLogIndex()), log.getLastLogIndex())
        .mapToObj(this::readEntry)
        .flatMap(entry -> toDataEntry(entry).stream());
  }

  /** Returns nothing if the log starts after {@code afterIndex + 1}. It skips no entry. */
  Optional<List<CommittedEntry>> readEntries(long afterIndex, long lastIndex, int maxBytes) {
    if (log.getFirstLogIndex() > afterIndex + 1) {
      return Optional.empty();
    }
    List<CommittedEntry> entries = new ArrayList<>();
    long endIndex = Math.min(lastIndex, log.getLastLogIndex());
    long sizeBytes = 0;
    for (long index = afterIndex + 1; index <= endIndex && sizeBytes < maxBytes; index++) {
      Optional<CommittedEntry> entry = toDataEntry(readEntry(index));
      entry.ifPresent(entries::add);
      sizeBytes += entry.map(item -> item.data().length).orElse(0);
    }
    return Optional.of(entries);
  }

  private static Optional<CommittedEntry> toDataEntry(LogEntry entry) {
    return entry.getType() == EntryType.ENTRY_TYPE_DATA
        ? Optional.of(
            new CommittedEntry(
                entry.getId().getIndex(), RaftStateMachine.toByteArray(entry.getData()), null))
        : Optional.empty();
  }

  private LogEntry readEntry(long index) {
    if (log.getEntry(index) instanceof RaftEntry entry) {
      return entry.toLogEntry();
    }
    throw new UncheckedIOException(new IOException("cannot read the log entry of index=" + index));
  }
}
