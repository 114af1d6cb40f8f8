package dev.piton.consensus.transport;

import java.io.EOFException;
import java.io.IOException;

/** A peer's handshake or probe ends early, as those of releases before 0.6.0 do. */
public final class OutdatedPeerException extends IOException {
  private static final long serialVersionUID = 1;

  public OutdatedPeerException(String peerId, EOFException cause) {
    super(
        "store="
            + peerId
            + " runs a release before 0.6.0, which cannot run beside this one. Upgrade every store to 0.6.0 first",
        cause);
  }
}
