package dev.piton.cache;

/** The position of a cache between the stores and the jobs. */
public enum Tier {
  /** Follows the stores' feed, relays it, and keeps the tip warm. */
  CENTRAL,
  /** Follows a central cache's feed and keeps the tip warm. */
  REGION,
  /** Holds only what its jobs have read. */
  HOST
}
