package dev.piton.api;

/**
 * The replicated version of a cluster: the lowest release among its voters when it was last raised.
 * It never decreases. Release 0.N.0 has the version N. Entry types, column families and services
 * that a release adds are used only from its version on.
 */
public final class ClusterVersion {
  /** That of a cluster without a record of its version, and the oldest release of a peer. */
  public static final int V6 = 6;

  public static final int V7 = 7;

  public static final int V8 = 8;

  /** The highest version that this release can run. */
  public static final int CURRENT = V8;

  private ClusterVersion() {}
}
