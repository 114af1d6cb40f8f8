package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.workspace.state.FileVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Pairs new files with deleted ones that have the same content, or at least half of the same lines.
 */
public final class RenameDetector {
  /** Comparing lines takes one fetch, and time proportional to the number of pairs. */
  private static final int MAX_COMPARED_FILE_COUNT = 200;

  private static final int MAX_COMPARED_FILE_BYTES = 256 << 10;

  private record Pair(LocalChange source, LocalChange destination, double similarity) {}

  private final LocalFiles files;
  private final Set<LocalChange> deleted = new LinkedHashSet<>();
  private final Set<LocalChange> added = new LinkedHashSet<>();
  private final Map<RepositoryPath, LocalChange> sources = new HashMap<>();

  private RenameDetector(LocalFiles files) {
    this.files = files;
  }

  /** Returns the deletion from which each renamed file derives, by its new path. */
  public static Map<RepositoryPath, LocalChange> detectRenames(
      List<LocalChange> changes, LocalFiles files, Supplier<Repository> repository) {
    RenameDetector detector = new RenameDetector(files);
    for (LocalChange change : changes) {
      // Empty files are all alike, and say nothing about their origin.
      if (change.base() == null && change.sizeBytes() > 0) {
        detector.added.add(change);
      } else if (change.mode() == null && getBase(change).sizeBytes() > 0) {
        detector.deleted.add(change);
      }
    }
    detector.pairIdentical();
    detector.pairSimilar(repository);
    return detector.sources;
  }

  private static FileVersion getBase(LocalChange change) {
    return requireNonNull(change.base());
  }

  private void pairIdentical() {
    Set<Long> sizes = new HashSet<>();
    Map<BlobId, Queue<LocalChange>> deletedByBlob = new HashMap<>();
    for (LocalChange change : deleted) {
      sizes.add(getBase(change).sizeBytes());
      deletedByBlob.computeIfAbsent(getBase(change).blob(), _ -> new ArrayDeque<>()).add(change);
    }
    for (LocalChange change : List.copyOf(added)) {
      Queue<LocalChange> candidates =
          sizes.contains(change.sizeBytes())
              ? deletedByBlob.get(files.computeVersion(change).blob())
              : null;
      if (candidates != null && !candidates.isEmpty()) {
        recordRename(candidates.remove(), change);
      }
    }
  }

  private void pairSimilar(Supplier<Repository> repository) {
    deleted.removeIf(change ->
        getBase(change).sizeBytes() > MAX_COMPARED_FILE_BYTES
            || getBase(change).mode() == FileMode.SYMLINK);
    added.removeIf(change ->
        change.sizeBytes() > MAX_COMPARED_FILE_BYTES || change.mode() == FileMode.SYMLINK);
    if (deleted.isEmpty()
        || added.isEmpty()
        || Math.max(deleted.size(), added.size()) > MAX_COMPARED_FILE_COUNT) {
      return;
    }
    Iterator<StoredObject> blobs =
        repository
            .get()
            .readObjects(deleted.stream().map(change -> getBase(change).blob()).toList())
            .iterator();
    Map<LocalChange, long[]> deletedLines = new LinkedHashMap<>();
    deleted.forEach(change -> deletedLines.put(change, hashLines(blobs.next().decode())));
    List<Pair> pairs = new ArrayList<>();
    for (LocalChange destination : added) {
      long[] lines = hashLines(files.readContent(destination));
      deletedLines.forEach((source, sourceLines) -> {
        double similarity =
            countCommonBytes(sourceLines, lines)
                / (double) Math.max(destination.sizeBytes(), getBase(source).sizeBytes());
        if (similarity >= 0.5) {
          pairs.add(new Pair(source, destination, similarity));
        }
      });
    }
    pairs.sort(Comparator.comparingDouble(Pair::similarity).reversed());
    for (Pair pair : pairs) {
      if (deleted.contains(pair.source()) && added.contains(pair.destination())) {
        recordRename(pair.source(), pair.destination());
      }
    }
  }

  private void recordRename(LocalChange source, LocalChange destination) {
    sources.put(destination.path(), source);
    deleted.remove(source);
    added.remove(destination);
  }

  /**
   * Returns one value per line, sorted: its hash in the high half and its length in the low half.
   */
  private static long[] hashLines(byte[] content) {
    LongStream.Builder lines = LongStream.builder();
    int start = 0;
    int hash = 0;
    for (int index = 0; index < content.length; index++) {
      hash = 31 * hash + content[index];
      if (content[index] == '\n' || index == content.length - 1) {
        lines.add((long) hash << Integer.SIZE | (index + 1 - start));
        start = index + 1;
        hash = 0;
      }
    }
    return lines.build().sorted().toArray();
  }

  private static long countCommonBytes(long[] left, long[] right) {
    long byteCount = 0;
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.length && rightIndex < right.length) {
      int order = Long.compare(left[leftIndex], right[rightIndex]);
      byteCount += order == 0 ? (int) left[leftIndex] : 0;
      leftIndex += order <= 0 ? 1 : 0;
      rightIndex += order >= 0 ? 1 : 0;
    }
    return byteCount;
  }
}
