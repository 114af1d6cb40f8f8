package dev.piton.history.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.history.read.BlobPrefetcher;
import dev.piton.history.read.Interruptions;
import dev.piton.history.text.ContentFingerprint;
import dev.piton.model.BlobId;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pairs deleted files with added files: first those with equal content, then those that share at
 * least half of their bytes. A missed rename is a conflict, but a false one could merge an edit
 * into an unrelated file, so a tie, or a search past the budget, yields no pair. Not thread-safe.
 */
final class RenameDetector {
  private static final double MIN_SIMILARITY = 0.5;

  /** From this similarity, a pair that keeps the file name outranks a more similar pair. */
  private static final double MIN_SAME_NAME_SIMILARITY = 0.75;

  private static final long MAX_SOURCE_BYTES = 16 << 20;
  private static final long MAX_TARGET_BYTES = 256 << 20;
  private static final long MAX_COMPARED_SEGMENT_COUNT = 1L << 29;
  private static final int MAX_CANDIDATE_COUNT = 200_000;

  private record Candidate(RepositoryPath source, RepositoryPath target, double similarity) {
    static final Comparator<Candidate> BEST_FIRST =
        Comparator.comparing(Candidate::isPreferred)
            .thenComparingDouble(Candidate::similarity)
            .thenComparingInt(Candidate::countCommonComponents)
            .reversed();

    boolean isPreferred() {
      return similarity >= MIN_SAME_NAME_SIMILARITY && source.getName().equals(target.getName());
    }

    /** Counts equal components at both ends, which tells apart the copies in a moved directory. */
    int countCommonComponents() {
      List<String> sourceNames = source.getComponents();
      List<String> targetNames = target.getComponents();
      return countCommonPrefix(sourceNames, targetNames)
          + countCommonPrefix(sourceNames.reversed(), targetNames.reversed());
    }

    private static int countCommonPrefix(List<String> left, List<String> right) {
      int count = 0;
      while (count < Math.min(left.size(), right.size())
          && left.get(count).equals(right.get(count))) {
        count++;
      }
      return count;
    }
  }

  private final Repository repository;
  private final Map<RepositoryPath, TreeValue.File> sources = new LinkedHashMap<>();
  private final Map<RepositoryPath, TreeValue.File> targets = new LinkedHashMap<>();
  private final Map<RepositoryPath, RepositoryPath> renames = new HashMap<>();

  private RenameDetector(Repository repository, List<Difference> differences) {
    this.repository = repository;
    for (Difference difference : differences) {
      if (difference.newValue() == null
          && difference.oldValue() instanceof TreeValue.File file
          && file.sizeBytes() > 0) {
        sources.put(difference.path(), file);
      } else if (difference.oldValue() == null
          && difference.newValue() instanceof TreeValue.File file) {
        targets.put(difference.path(), file);
      }
    }
  }

  /**
   * Returns new paths by old path. Sources outside {@code requiredSources} compete for targets as
   * far as the budget allows.
   */
  static Map<RepositoryPath, RepositoryPath> detectRenames(
      Repository repository, List<Difference> differences, Set<RepositoryPath> requiredSources) {
    RenameDetector detector = new RenameDetector(repository, differences);
    detector.acceptCandidates(detector.findEqualFiles(requiredSources));
    if (requiredSources.stream().anyMatch(detector.sources::containsKey)) {
      List<Candidate> candidates = detector.findSimilarFiles(_ -> true);
      if (candidates == null) {
        candidates = detector.findSimilarFiles(requiredSources::contains);
      }
      detector.acceptCandidates(candidates == null ? List.of() : candidates);
    }
    return detector.renames;
  }

  private List<Candidate> findEqualFiles(Set<RepositoryPath> requiredSources) {
    Map<BlobId, List<RepositoryPath>> targetsByBlob = new HashMap<>();
    targets.forEach((path, file) ->
        targetsByBlob.computeIfAbsent(file.blob().id(), _ -> new ArrayList<>()).add(path));
    List<Candidate> candidates = new ArrayList<>();
    sources.forEach((source, file) -> {
      List<RepositoryPath> equalFiles = targetsByBlob.getOrDefault(file.blob().id(), List.of());
      int maxCount =
          requiredSources.contains(source) ? 2 * MAX_CANDIDATE_COUNT : MAX_CANDIDATE_COUNT;
      if (candidates.size() + equalFiles.size() <= maxCount) {
        equalFiles.stream()
            .filter(target -> isSymlink(requireNonNull(targets.get(target))) == isSymlink(file))
            .forEach(target -> candidates.add(new Candidate(source, target, 1)));
      }
    });
    return candidates;
  }

