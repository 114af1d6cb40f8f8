package dev.piton.consensus;

import java.io.IOException;

/**
 * A later process has registered under this replica's node id. The data is intact, and the replica
 * may be opened again: it then passes the recovery gate like any old disk.
 */
public final class SupersededException extends IOException {
  private static final long serialVersionUID = 1;

  public SupersededException(String nodeId) {
    super(
        "another process has replaced nodeId="
            + nodeId
            + "; if this machine was replaced, stop it");
  }
}
