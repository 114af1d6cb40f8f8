package dev.piton.workspace.scan;

import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the fingerprints of files that a scan verified, and stores them in the index so that the
 * next scan reads no content. Only {@link #addFingerprint} is thread-safe.
 */
final class FingerprintCache {
  private final LockedWorkspace workspace;
  private @Nullable Long clockNanos;

  /** By position in the index. */
  private long[] fingerprints = new long[0];

  FingerprintCache(LockedWorkspace workspace) {
    this.workspace = workspace;
  }

  synchronized void addFingerprint(int position, long fingerprint) {
    if (position >= fingerprints.length) {
      fingerprints = Arrays.copyOf(fingerprints, position + position / 2 + 1);
    }
    fingerprints[position] = fingerprint;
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
    if (fingerprints.length == 0) {
      return;
    }
    try (IndexReader reader = workspace.reopenIndex(state)) {
      workspace.replaceIndex(state, writer -> reader.copyEntries(fingerprints, writer));
    } catch (SystemCallException _) {
      // The old index stays valid; the next scan reads the files again.
    }
  }
}
