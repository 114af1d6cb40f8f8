package dev.piton.consensus.storage;

import org.jspecify.annotations.Nullable;

/** An entry of the {@link SegmentedLog}. The Raft library defines its encoding. */
public interface StoredEntry {
  /** The inverse of {@link StoredEntry#encode}. */
  interface Decoder {
    StoredEntry decode(byte[] payload);
  }

  LogPosition getPosition();

  /** Returns null unless the entry is a configuration. */
  @Nullable RaftConfiguration findMembership();

  byte[] encode();
}
