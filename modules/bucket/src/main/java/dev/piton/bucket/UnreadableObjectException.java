package dev.piton.bucket;

import java.io.IOException;

/**
 * Reads of one key keep failing while the bucket serves others. A server that verifies its own
 * checksums reports damage in this way.
 */
public final class UnreadableObjectException extends IOException {
  private static final long serialVersionUID = 1;

  UnreadableObjectException(String key, IOException cause) {
    super("the bucket cannot read key=" + key + ": " + cause.getMessage(), cause);
  }
}
