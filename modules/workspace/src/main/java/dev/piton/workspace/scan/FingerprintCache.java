package dev.piton.workspace.scan;

import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceState;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the fingerprints of files that a scan verified, and stores them in the index so that the
 * next scan reads no content. Not thread-safe.
 */
final class FingerprintCache {
  private final LockedWorkspace workspace;
  private final LongStream.Builder positionsAndFingerprints = LongStream.builder();
  private @Nullable Long clockNanos;
  private boolean isEmpty = true;

  FingerprintCache(LockedWorkspace workspace) {
    this.workspace = workspace;
  }

  /** Returns whether the file has the version of {@code entry}, which is at {@code position}. */
  boolean verifyFile(long position, IndexEntry entry, Directory directory, FileStatus status) {
    long fingerprint = IndexEntry.computeFingerprint(status);
    if (fingerprint == entry.fingerprint()) {
      return true;
    }
    // The clock is read before the content. A write after that has a change time at or past the
    // clock, so it changes the fingerprint of any file whose change time is before the clock.
    boolean isCacheable = status.changedNanos() < getClockNanos();
    boolean isUnchanged = entry.matchesFile(directory, status);
    if (isUnchanged && isCacheable) {
      positionsAndFingerprints.add(position).add(fingerprint);
      isEmpty = false;
    }
    return isUnchanged;
  }

  private long getClockNanos() {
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
    if (isEmpty) {
      return;
    }
    long[] values = positionsAndFingerprints.build().toArray();
    try (IndexReader reader =
        new IndexReader(workspace.getMetadata(), Layout.INDEX, state.generation())) {
      workspace.replaceIndex(
          state,
          writer -> {
            int offset = 0;
            long position = 0;
            for (IndexEntry entry; (entry = reader.readEntry()) != null; position++) {
              if (offset < values.length && values[offset] == position) {
                entry = new IndexEntry(entry.path(), entry.version(), values[offset + 1]);
                offset += 2;
              }
              writer.appendEntry(entry);
            }
          });
    } catch (SystemCallException _) {
      // The old index stays valid; the next scan reads the files again.
    }
  }
}
