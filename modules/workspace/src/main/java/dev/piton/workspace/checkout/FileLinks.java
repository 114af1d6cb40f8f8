package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.EntrySpool;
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
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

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
   * Adding and removing a link, or a rename, changes a file's status, so its fingerprint is taken
   * again. That hides an edit which restored the modification time, so each file is hashed. {@code
   * clockNanos} follows the last modification of {@code entries}.
   */
  static void refreshFingerprints(
      LockedWorkspace published, Iterator<IndexEntry> entries, long clockNanos) {
    if (!entries.hasNext()) {
      return;
    }
    Iterator<IndexEntry> unverified =
        Stream.generate(() -> entries.hasNext() ? entries.next() : null)
            .takeWhile(Objects::nonNull)
            .map(entry -> new IndexEntry(requireNonNull(entry).path(), entry.version()))
            .iterator();
    rewriteIndex(
        published,
        clockNanos,
        visitor -> {
          try (var _ = MemoryCharge.openScope()) {
            TreeListing.scanFiles(
                published.getRoot(),
                published.getExecutableBit(),
                unverified,
                _ -> false,
                file -> {
                  FileStatus status = file.getStatus();
                  if (status != null
                      && file.isUnchanged()
                      && !file.getEntry().version().isSubtree()) {
                    visitor.accept(file.getEntry(), status);
                  }
                },
                (_, _) -> {});
          }
        });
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
