package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.StoredEntry;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * SOFAJRaft's log entry, in its version 2 encoding. Immutable: the library overwrites the id of its
 * last appended entry when it truncates the log, so it only ever sees copies.
 */
final class RaftEntry implements StoredEntry {
  static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private final LogEntry entry;

  RaftEntry(LogEntry entry) {
    this.entry = copyEntry(entry);
  }

  static RaftEntry decode(byte[] payload) {
    return new RaftEntry(CODEC.decoder().decode(payload));
  }

  LogEntry toLogEntry() {
    return copyEntry(entry);
  }

  /** Shares the data bytes and the lists of peers, which the library never modifies. */
  private static LogEntry copyEntry(LogEntry source) {
    var copy = new LogEntry(source.getType());
    copy.setId(source.getId().copy());
    copy.setPeers(source.getPeers());
    copy.setOldPeers(source.getOldPeers());
    copy.setLearners(source.getLearners());
    copy.setOldLearners(source.getOldLearners());
    if (source.getData() != null) {
      copy.setData(source.getData().duplicate());
    }
    if (source.hasChecksum()) {
      copy.setChecksum(source.getChecksum());
    }
    return copy;
  }

  @Override
  public LogPosition getPosition() {
    return new LogPosition(entry.getId().getTerm(), entry.getId().getIndex());
  }

  @Override
  public @Nullable RaftConfiguration findMembership() {
    return entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION
        ? new RaftConfiguration(
            PeerIds.toNodeIds(entry.getPeers()),
            PeerIds.toNodeIds(Objects.requireNonNullElse(entry.getOldPeers(), List.of())))
        : null;
  }

  @Override
  public byte[] encode() {
    return CODEC.encoder().encode(entry);
  }
}
