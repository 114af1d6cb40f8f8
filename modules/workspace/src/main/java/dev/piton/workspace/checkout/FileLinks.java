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
import dev.piton.workspace.state.FileStatuses;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.StatusUpdates;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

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
   * Adds to {@code output} those of {@code entries} that are files in {@code staging}, as {@link
   * IndexEntry#withContentStatus} identifies them. Returns a time after their last modification.
   */
  static long identifyFiles(
      LockedWorkspace workspace, Directory staging, EntrySpool entries, EntrySpool output) {
    if (entries.getCount() == 0) {
      return Long.MIN_VALUE;
    }
    long clockNanos = workspace.readClockNanos();
    visitStatuses(
        staging, entries, (entry, status) -> output.appendEntry(entry.withContentStatus(status)));
    return workspace.awaitClockAfter(clockNanos);
  }

  private static void visitStatuses(
      Directory root, Iterable<IndexEntry> entries, BiConsumer<IndexEntry, FileStatus> visitor) {
    EntrySpool.forEachBatch(
        entries,
        batch -> {
          Map<RepositoryPath, FileStatus> statuses =
              FileStatuses.readAll(root, batch.stream().map(IndexEntry::path).toList());
          for (IndexEntry entry : batch) {
            FileStatus status = statuses.get(entry.path());
            if (status != null && !status.isDirectory()) {
              visitor.accept(entry, status);
            }
          }
        });
  }

  /**
   * Adding and removing a link changes a file's status, so its fingerprint is taken again. {@code
   * entries} are from a scan that began at {@code startNanos}.
   */
  static void refreshFingerprints(
      LockedWorkspace published, Iterator<IndexEntry> entries, long startNanos) {
    if (entries.hasNext()) {
      rewriteIndex(
          published,
          startNanos,
          visitor ->
              TreeListing.visitFiles(
                  published.getRoot(),
                  published.getExecutableBit(),
                  entries,
                  file -> {
                    FileStatus status = file.getStatus();
                    if (status != null
                        && file.isUnchanged()
                        && !file.getEntry().version().isSubtree()) {
                      visitor.accept(file.getEntry(), status);
                    }
                  }));
    }
  }

  /** As above, for the results of {@link #identifyFiles} after their rename. */
  static void refreshScatteredFingerprints(
      LockedWorkspace published, EntrySpool entries, long clockNanos) {
    if (entries.getCount() > 0) {
      rewriteIndex(
          published,
          clockNanos,
          visitor ->
              visitStatuses(
                  published.getRoot(),
                  entries,
                  (entry, status) -> {
                    if (entry.withContentStatus(status).equals(entry)) {
                      visitor.accept(entry, status);
                    }
                  }));
    }
  }

  /** {@code files} passes each unchanged file to its argument, in order. */
  private static void rewriteIndex(
      LockedWorkspace published,
      long clockNanos,
      Consumer<BiConsumer<IndexEntry, FileStatus>> files) {
    try {
      WorkspaceState state = requireNonNull(published.recoverState());
      try (IndexReader index = published.reopenIndex(state)) {
        published.replaceIndex(
            state,
            writer -> {
              files.accept((file, status) -> {
                IndexEntry entry = requireNonNull(index.copyEntriesBefore(file.path(), writer));
                // Any later write moves a modification time that precedes the clock.
                writer.appendEntry(
                    status.modifiedNanos() < clockNanos
                        ? entry.withStatus(status, Long.MAX_VALUE)
                        : entry);
              });
              index.copyEntries(new StatusUpdates(), writer);
            });
      }
    } catch (SystemCallException | PitonException _) {
      // The checkout is complete. Without the fingerprints, the next command hashes those files.
    }
  }
}
