package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.LogReader;
import dev.piton.consensus.storage.SegmentedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The {@link LogReader} of a {@link SegmentedLog} of {@link RaftEntry}. */
record RaftLogReader(SegmentedLog log) implements LogReader {
  @Override
  public Stream<CommittedEntry> streamEntriesAfter(long index) {
    return LongStream.rangeClosed(
            Math.max(index + 1, log.getFirstLogIndex()), log.getLastLogIndex())
        .mapToObj(this::readEntry)
        .filter(entry -> entry.getType() == EntryType.ENTRY_TYPE_DATA)
        .map(entry ->
            new CommittedEntry(
                entry.getId().getIndex(), RaftStateMachine.toByteArray(entry.getData()), null));
  }

  private LogEntry readEntry(long index) {
    if (log.getEntry(index) instanceof RaftEntry entry) {
      return entry.toLogEntry();
    }
    throw new UncheckedIOException(new IOException("cannot read the log entry of index=" + index));
  }
}
