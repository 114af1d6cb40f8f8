package dev.piton.workspace.checkout;

import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.IndexEntry;
import java.util.ArrayList;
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
}
