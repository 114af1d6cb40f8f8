package dev.piton.api;

/**
 * One call of a {@link ServiceMethod}. Caches and followers forward it without decoding {@code
 * body}, so they need no code for the method, and drop none of its fields.
 */
public record ServiceCall(String name, Kind kind, byte[] body) {
  /** Decides a call's connection, its hedging, when it is shed, and which store runs it. */
  public enum Kind {
    /** A short read, on any store. It may be hedged. */
    LOOKUP,
    /** A read that takes longer or has a large response, on any store. It may be hedged. */
    QUERY,
    /** A read that waits for up to 5 seconds, on any store. */
    LONG_POLL,
    /** Needs a token that may write, and runs on the leader. A failover may repeat it. */
    WRITE
  }

  @Override
  public String toString() {
    return "ServiceCall[name=" + name + ", kind=" + kind + "]";
  }
}
