package dev.piton.query.rename;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.Interruptions;
import dev.piton.query.text.ComparisonMemory;
import dev.piton.query.text.ContentFingerprint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pairs deleted files with added files, for merges, workspaces and imports. As in Git, it takes
 * first those with equal content, then those with the same name and 75% of the same bytes, then
 * those with 50%. A search past the budget yields no pair. Not thread-safe.
 */
public final class RenameDetector {
  private static final double MIN_SIMILARITY = 0.5;
  private static final double MIN_SAME_NAME_SIMILARITY = 0.75;
  private static final long MAX_INDEXED_BYTES = 16 << 20;
  private static final long MAX_STREAMED_BYTES = 256 << 20;
  private static final long MAX_COMPARED_SEGMENT_COUNT = 1L << 29;
  private static final int MAX_CANDIDATE_COUNT = 200_000;
  private static final int MAX_PAIR_COUNT_PER_FILE = 16;

  /**
   * A deleted or an added file.
   *
   * @param contentId equal only for files with equal content
   */
  public record File(RepositoryPath path, Object contentId, long sizeBytes, boolean isSymlink) {}

  /** Supplies the content of files of up to {@link Limits#MAX_BLAME_BYTES}. */
  @FunctionalInterface
  public interface ContentSource {
    /** The reader is called in {@code order}, possibly skipping some files. */
    Function<File, byte[]> openReader(List<File> order);
  }

  private record Candidate(File source, File target, double similarity) {
    static final Comparator<Candidate> BY_CONTENT =
        Comparator.comparing(Candidate::isPreferred).thenComparingDouble(Candidate::similarity);
    static final Comparator<Candidate> BEST_FIRST =
        BY_CONTENT.thenComparingInt(Candidate::countCommonComponents).reversed();
    static final Comparator<Candidate> BLAME_ORDER =
        BY_CONTENT
            .thenComparing(Candidate::hasSameName)
            .reversed()
            .thenComparing(candidate -> candidate.source.path);

    boolean hasSameName() {
      return source.path.getName().equals(target.path.getName());
    }

    boolean isPreferred() {
      return similarity >= MIN_SAME_NAME_SIMILARITY && hasSameName();
    }

