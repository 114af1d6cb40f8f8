package dev.piton.workspace.scan;

import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Inode;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.StatusUpdates;
import dev.piton.workspace.state.WorkspaceState;
import org.jspecify.annotations.Nullable;

/**
 * Collects the fingerprints and inodes that a scan found, and stores them in the index so that the
 * next scan reads no content. Only {@link #addFingerprint} is thread-safe.
 */
final class FingerprintCache {
  private final LockedWorkspace workspace;
  private @Nullable Long clockNanos;

  private final StatusUpdates updates = new StatusUpdates();

  FingerprintCache(LockedWorkspace workspace) {
    this.workspace = workspace;
  }

  void addFingerprint(int position, long fingerprint, FileStatus status) {
    updates.addUpdate(position, fingerprint, Inode.of(status));
  }

  /** Returns the file system's time at the first call. */
  long getClockNanos() {
    if (clockNanos == null) {
      try {
        clockNanos = workspace.readClockNanos();
      } catch (SystemCallException _) {
        // A read-only or full file system is scanned without caching.
        clockNanos = Long.MIN_VALUE;
      }
    }
    return clockNanos;
  }

  void storeFingerprints(WorkspaceState state) {
    if (updates.isEmpty()) {
      return;
    }
    try (IndexReader reader = workspace.reopenIndex(state)) {
      workspace.replaceIndex(state, writer -> reader.copyEntries(updates, writer));
    } catch (SystemCallException _) {
      // The old index stays valid; the next scan reads the files again.
    }
  }
}
