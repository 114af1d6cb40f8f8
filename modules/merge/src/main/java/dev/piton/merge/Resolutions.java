package dev.piton.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the resolutions of one draft into files of its merge. */
final class Resolutions {
  private final Repository repository;
  private final DraftContent content;
  private final NavigableMap<RepositoryPath, MergedFile> merged;
  private final PathValues ours;
  private final List<PathValues> inputTrees;

  private final List<TrackedFile> conflictingFiles;
  private final Map<RepositoryPath, TrackedFile> filesByTheirPath = new HashMap<>();

  /** The paths of the conflicts, and of their files on the side of the draft. */
  private final Set<RepositoryPath> conflictingPaths = new HashSet<>();

  /** {@code inputRoots} are the draft's parent, the draft and our tree. */
  Resolutions(
      Repository repository, DraftContent content, MergeResult result, List<TreeId> inputRoots) {
    this.repository = repository;
    this.content = content;
    merged = result.getFiles();
    ours = result.getOurs();
    inputTrees = inputRoots.stream().map(root -> new PathValues(repository, root)).toList();
    result.listConflicts().forEach(file -> conflictingPaths.add(file.inputs().path()));
    conflictingFiles = result.getTrackedFiles().stream().filter(result::hasConflict).toList();
    for (TrackedFile file : conflictingFiles) {
      Stream.of(file.base, file.theirs)
          .filter(Objects::nonNull)
          .forEach(version -> conflictingPaths.add(version.path()));
      if (file.theirs != null) {
        filesByTheirPath.put(file.theirs.path(), file);
      }
    }
  }

  /**
   * Returns the resolved files by path. A resolution replaces a conflict or adds a file; one for
   * any other path could discard an edit that merged, so it is INVALID_REQUEST.
   */
  Map<RepositoryPath, MergedFile> resolveFiles(List<FileEdit> resolutions) {
    Set<RepositoryPath> resolvedPaths =
        resolutions.stream().map(FileEdit::path).collect(Collectors.toSet());
    ours.loadPaths(resolvedPaths);
    List<RepositoryPath> newPaths =
        resolvedPaths.stream().filter(path -> !conflictingPaths.contains(path)).toList();
    inputTrees.forEach(tree -> tree.loadPaths(newPaths));
    Map<RepositoryPath, MergedFile> resolved = new HashMap<>();
    for (FileEdit edit : resolutions) {
      RepositoryPath path = edit.path();
      MergedFile file =
          requireNonNullElse(
              merged.get(path),
              new MergedFile(FileMerge.of(path, null, null, null), ours.getFile(path), null));
      if (path.isRoot()
          || (file.conflict() == null && (file.value() != null || !isNewFile(edit)))) {
        throw createError(path, "does not conflict");
      }
      if (file.conflict() == null && isObstructed(path, resolvedPaths)) {
        throw createError(path, "would be both a file and a directory");
      }
      MergedFile result =
          edit instanceof FileEdit.Write write
              ? resolveWrite(write, file)
              : new MergedFile(file.inputs(), null, null);
      if (resolved.put(path, result) != null) {
        throw createError(path, "is listed twice");
      }
    }
    content.flushBatch();
    resolved.replaceAll((path, file) -> file.withCopySource(findOurSource(path, file)));
    addDetectedRenames(resolved);
    return resolved;
  }

  /** A request names a copy source by its path in the merge, and a draft by that in its parent. */
  private @Nullable RepositoryPath findOurSource(RepositoryPath path, MergedFile resolved) {
    RepositoryPath named = resolved.inputs().copyFrom();
    MergedFile source = merged.get(requireNonNullElse(named, path));
    if (source == null) {
      return named;
    }
    TrackedFile theirFile = filesByTheirPath.get(requireNonNullElse(named, path));
    List<@Nullable RepositoryPath> candidates = new ArrayList<>();
    candidates.add(source.inputs().copyFrom());
    if (theirFile != null && theirFile.ours != null) {
      candidates.add(theirFile.ours.path());
    }
    if (theirFile == null || source.inputs().ours() != null) {
      candidates.add(named);
    }
    // If two files have that path, the content decides.
    return candidates.stream()
        .filter(each -> each != null && !each.equals(path) && ours.getFile(each) != null)
        .filter(each ->
            source.conflict() != ConflictReason.ADD_ADD
                || FileLocator.isSimilar(content, ours.getFile(each), resolved.value()))
        .findFirst()
        .orElse(null);
  }