    /** Counts equal components at both ends, which tells apart the copies in a moved directory. */
    int countCommonComponents() {
      List<String> sourceNames = source.path.getComponents();
      List<String> targetNames = target.path.getComponents();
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

  /** Files of which every source is compared with every target. */
  private record Group(List<File> sources, List<File> targets) {
    long countPairs() {
      return (long) sources.size() * targets.size();
    }

    Stream<Group> splitBy(Function<File, Object> key) {
      Map<Object, List<File>> targetsByKey = targets.stream().collect(groupingBy(key));
      return sources.stream()
          .collect(groupingBy(key, LinkedHashMap::new, toList()))
          .entrySet()
          .stream()
          .map(entry ->
              new Group(entry.getValue(), targetsByKey.getOrDefault(entry.getKey(), List.of())))
          .filter(group -> !group.targets.isEmpty());
    }

    /**
     * Splits by ever more trailing path components, until the pairs are linear in the files. That
     * can separate the best pair, which only blame tolerates.
     */
    List<Group> splitUntilSmall() {
      List<Group> small = new ArrayList<>();
      List<Group> groups = List.of(this);
      for (int depth = 0; !groups.isEmpty(); depth++) {
        int index = depth;
        groups.stream().filter(Group::isSmall).forEach(small::add);
        groups =
            groups.stream()
                .filter(group -> !group.isSmall())
                .flatMap(group -> group.splitBy(file -> getTrailingName(file, index)))
                .toList();
      }
      return small;
    }

    private boolean isSmall() {
      return countPairs() <= (long) MAX_PAIR_COUNT_PER_FILE * (sources.size() + targets.size());
    }

    private static String getTrailingName(File file, int index) {
      List<String> names = file.path.getComponents().reversed();
      return index < names.size() ? names.get(index) : "";
    }

    /** Returns the side whose fingerprints are kept in memory, and then the other. */
    List<List<File>> orderSides() {
      return sumSizes(sources) <= sumSizes(targets)
          ? List.of(sources, targets)
          : List.of(targets, sources);
    }
  }

  private final Set<File> sources = new LinkedHashSet<>();
  private final Set<File> targets = new LinkedHashSet<>();
  private final Predicate<File> isRequired;
  private final ContentSource content;
  private final boolean isForBlame;
  private final Map<RepositoryPath, RepositoryPath> sourcesByTarget = new HashMap<>();

  /** The sources that a tie or the budget left without a pair. */
  private final Set<RepositoryPath> undecidedPaths = new HashSet<>();

  /** The work of the current step. */
  private long streamedBytes;

  private long segmentCount;

  private RenameDetector(
      List<File> deleted,
      List<File> added,
      Predicate<RepositoryPath> isRequired,
      ContentSource content,
      boolean isForBlame) {
    // Empty files are all alike, and say nothing about their origin.
    deleted.stream().filter(file -> file.sizeBytes > 0).forEach(sources::add);
    added.stream().filter(file -> file.sizeBytes > 0).forEach(targets::add);
    this.isRequired = file -> isRequired.test(file.path);
    this.content = content;
    this.isForBlame = isForBlame;
  }

  /**
   * Returns old paths by new path, each at most once. A missed rename is a conflict, but a false
   * one could merge an edit into an unrelated file, so a tie yields no pair.
   *
   * @param isRequired selects the deleted paths that matter; the others compete for added files
   */
  public static Map<RepositoryPath, RepositoryPath> detectRenames(
      List<File> deleted,
      List<File> added,
      Predicate<RepositoryPath> isRequired,
      ContentSource content) {
    return new RenameDetector(deleted, added, isRequired, content, false).pairFiles();
  }

  /** As {@link #detectRenames}, but by old path, and with the files that may have been renamed. */
  static FileLocations locateFiles(
      List<File> deleted,
      List<File> added,
      Predicate<RepositoryPath> isRequired,
      ContentSource content) {
    RenameDetector detector = new RenameDetector(deleted, added, isRequired, content, false);
    FileLocations locations = new FileLocations(new HashMap<>(), detector.undecidedPaths);
    detector.pairFiles().forEach((target, source) -> locations.paths().put(source, target));
    return locations;
  }

  /**
   * Returns old paths by new path as {@code git blame} selects them: each added file takes its best
   * source, even if another does too, and a tie goes to the first path.
   */
  public static Map<RepositoryPath, RepositoryPath> detectBlameSources(
      List<File> deleted, List<File> added, ContentSource content) {
    return new RenameDetector(deleted, added, _ -> true, content, true).pairFiles();
  }

  private Map<RepositoryPath, RepositoryPath> pairFiles() {
    pairEqualFiles();
    for (Set<File> files : List.of(sources, targets)) {
      files.removeIf(file -> file.isSymlink || file.sizeBytes > Limits.MAX_BLAME_BYTES);
    }
    pairSameNames();
    if (sources.stream().anyMatch(isRequired)) {
      pairSimilarFiles();
    }
    return sourcesByTarget;
  }

  private void pairEqualFiles() {
    for (Group group : splitFiles(file -> List.of(file.contentId, file.isSymlink))) {
      if (group.isSmall()) {
        acceptCandidates(
            group.sources.stream()
                .flatMap(source ->
                    group.targets.stream().map(target -> new Candidate(source, target, 1))));
      } else {
        pairByPaths(group);
      }
    }
  }

  private List<Group> splitFiles(Function<File, Object> key) {
    return new Group(List.copyOf(sources), List.copyOf(targets))
        .splitBy(key)
        .flatMap(group -> isForBlame ? group.splitUntilSmall().stream() : Stream.of(group))
        .toList();
  }

  private void pairByPaths(Group group) {
    Map<RepositoryPath, @Nullable RepositoryPath> partners =
        EqualFileMatcher.pairPaths(
            group.sources.stream().map(File::path).toList(),
            group.targets.stream().map(File::path).toList());
    group.targets.stream().filter(file -> partners.containsKey(file.path)).forEach(targets::remove);
    for (File source : group.sources) {
      if (partners.containsKey(source.path)) {
        settleSource(source, partners.get(source.path));
      }
    }
  }

  /** {@code target} is null after a tie. */
  private void settleSource(File source, @Nullable RepositoryPath target) {
    sources.remove(source);
    if (target == null) {
      undecidedPaths.add(source.path);
    } else {
      sourcesByTarget.put(target, source.path);
    }
  }

  /**
   * Takes linear time for names that few files share, so it pairs the files of a moved and edited
   * directory of any size. Each frequent name is then compared alone, so that it cancels no other.
   */
  private void pairSameNames() {
    List<Group> groups =
        splitFiles(file -> file.path.getName()).stream()
            .filter(group -> group.sources.stream().anyMatch(isRequired))
            .toList();
    List<Candidate> candidates = listCandidates(groups.stream().filter(Group::isSmall).toList());
    if (candidates != null) {
      acceptCandidates(candidates.stream().filter(Candidate::isPreferred));
    }
    groups.stream()
        .filter(group -> !group.isSmall())
        .sorted(Comparator.comparingLong(Group::countPairs))
        .forEachOrdered(this::pairMutualBest);
  }

  /** Accepts the pairs that are the only best one of both files. Its memory is linear. */
  private void pairMutualBest(Group group) {
    List<File> required = group.sources.stream().filter(isRequired).toList();
    List<File> others = group.sources.stream().filter(isRequired.negate()).toList();
    // The best candidate of each file, and a second one for a tie.
    Map<File, List<Candidate>> best = new HashMap<>();
    Predicate<Candidate> sink =
        candidate -> {
          if (candidate.isPreferred()) {
            best.merge(candidate.source, List.of(candidate), RenameDetector::selectBest);
            best.merge(candidate.target, List.of(candidate), RenameDetector::selectBest);
          }
          return true;
        };
    if (!compareGroups(List.of(new Group(required, group.targets)), sink)) {
      return;
    }
    List<Candidate> pairs =
        required.stream()
            .map(source -> best.getOrDefault(source, List.of()))
            .filter(rank -> rank.size() == 1)
            .map(List::getFirst)
            .toList();
    List<File> matches = pairs.stream().map(Candidate::target).distinct().toList();
    if (others.isEmpty()
        || matches.isEmpty()
        || compareGroups(List.of(new Group(others, matches)), sink)) {
      acceptUniquePairs(
          pairs.stream().filter(pair -> List.of(pair).equals(best.get(pair.target))).toList());
    }
  }

  private static List<Candidate> selectBest(List<Candidate> first, List<Candidate> second) {
    int order = Candidate.BEST_FIRST.compare(first.getFirst(), second.getFirst());
    if (order == 0) {
      return List.of(first.getFirst(), second.getFirst());
    }
    return order < 0 ? first : second;
  }

  private void pairSimilarFiles() {
    List<Candidate> candidates = compareFiles(sources, targets);
    if (candidates == null && !sources.stream().allMatch(isRequired)) {
      // Every source still competes, but only for the targets that resemble a required one.
      List<Candidate> required =
          compareFiles(sources.stream().filter(isRequired).toList(), targets);
      if (required != null) {
        candidates =
            compareFiles(sources, required.stream().map(Candidate::target).distinct().toList());
      }
    }
    if (candidates != null) {
      acceptCandidates(candidates.stream());
    } else {
      sources.forEach(source -> undecidedPaths.add(source.path));
    }
  }

  private @Nullable List<Candidate> compareFiles(Collection<File> deleted, Collection<File> added) {
    return listCandidates(
        List.of(new Group(selectBySize(deleted, added), selectBySize(added, deleted))));
  }

  /** Returns the {@code files} whose size is within a factor of two of one of {@code others}. */
  private static List<File> selectBySize(Collection<File> files, Collection<File> others) {
    TreeSet<Long> sizes = new TreeSet<>();
    others.forEach(file -> sizes.add(file.sizeBytes));
    return files.stream()
        .filter(file -> !sizes.subSet(file.sizeBytes / 2, true, 2 * file.sizeBytes, true).isEmpty())
        .toList();
  }

  /** Starts a step. Returns null if the search exceeds the budget. */
  private @Nullable List<Candidate> listCandidates(List<Group> groups) {
    streamedBytes = 0;
    segmentCount = 0;
    List<Candidate> candidates = new ArrayList<>();
    boolean isComplete =
        compareGroups(
            groups,
            candidate -> candidates.add(candidate) && candidates.size() <= MAX_CANDIDATE_COUNT);
    return isComplete ? candidates : null;
  }

  /** Returns false if the search exceeds the step's budget, or {@code sink} returns false. */
  private boolean compareGroups(List<Group> groups, Predicate<Candidate> sink) {
    List<File> order =
        groups.stream()
            .flatMap(group -> group.orderSides().stream())
            .flatMap(List::stream)
            .toList();
    if (order.isEmpty()) {
      return true;
    }
    if (streamedBytes + sumSizes(order) > MAX_STREAMED_BYTES
        || groups.stream().mapToLong(Group::countPairs).sum() > MAX_COMPARED_SEGMENT_COUNT / 64
        || groups.stream()
            .anyMatch(group -> sumSizes(group.orderSides().getFirst()) > MAX_INDEXED_BYTES)) {
      return false;
    }
    streamedBytes += sumSizes(order);
    try (var _ = ComparisonMemory.reserveForContent(sumSizes(order))) {
      return findCandidates(groups, content.openReader(order), sink);
    }
  }

  private boolean findCandidates(
      List<Group> groups, Function<File, byte[]> reader, Predicate<Candidate> sink) {
    for (Group group : groups) {
      List<List<File>> sides = group.orderSides();
      Map<File, ContentFingerprint> index = new LinkedHashMap<>();
      sides.getFirst().forEach(file -> index.put(file, readFingerprint(reader, file)));
      for (File file : sides.getLast()) {
        Interruptions.yieldOrCancel("rename detection");
        ContentFingerprint fingerprint = readFingerprint(reader, file);
        for (Map.Entry<File, ContentFingerprint> other : index.entrySet()) {
          if (fingerprint.hasComparableSize(other.getValue())) {
            segmentCount += fingerprint.getSegmentCount() + other.getValue().getSegmentCount();
            double similarity = fingerprint.measureSimilarity(other.getValue());
            if (similarity >= MIN_SIMILARITY
                && !sink.test(
                    sources.contains(file)
                        ? new Candidate(file, other.getKey(), similarity)
                        : new Candidate(other.getKey(), file, similarity))) {
              return false;
            }
          }
        }
        if (segmentCount > MAX_COMPARED_SEGMENT_COUNT) {
          return false;
        }
      }
    }
    return true;
  }

  /** A redacted file resembles none, so it pairs only by its id. */
  private static ContentFingerprint readFingerprint(Function<File, byte[]> reader, File file) {
    try {
      return new ContentFingerprint(reader.apply(file));
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.REDACTED) {
        throw e;
      }
      return new ContentFingerprint(file.contentId.toString().getBytes(UTF_8));
    }
  }

