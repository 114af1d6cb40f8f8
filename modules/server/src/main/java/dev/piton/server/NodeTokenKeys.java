package dev.piton.server;

import dev.piton.client.transport.RevocationTracker;
import dev.piton.config.NodeConfig;
import dev.piton.security.TokenVerifier;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's token keys, without those that its file, its record or another node has revoked. It
 * learns only from responses, so a host cannot revoke a key elsewhere. Thread-safe.
 */
final class NodeTokenKeys implements RevocationTracker {
  private static final Logger LOG = LoggerFactory.getLogger(NodeTokenKeys.class);

  private final RevocationRecord record;
  private final TokenVerifier verifier;
  private boolean hadValidKey = true;

  NodeTokenKeys(NodeConfig config) {
    record = new RevocationRecord(config.dataDirectory(), RecordFile::writeText);
    verifier =
        new TokenVerifier(
            config.keys().tokenKeys(), record.getKeyIds(), config.keys().caCertificate());
  }

  TokenVerifier getVerifier() {
    return verifier;
  }

  @Override
  public List<String> getKeyIds() {
    return verifier.getKeyIds();
  }

  @Override
  public void addRevokedKeyIds(List<String> keyIds) {
    if (!keyIds.isEmpty() && verifier.revokeKeys(keyIds)) {
      LOG.warn("another node reports key_ids={} as revoked; copy the current token keys", keyIds);
    }
  }

  /** Returns false if the node must reject every token. It never blocks. */
  boolean hasValidKey() {
    return !verifier.getKeyIds().isEmpty();
  }

  /** For one thread only. */
  void saveRevocations() throws InterruptedException {
    record.saveKeyIds(verifier.readRevokedKeyIds());
    if (hadValidKey && !hasValidKey()) {
      LOG.error("not ready, since every token key is revoked; copy the current token-keys.json");
    }
    hadValidKey = hasValidKey();
  }
}
