package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.history.text.ContentFingerprint;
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

/**
 * Pairs new files with deleted ones that have the same content, or at least half of the same bytes.
 */
public final class LocalRenames {
  /** Comparing lines takes one fetch, and time proportional to the number of pairs. */
  private static final int MAX_COMPARED_FILE_COUNT = 200;

  private static final int MAX_COMPARED_FILE_BYTES = 256 << 10;

  private record Pair(LocalChange source, LocalChange destination, double similarity) {}

  private final LocalFiles files;
  private final Set<LocalChange> deleted = new LinkedHashSet<>();
  private final Set<LocalChange> added = new LinkedHashSet<>();
  private final Map<RepositoryPath, LocalChange> sources = new HashMap<>();

  private LocalRenames(LocalFiles files) {
    this.files = files;
  }

  /** Returns the deletion from which each renamed file derives, by its new path. */
  public static Map<RepositoryPath, LocalChange> detectRenames(
      List<LocalChange> changes, LocalFiles files, Supplier<Repository> repository) {
    LocalRenames detector = new LocalRenames(files);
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
    Map<LocalChange, ContentFingerprint> fingerprints = new LinkedHashMap<>();
    deleted.forEach(
        change -> fingerprints.put(change, new ContentFingerprint(blobs.next().decode())));
    List<Pair> pairs = new ArrayList<>();
    for (LocalChange destination : added) {
      ContentFingerprint fingerprint = new ContentFingerprint(files.readContent(destination));
      fingerprints.forEach((source, sourceFingerprint) -> {
        double similarity = sourceFingerprint.measureSimilarity(fingerprint);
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
}
