package dev.piton.client.transport;

/** The outcome of one probe of {@code /healthz}. */
public enum ProbeResult {
  READY,
  /** Ready, and the leader of the stores. */
  LEADER,
  /** Ready, but it reaches none of its own upstream nodes. */
  ISOLATED,
  UNREADY,
  /** The connection failed, or the probe timed out. */
  NO_RESPONSE;

  public boolean isReady() {
    return this == READY || this == LEADER;
  }
}
