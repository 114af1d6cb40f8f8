package dev.piton.store.storage;

import static dev.piton.api.ClusterVersion.V6;
import static dev.piton.api.ClusterVersion.V7;
import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * The column families. docs/storage.md specifies their keys and values. New ones go last. Below its
 * cluster version a column does not exist, since an earlier store could not load a snapshot with
 * it: reads find it empty, and a write is UNAVAILABLE.
 */
enum Column {
  /** The format version, the applied index, the tip and the sequence table. */
  MAIN("default", V6, true),
  OBJECTS("objects", V6, true),
  HISTORY("history", V6, true),
  /** Records that are only read by exact key, and are mostly absent. */
  LOOKUPS("lookups", V6, true),
  DRAFTS("drafts", V6, true),
  BLAME("blame", V6, false),
  REFERENCES("references", V6, false),
  GIT("git", V7, false);

  private final String familyName;
  private final int minClusterVersion;
  private final boolean isReplicated;

  Column(String familyName, int minClusterVersion, boolean isReplicated) {
    this.familyName = familyName;
    this.minClusterVersion = minClusterVersion;
    this.isReplicated = isReplicated;
  }

  byte[] getFamilyName() {
    return familyName.getBytes(UTF_8);
  }

  boolean existsAt(int clusterVersion) {
    return minClusterVersion <= clusterVersion;
  }

  /** Returns false for a column that each replica derives by itself, so that it may be dropped. */
  boolean isReplicated() {
    return isReplicated;
  }
}
