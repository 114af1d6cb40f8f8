package dev.piton.consensus;

import java.nio.file.Path;

/**
 * PKCS12 stores for mutual TLS between voters. Every certificate that {@code trustStore} accepts
 * may speak Raft, so its CA must sign stores only.
 */
public record TlsOptions(Path keyStore, Path trustStore, String password) {
  @Override
  public String toString() {
    return "TlsOptions[keyStore=" + keyStore + ", trustStore=" + trustStore + "]";
  }
}
