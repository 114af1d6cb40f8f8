package dev.piton.history.merge;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns a request's resolutions into files of a merge. */
final class Resolutions {
  private Resolutions() {}

  /**
   * Returns the resolved files by path. A resolution replaces a conflict or adds a file; one for
   * any other path could discard an edit that merged, so it is INVALID_REQUEST.
   */
  static Map<RepositoryPath, MergedFile> resolveFiles(
      Repository repository,
      MergeContent content,
      List<FileEdit> resolutions,
      NavigableMap<RepositoryPath, MergedFile> merged,
      PathValues ours) {
    Set<RepositoryPath> resolvedPaths =
        resolutions.stream().map(FileEdit::path).collect(Collectors.toSet());
    ours.loadPaths(resolvedPaths);
    Map<RepositoryPath, MergedFile> resolved = new HashMap<>();
    for (FileEdit edit : resolutions) {
      RepositoryPath path = edit.path();
      MergedFile file =
          requireNonNullElse(
              merged.get(path),
              new MergedFile(FileMerge.of(path, null, null, null), ours.getFile(path), null));
      if (path.isRoot()
          || (file.conflict() == null
              && (file.value() != null || edit instanceof FileEdit.Delete))) {
        throw createError(path, "does not conflict");
      }
      if (file.conflict() == null && isObstructed(path, merged, ours, resolvedPaths)) {
        throw createError(path, "would be both a file and a directory");
      }
      MergedFile result =
          edit instanceof FileEdit.Write write
              ? resolveWrite(repository, content, write, file, ours)
              : new MergedFile(file.inputs(), null, null);
      if (resolved.put(path, result) != null) {
        throw createError(path, "is listed twice");
      }
    }
    return resolved;
  }

  /** Returns whether a new file would displace files that do not conflict. */
  private static boolean isObstructed(
      RepositoryPath path,
      NavigableMap<RepositoryPath, MergedFile> merged,
      PathValues ours,
      Set<RepositoryPath> resolvedPaths) {
    for (RepositoryPath above = path.getParent(); !above.isRoot(); above = above.getParent()) {
      MergedFile file = merged.get(above);
      if (!resolvedPaths.contains(above)
          && (file == null ? ours.getFile(above) : file.value()) != null) {
        return true;
      }
    }
    RepositoryPath next = merged.higherKey(path);
    return ours.getDirectory(path) != null || (next != null && next.isBelow(path));
  }

  private static MergedFile resolveWrite(
      Repository repository,
      MergeContent content,
      FileEdit.Write write,
      MergedFile file,
      PathValues ours) {
    FileMerge inputs = file.inputs();
    RepositoryPath source = write.copyFrom() != null ? write.copyFrom() : inputs.copyFrom();
    TreeValue previous = file.value() != null ? file.value() : inputs.ours();
    FileMode mode =
        requireNonNullElse(
            write.mode(),
            getFileMode(previous != null || source == null ? previous : ours.getFile(source)));
    TreeValue value =
        switch (write.content()) {
          case FileEdit.Inline inline ->
              new TreeValue.File(mode, content.storeContent(inline.bytes()));
          case FileEdit.Uploaded uploaded ->
              new TreeValue.File(mode, repository.findBlob(uploaded.id()));
          case FileEdit.Submodule submodule -> new TreeValue.Submodule(submodule.commit());
        };
    return new MergedFile(
        new FileMerge(
            inputs.path(),
            inputs.base(),
            inputs.ours(),
            inputs.theirs(),
            inputs.theirPath(),
            source),
        value,
        null);
  }

  private static FileMode getFileMode(@Nullable TreeValue value) {
    return value instanceof TreeValue.File file ? file.mode() : FileMode.FILE;
  }

  static PitonException createError(RepositoryPath path, String problem) {
    return PitonException.invalidRequest(
        "resolutions has path="
            + PitonException.quoteValue(path.toString())
            + ", which "
            + problem);
  }
}