  private static long sumSizes(List<File> files) {
    return files.stream().mapToLong(File::sizeBytes).sum();
  }

  private void acceptCandidates(Stream<Candidate> candidates) {
    Interruptions.yieldOrCancel("rename detection");
    if (isForBlame) {
      candidates
          .sorted(Candidate.BLAME_ORDER)
          .forEachOrdered(candidate -> {
            if (targets.remove(candidate.target)) {
              sourcesByTarget.put(candidate.target.path, candidate.source.path);
            }
          });
    } else {
      candidates
          .collect(
              groupingBy(
                  Function.identity(),
                  () -> new TreeMap<Candidate, List<Candidate>>(Candidate.BEST_FIRST),
                  toList()))
          .values()
          .forEach(this::acceptUniquePairs);
    }
  }

  /** Withdraws every file that two of the equally good pairs in {@code rank} share. */
  private void acceptUniquePairs(List<Candidate> rank) {
    List<Candidate> candidates =
        rank.stream()
            .filter(candidate ->
                sources.contains(candidate.source) && targets.contains(candidate.target))
            .toList();
    Map<File, Long> pairCounts =
        candidates.stream()
            .flatMap(candidate -> Stream.of(candidate.source, candidate.target))
            .collect(groupingBy(Function.identity(), counting()));
    for (Candidate candidate : candidates) {
      boolean isUnique =
          pairCounts.getOrDefault(candidate.source, 0L)
                  + pairCounts.getOrDefault(candidate.target, 0L)
              == 2;
      settleSource(candidate.source, isUnique ? candidate.target.path : null);
      targets.remove(candidate.target);
    }
  }
}
