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

/** SOFAJRaft's log entry, in its version 2 encoding. */
record RaftEntry(LogEntry entry) implements StoredEntry {
  static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  static RaftEntry decode(byte[] payload) {
    return new RaftEntry(CODEC.decoder().decode(payload));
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