  /** Returns null if the search exceeds the budget. */
  private @Nullable List<Candidate> findSimilarFiles(Predicate<RepositoryPath> isSource) {
    Map<RepositoryPath, TreeValue.File> comparedSources =
        selectFiles(sources, (path, _) -> isSource.test(path));
    TreeSet<Long> sourceSizes = new TreeSet<>();
    comparedSources.values().forEach(file -> sourceSizes.add(file.sizeBytes()));
    Map<RepositoryPath, TreeValue.File> comparedTargets =
        selectFiles(
            targets,
            (_, file) ->
                !sourceSizes
                    .subSet(file.sizeBytes() / 2, true, 2 * file.sizeBytes(), true)
                    .isEmpty());
    if (sumSizes(comparedSources) > MAX_SOURCE_BYTES
        || sumSizes(comparedTargets) > MAX_TARGET_BYTES
        || (long) comparedSources.size() * comparedTargets.size()
            > MAX_COMPARED_SEGMENT_COUNT / 64) {
      return null;
    }
    BlobPrefetcher blobs =
        new BlobPrefetcher(
            repository,
            Stream.concat(comparedSources.values().stream(), comparedTargets.values().stream()));
    Map<RepositoryPath, ContentFingerprint> fingerprints = new LinkedHashMap<>();
    comparedSources.forEach((path, file) ->
        fingerprints.put(path, new ContentFingerprint(blobs.readBytes(file.blob()))));
    List<Candidate> candidates = new ArrayList<>();
    long segmentCount = 0;
    for (Map.Entry<RepositoryPath, TreeValue.File> target : comparedTargets.entrySet()) {
      Interruptions.yieldOrCancel("rename detection");
      ContentFingerprint fingerprint =
          new ContentFingerprint(blobs.readBytes(target.getValue().blob()));
      for (Map.Entry<RepositoryPath, ContentFingerprint> source : fingerprints.entrySet()) {
        if (fingerprint.hasComparableSize(source.getValue())) {
          segmentCount += fingerprint.getSegmentCount() + source.getValue().getSegmentCount();
          double similarity = fingerprint.measureSimilarity(source.getValue());
          if (similarity >= MIN_SIMILARITY) {
            candidates.add(new Candidate(source.getKey(), target.getKey(), similarity));
          }
        }
      }
      if (segmentCount > MAX_COMPARED_SEGMENT_COUNT || candidates.size() > MAX_CANDIDATE_COUNT) {
        return null;
      }
    }
    return candidates;
  }

  private static Map<RepositoryPath, TreeValue.File> selectFiles(
      Map<RepositoryPath, TreeValue.File> files,
      BiPredicate<RepositoryPath, TreeValue.File> isSelected) {
    Map<RepositoryPath, TreeValue.File> selected = new LinkedHashMap<>(files);
    selected
        .entrySet()
        .removeIf(entry ->
            isSymlink(entry.getValue())
                || entry.getValue().sizeBytes() > Limits.MAX_BLAME_BYTES
                || !isSelected.test(entry.getKey(), entry.getValue()));
    return selected;
  }

  private static long sumSizes(Map<RepositoryPath, TreeValue.File> files) {
    return files.values().stream().mapToLong(TreeValue.File::sizeBytes).sum();
  }

  private static boolean isSymlink(TreeValue.File file) {
    return file.mode() == FileMode.SYMLINK;
  }

  /** Accepts the best pairs first, and withdraws every path that two equally good pairs share. */
  private void acceptCandidates(List<Candidate> candidates) {
    Map<Candidate, List<Candidate>> ranks = new TreeMap<>(Candidate.BEST_FIRST);
    candidates.forEach(
        candidate -> ranks.computeIfAbsent(candidate, _ -> new ArrayList<>()).add(candidate));
    for (List<Candidate> rank : ranks.values()) {
      rank.removeIf(candidate ->
          !sources.containsKey(candidate.source) || !targets.containsKey(candidate.target));
      Map<RepositoryPath, Long> pairCounts =
          rank.stream()
              .flatMap(candidate -> Stream.of(candidate.source, candidate.target))
              .collect(Collectors.groupingBy(path -> path, Collectors.counting()));
      for (Candidate candidate : rank) {
        if (pairCounts.getOrDefault(candidate.source, 0L)
                + pairCounts.getOrDefault(candidate.target, 0L)
            == 2) {
          renames.put(candidate.source, candidate.target);
        }
        sources.remove(candidate.source);
        targets.remove(candidate.target);
      }
    }
  }
}
