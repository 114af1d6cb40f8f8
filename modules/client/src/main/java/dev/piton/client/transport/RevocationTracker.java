package dev.piton.client.transport;

import java.util.List;

/** Learns from other nodes which of a node's token keys are revoked. It must not block. */
public interface RevocationTracker {
  /** Returns the ids of the keys that the node accepts, oldest first. */
  List<String> getKeyIds();

  void addRevokedKeyIds(List<String> keyIds);
}
