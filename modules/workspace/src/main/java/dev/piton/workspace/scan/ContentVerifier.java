package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.model.FileMode;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileBatcher;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.ExecutableBit;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.Inode;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tracked files whose mode or content differs from the index. Those without a current
 * fingerprint are hashed, in parallel where there are several cores. Not thread-safe.
 */
final class ContentVerifier implements AutoCloseable {
  /** {@code change} is what to report if the file differs from {@code entry}. */
  private record Candidate(int position, IndexEntry entry, LocalChange change, long clockNanos) {}

  private final ExecutableBit executableBit;
  private final FingerprintCache fingerprints;
  private final FileBatcher<Candidate> batcher;
  private final List<LocalChange> changes = Collections.synchronizedList(new ArrayList<>());

  ContentVerifier(LockedWorkspace workspace) {
    this.executableBit = workspace.getExecutableBit();
    this.fingerprints = new FingerprintCache(workspace);
    this.batcher = new FileBatcher<>(workspace.getRoot(), this::findAndCompare);
  }

  /** {@code entry} is at {@code position} in the index, and is a file in {@code directory}. */
  void verifyFile(int position, IndexEntry entry, Directory directory, FileStatus status) {
    if (!Inode.of(status).equals(entry.inode())) {
      fingerprints.addFingerprint(position, entry.fingerprint(), status);
    }
    if (entry.isUnchangedAt(status)) {
      return;
    }
    LocalChange change =
        new LocalChange(
            entry.path(),
            entry.version(),
            executableBit.resolveMode(requireNonNull(status.getFileMode()), entry.version().mode()),
            status.sizeBytes(),
            status.changedNanos());
    Candidate candidate = new Candidate(position, entry, change, fingerprints.getClockNanos());
    if (FileBatcher.isParallel()) {
      batcher.addFile(candidate, status.sizeBytes());
    } else {
      compareFile(candidate, directory, status);
    }
  }

  /** The path may lead to another inode by now, and a fingerprint must be of the one hashed. */
  private void findAndCompare(DirectoryCursor cursor, Candidate candidate) {
    Directory parent = cursor.findParent(candidate.entry().path());
    FileStatus status =
        parent == null ? null : parent.findStatus(candidate.entry().path().getName());
    compareFile(candidate, parent, status);
  }

  private void compareFile(
      Candidate candidate, @Nullable Directory parent, @Nullable FileStatus status) {
    if (parent != null && status != null) {
      startWriteback(candidate.entry(), parent, status);
    }
    if (parent == null
        || status == null
        || !candidate.entry().matchesFile(parent, status, executableBit)) {
      changes.add(candidate.change());
    } else if (status.changedNanos() < candidate.clockNanos()
        && IndexEntry.computeFingerprint(status) != candidate.entry().fingerprint()) {
      // The clock was read before the content. A write after that has a change time at or past the
      // clock, so it changes the fingerprint of any file whose change time is before the clock.
      fingerprints.addFingerprint(
          candidate.position(), IndexEntry.computeFingerprint(status), status);
    }
  }

  /**
   * Precedes the hashing. Otherwise a process that has a dirty page mapped could edit it unseen.
   */
  private static void startWriteback(IndexEntry entry, Directory parent, FileStatus status) {
    boolean isRegular =
        status.getFileMode() == FileMode.FILE || status.getFileMode() == FileMode.EXECUTABLE;
    if (isRegular && !status.mayBeMapped() && status.sizeBytes() == entry.version().sizeBytes()) {
      try (OpenFile file = parent.openFile(entry.path().getName())) {
        file.startWriteback();
      } catch (SystemCallException _) {
        // The hashing reports a file that cannot be read.
      }
    }
  }

  /** Returns the number of differing files that are known so far. */
  int getChangeCount() {
    return changes.size();
  }

  /** Moves the differing files to {@code output}, and stores the fingerprints of the others. */
  void finishVerification(WorkspaceState state, List<LocalChange> output) {
    batcher.flush();
    fingerprints.storeFingerprints(state);
    output.addAll(changes);
    changes.clear();
  }

  @Override
  public void close() {
    batcher.close();
  }
}
