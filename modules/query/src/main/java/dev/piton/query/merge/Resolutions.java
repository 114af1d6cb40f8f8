package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /**
   * Throws INVALID_REQUEST for a resolution with more conflict markers than the two sides wrote, as
   * the merged version has until each of its conflicts is edited.
   */
  static void checkNoNewMarkers(
      MergeContent content,
      List<FileEdit> resolutions,
      Map<RepositoryPath, MergedFile> resolved,
      Map<RepositoryPath, MergedFile> merged) {
    List<FileEdit.Write> writes = new ArrayList<>();
    for (FileEdit edit : resolutions) {
      MergedFile conflict = merged.get(edit.path());
      if (edit instanceof FileEdit.Write write
          && (conflict == null || conflict.conflict() != ConflictReason.BINARY)
          && mayHaveMarkers(requireNonNull(resolved.get(edit.path())).value())) {
        writes.add(write);
      }
    }
    Function<BlobRef, byte[]> reader =
        content.openReader(
            writes.stream()
                .filter(write -> write.content() instanceof FileEdit.Uploaded)
                .map(write -> requireNonNull(resolved.get(write.path())).value()));
    for (FileEdit.Write write : writes) {
      MergedFile file = requireNonNull(resolved.get(write.path()));
      long markerCount =
          ConflictMarkers.countMarkers(
              write.content() instanceof FileEdit.Inline inline
                  ? inline.bytes()
                  : reader.apply(((TreeValue.File) requireNonNull(file.value())).blob()));
      MergedFile source =
          write.copyFrom() == null ? file : merged.getOrDefault(write.copyFrom(), file);
      if (markerCount > 0
          && markerCount > countWrittenMarkers(content, file.inputs())
          && markerCount > countWrittenMarkers(content, source.inputs())) {
        throw createError(write.path(), "still has conflict markers");
      }
    }
  }

  private static boolean mayHaveMarkers(@Nullable TreeValue value) {
    return value instanceof TreeValue.File file
        && file.mode() != FileMode.SYMLINK
        && file.sizeBytes() <= ConflictMarkers.MAX_FILE_BYTES;
  }

  /** Markers that a side already had are content, such as a test's data. */
  private static long countWrittenMarkers(MergeContent content, FileMerge inputs) {
    ToLongFunction<@Nullable TreeValue> counter =
        value ->
            value instanceof TreeValue.File file && mayHaveMarkers(file)
                ? ConflictMarkers.countMarkers(
                    content.openReader(Stream.of(file)).apply(file.blob()))
                : 0;
    long ourCount = counter.applyAsLong(inputs.ours());
    long theirCount = counter.applyAsLong(inputs.theirs());
    long commonCount = Math.min(counter.applyAsLong(inputs.base()), Math.min(ourCount, theirCount));
    return ourCount + theirCount - commonCount;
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
