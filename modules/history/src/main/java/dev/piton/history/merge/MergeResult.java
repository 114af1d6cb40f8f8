package dev.piton.history.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.query.ConflictException;
import dev.piton.history.read.BlobPrefetcher;
import dev.piton.history.read.Interruptions;
import dev.piton.history.text.Lines;
import dev.piton.history.text.TextMerge;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.io.ByteArrayInputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The edits and the conflicts of a merge, as they accumulate. Not thread-safe. */
final class MergeResult {
  /** Merged content beyond this total is uploaded at once, so that memory stays bounded. */
  private static final int MAX_INLINE_BYTES = 8 << 20;

  private final Repository repository;
  private final Caller caller;
  private final PathValues ours;
  private final NavigableMap<RepositoryPath, FileEdit> edits = new TreeMap<>();
  private final Map<RepositoryPath, ConflictException.Conflict> conflicts = new TreeMap<>();
  private final Map<RepositoryPath, FileMerge> writes = new HashMap<>();
  private long inlineBytes;

  MergeResult(Repository repository, Caller caller, PathValues ours) {
    this.repository = repository;
    this.caller = caller;
    this.ours = ours;
  }

  List<FileEdit> getEdits() {
    return List.copyOf(edits.values());
  }

  List<ConflictException.Conflict> getConflicts() {
    return List.copyOf(conflicts.values());
  }

  void addConflict(FileMerge merge, ConflictReason reason) {
    conflicts.putIfAbsent(merge.path(), merge.toConflict(reason));
  }

  void deleteFile(RepositoryPath path) {
    edits.put(path, new FileEdit.Delete(path));
  }

  /** Each merge has a file on their side. */
  void mergeFiles(List<FileMerge> merges) {
    BlobPrefetcher blobs =
        new BlobPrefetcher(repository, merges.stream().flatMap(FileMerge::getComparedValues));
    for (FileMerge merge : merges) {
      TreeValue value =
          FileMerge.selectChanged(merge.base(), merge.ours(), requireNonNull(merge.theirs()));
      if (value != null) {
        writeValue(merge, value);
      } else if (merge.base() instanceof TreeValue.File base
          && merge.ours() instanceof TreeValue.File ourFile
          && merge.theirs() instanceof TreeValue.File theirFile
          && Stream.of(base, ourFile, theirFile)
              .noneMatch(file -> file.mode() == FileMode.SYMLINK)) {
        mergeRegularFile(merge, base, ourFile, theirFile, blobs);
      } else if (merge.base() == null) {
        addConflict(merge, ConflictReason.ADD_ADD);
      } else {
        boolean isSameType = requireNonNull(merge.ours()).mode() == merge.theirs().mode();
        addConflict(merge, isSameType ? ConflictReason.CONTENT : ConflictReason.MODE);
      }
    }
  }

  private void mergeRegularFile(
      FileMerge merge,
      TreeValue.File base,
      TreeValue.File ourFile,
      TreeValue.File theirFile,
      BlobPrefetcher blobs) {
    // There are two regular modes, so they never conflict.
    FileMode mode =
        requireNonNull(FileMerge.selectChanged(base.mode(), ourFile.mode(), theirFile.mode()));
    BlobRef blob = FileMerge.selectChanged(base.blob(), ourFile.blob(), theirFile.blob());
    if (blob != null) {
      writeValue(merge, new TreeValue.File(mode, blob));
      return;
    }
    if (Stream.of(base, ourFile, theirFile)
        .anyMatch(file -> file.sizeBytes() > Limits.MAX_BLAME_BYTES)) {
      addConflict(merge, ConflictReason.BINARY);
      return;
    }
    Interruptions.yieldOrCancel("a merge");
    List<byte[]> contents =
        Stream.of(base, ourFile, theirFile).map(file -> blobs.readBytes(file.blob())).toList();
    byte[] merged = TextMerge.mergeText(contents.get(0), contents.get(1), contents.get(2));
    if (merged == null) {
      addConflict(
          merge,
          contents.stream().allMatch(Lines::isDiffable)
              ? ConflictReason.CONTENT
              : ConflictReason.BINARY);
      return;
    }
    BlobId id = new BlobId(Digest.compute(merged));
    if (claimPath(
        merge,
        existing ->
            existing instanceof TreeValue.File file
                && file.mode() == mode
                && file.blob().id().equals(id))) {
      edits.put(
          merge.path(),
          new FileEdit.Write(merge.path(), storeContent(id, merged), mode, merge.copyFrom()));
    }
  }

  private FileEdit.Content storeContent(BlobId id, byte[] content) {
    inlineBytes += content.length;
    return inlineBytes <= MAX_INLINE_BYTES
        ? new FileEdit.Inline(content)
        : new FileEdit.Uploaded(
            repository.putBlob(caller, id, new ByteArrayInputStream(content)).id());
  }

  private void writeValue(FileMerge merge, TreeValue value) {
    if (claimPath(merge, value::equals)) {
      edits.put(merge.path(), FileEdit.of(merge.path(), value, merge.copyFrom()));
    }
  }

  /** Returns whether the result must be written; it may never replace an unrelated file. */
  private boolean claimPath(FileMerge merge, Predicate<TreeValue> isResult) {
    TreeValue existing = ours.getFile(merge.path());
    if (existing != null && isResult.test(existing)) {
      return false;
    }
    boolean isOccupied = existing != null && merge.copyFrom() != null;
    if (isOccupied || writes.putIfAbsent(merge.path(), merge) != null) {
      addConflict(
          new FileMerge(merge.path(), null, existing, merge.theirs(), null),
          ConflictReason.ADD_ADD);
      return false;
    }
    return true;
  }

  /** Finds the writes that would leave a file and a directory at one path. */
  void checkDirectories() {
    for (FileMerge merge : writes.values()) {
      TreeValue.Directory directory = ours.getDirectory(merge.path());
      boolean isBlocked = directory != null && countDeletions(merge.path()) < directory.fileCount();
      for (RepositoryPath path = merge.path().getParent();
          !path.isRoot();
          path = path.getParent()) {
        isBlocked |= ours.getFile(path) != null && !(edits.get(path) instanceof FileEdit.Delete);
      }
      if (isBlocked) {
        addConflict(merge, ConflictReason.FILE_DIRECTORY);
      }
    }
  }

  private long countDeletions(RepositoryPath directory) {
    return edits.tailMap(directory, false).values().stream()
        .takeWhile(edit -> edit.path().isBelow(directory))
        .filter(FileEdit.Delete.class::isInstance)
        .count();
  }
}