  /** Records the move of a conflicting file to a new entry that names no copy source. */
  private void addDetectedRenames(Map<RepositoryPath, MergedFile> resolved) {
    List<Difference> differences = new ArrayList<>();
    Set<RepositoryPath> sources = new HashSet<>();
    for (TrackedFile file : conflictingFiles) {
      TrackedFile.Version our = file.ours;
      MergedFile result =
          our == null ? null : resolved.getOrDefault(our.path(), merged.get(our.path()));
      if (our != null && result != null && result.value() == null) {
        sources.add(our.path());
        differences.add(new Difference(our.path(), our.value(), null));
      }
    }
    resolved.forEach((path, file) -> {
      if (file.value() != null && file.inputs().copyFrom() != null) {
        sources.remove(file.inputs().copyFrom());
      } else if (file.value() != null && ours.getFile(path) == null) {
        differences.add(new Difference(path, null, file.value()));
      }
    });
    FileLocator.detectRenames(content, differences, sources, Map.of())
        .paths()
        .forEach((source, target) ->
            resolved.computeIfPresent(target, (_, file) -> file.withCopySource(source)));
  }

  /** Returns false for an entry that would restore a file whose move or deletion has merged. */
  private boolean isNewFile(FileEdit edit) {
    return edit instanceof FileEdit.Write write
        && (conflictingPaths.contains(write.path())
            || conflictingPaths.contains(write.copyFrom())
            || inputTrees.stream().allMatch(tree -> tree.getFile(write.path()) == null));
  }

  /**
   * Throws INVALID_REQUEST for a resolution with more conflict markers than the two sides wrote, as
   * the merged version has until each of its conflicts is edited.
   */
  void checkNoNewMarkers(List<FileEdit> resolutions, Map<RepositoryPath, MergedFile> resolved) {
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
  private boolean isObstructed(RepositoryPath path, Set<RepositoryPath> resolvedPaths) {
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

  private MergedFile resolveWrite(FileEdit.Write write, MergedFile file) {
    FileMerge inputs = file.inputs();
    RepositoryPath source = write.copyFrom();
    TreeValue sourceValue = source == null ? null : findCopySource(write.path(), source);
    TreeValue previous =
        file.value() != null || file.conflict() == null ? file.value() : inputs.ours();
    FileMode mode =
        requireNonNullElse(write.mode(), getFileMode(previous != null ? previous : sourceValue));
    TreeValue value =
        switch (write.content()) {
          case FileEdit.Inline inline ->
              new TreeValue.File(mode, content.storeContent(inline.bytes()));
          case FileEdit.Uploaded uploaded ->
              new TreeValue.File(mode, repository.findBlob(uploaded.id()));
          case FileEdit.Submodule submodule -> new TreeValue.Submodule(submodule.commit());
        };
    return new MergedFile(inputs, value, null).withCopySource(source);
  }

  /** Returns the file at {@code source} in the merge, or else in one of its inputs. */
  private TreeValue findCopySource(RepositoryPath path, RepositoryPath source) {
    MergedFile file = merged.get(source);
    TreeValue value = file != null && file.value() != null ? file.value() : ours.getFile(source);
    for (PathValues tree : inputTrees.reversed()) {
      value = value != null ? value : tree.getFile(source);
    }
    if (!(value instanceof TreeValue.File)) {
      throw createError(
          path,
          "has copy_from="
              + PitonException.quoteValue(source.toString())
              + ", and that is not a file");
    }
    return value;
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
