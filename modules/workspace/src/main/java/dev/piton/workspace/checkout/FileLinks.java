package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.StatusUpdates;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gives files a second name in a staged tree. */
final class FileLinks {
  private FileLinks() {}

  /** Links each of {@code entries} in {@code source} to the same path in {@code destination}. */
  static void linkFiles(Directory source, Directory destination, Iterable<IndexEntry> entries) {
    try (FilePipeline pipeline = destination.openPipeline()) {
      EntrySpool.forEachBatch(
          entries,
          batch -> {
            Map<RepositoryPath, List<String>> namesByDirectory = new LinkedHashMap<>();
            for (IndexEntry entry : batch) {
              if (entry.version().mode() == FileMode.SUBMODULE) {
                pipeline.writePiece(FilePipeline.Piece.ofSubmodule(entry.path()), _ -> {});
              } else {
                namesByDirectory
                    .computeIfAbsent(entry.path().getParent(), _ -> new ArrayList<>())
                    .add(entry.path().getName());
              }
            }
            namesByDirectory.forEach(
                (directory, names) -> pipeline.linkFiles(source, directory, names));
          });
      pipeline.flush();
    }
  }

  /**
   * Adding and removing a link changes a file's status, so its fingerprint is taken again. {@code
   * entries} are from a scan that began at {@code startNanos}.
   */
  static void refreshFingerprints(
      LockedWorkspace published, Iterator<IndexEntry> entries, long startNanos) {
    try {
      rewriteIndex(published, entries, startNanos);
    } catch (SystemCallException | PitonException _) {
      // The checkout is complete. Without the fingerprints, the next command hashes those files.
    }
  }

  private static void rewriteIndex(
      LockedWorkspace published, Iterator<IndexEntry> entries, long startNanos) {
    if (!entries.hasNext()) {
      return;
    }
    WorkspaceState state = requireNonNull(published.recoverState());
    try (IndexReader index =
        new IndexReader(published.getMetadata(), Layout.INDEX, state.generation())) {
      published.replaceIndex(
          state,
          writer -> {
            TreeListing.visitFiles(
                published.getRoot(),
                published.getExecutableBit(),
                entries,
                file -> {
                  if (file.getEntry().version().isSubtree()) {
                    return;
                  }
                  IndexEntry entry =
                      requireNonNull(index.copyEntriesBefore(file.getEntry().path(), writer));
                  FileStatus status = file.getStatus();
                  // Any later write moves the modification time, since that precedes the scan.
                  writer.appendEntry(
                      status != null && file.isUnchanged() && status.modifiedNanos() < startNanos
                          ? entry.withStatus(status, Long.MAX_VALUE)
                          : entry);
                });
            index.copyEntries(new StatusUpdates(), writer);
          });
    }
  }
}
