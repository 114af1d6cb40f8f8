package dev.piton.git;

import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jgit.diff.SimilarityIndex;
import org.eclipse.jgit.diff.SimilarityIndex.TableFullException;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The files that one commit deletes, among which an added file looks for its source.
 *
 * <p>It follows {@code git blame}, which decides for each added file by itself, so one deleted file
 * may be the source of several. In order of preference: identical content; the only deleted file of
 * the same name, if 75% similar; the most similar file, if 50% similar. Thread-safe once built.
 */
final class RenameSources {
  private static final int MAX_SCORE = 60_000;
  private static final int MIN_SCORE = MAX_SCORE / 2;
  private static final int MIN_SAME_NAME_SCORE = MAX_SCORE * 3 / 4;
  private static final int MAX_SOURCE_COUNT = 500_000;
  private static final long MAX_RETAINED_CONTENT_BYTES = 64 << 20;

  /** Past this many comparisons in a commit, only identical content and equal names are tried. */
  private static final long MAX_COMPARISON_COUNT = 25_000_000;

  private final GitSource git;
  private final List<Source> regularSources = new ArrayList<>();
  private final Map<ObjectId, List<Source>> sourcesById = new HashMap<>();
  private final Map<String, List<Source>> sourcesByName = new HashMap<>();
  private final Map<ObjectId, Optional<SimilarityIndex>> indexes = new ConcurrentHashMap<>();
  private long additionCount;
  private long sourceBytes;

  private record Source(RepositoryPath path, GitFile file, long sizeBytes) {}

  private record Match(Source source, int score) {}

  private RenameSources(GitSource git) {
    this.git = git;
  }

  static RenameSources collect(GitTreeDiff diff) throws IOException {
    RenameSources sources = new RenameSources(diff.source());
    if (diff.oldTree() != null) {
      diff.visitDifferences(sources::addDifference);
    }
    return sources;
  }

  @Nullable RepositoryPath findSource(RepositoryPath path, GitFile file) throws IOException {
    RepositoryPath identical = findIdenticalSource(path, file);
    if (identical != null || !file.isRegularFile() || regularSources.isEmpty()) {
      return identical;
    }
    long sizeBytes = git.readBlobSize(file.id());
    SimilarityIndex index = isComparable(sizeBytes) ? createIndex(file.id()).orElse(null) : null;
    if (index == null) {
      return null;
    }
    List<Source> sameName = sourcesByName.getOrDefault(path.getName(), List.of());
    // Equal scores go to the earlier candidate, so files of the same name are tried first.
    boolean isNameScanAffordable = additionCount * sameName.size() <= MAX_COMPARISON_COUNT;
    Match best = isNameScanAffordable ? findBestMatch(sameName, index, sizeBytes, null) : null;
    boolean isSettled = best != null && sameName.size() == 1 && best.score() >= MIN_SAME_NAME_SCORE;
    if (!isSettled
        && canRetainIndexes()
        && additionCount * regularSources.size() <= MAX_COMPARISON_COUNT) {
      best = findBestMatch(regularSources, index, sizeBytes, best);
    }
    return best == null ? null : best.source().path();
  }

  private void addDifference(GitTreeDiff.Difference difference) throws IOException {
    GitFile file = difference.oldFile();
    if (file == null) {
      additionCount++;
    } else if (difference.newFile() == null
        && file.mode() != FileMode.SUBMODULE
        && sourcesById.size() < MAX_SOURCE_COUNT) {
      Source source = new Source(difference.path(), file, git.readBlobSize(file.id()));
      // Empty files are all identical, and have no line to attribute.
      if (source.sizeBytes() > 0) {
        sourcesById.computeIfAbsent(file.id(), _ -> new ArrayList<>(1)).add(source);
      }
      if (file.isRegularFile() && isComparable(source.sizeBytes())) {
        regularSources.add(source);
        sourcesByName.computeIfAbsent(source.path().getName(), _ -> new ArrayList<>(1)).add(source);
        sourceBytes += source.sizeBytes();
      }
    }
  }

  private @Nullable RepositoryPath findIdenticalSource(RepositoryPath path, GitFile file) {
    List<Source> candidates = sourcesById.getOrDefault(file.id(), List.of());
    RepositoryPath first = null;
    // Git also stops its search for an equal name after 100 identical files.
    for (Source source : candidates.subList(0, Math.min(candidates.size(), 100))) {
      if (source.file().isRegularFile() == file.isRegularFile()) {
        if (source.path().getName().equals(path.getName())) {
          return source.path();
        }
        first = first == null ? source.path() : first;
      }
    }
    return first;
  }

  private @Nullable Match findBestMatch(
      List<Source> candidates, SimilarityIndex index, long sizeBytes, @Nullable Match initialBest)
      throws IOException {
    Match best = initialBest;
    for (Source source : candidates) {
      int requiredScore = best == null ? MIN_SCORE : best.score() + 1;
      long maxSizeBytes = Math.max(sizeBytes, source.sizeBytes());
      if (Math.min(sizeBytes, source.sizeBytes()) * MAX_SCORE >= maxSizeBytes * requiredScore) {
        int score = getIndex(source).map(other -> other.score(index, MAX_SCORE)).orElse(0);
        best = score >= requiredScore ? new Match(source, score) : best;
      }
    }
    return best;
  }

  private Optional<SimilarityIndex> getIndex(Source source) throws IOException {
    Optional<SimilarityIndex> index = indexes.get(source.file().id());
    if (index == null) {
      index = createIndex(source.file().id());
      if (canRetainIndexes()) {
        indexes.put(source.file().id(), index);
      }
    }
    return index;
  }

  private Optional<SimilarityIndex> createIndex(ObjectId blob) throws IOException {
    try {
      return Optional.of(SimilarityIndex.create(git.openBlob(blob)));
    } catch (TableFullException tooManyDistinctLines) {
      return Optional.empty();
    }
  }

  private boolean canRetainIndexes() {
    return sourceBytes <= MAX_RETAINED_CONTENT_BYTES;
  }

  private static boolean isComparable(long sizeBytes) {
    return sizeBytes > 0 && sizeBytes <= Limits.MAX_BLAME_BYTES;
  }
}
