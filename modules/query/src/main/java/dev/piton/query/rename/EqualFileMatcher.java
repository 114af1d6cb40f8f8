package dev.piton.query.rename;

import dev.piton.model.RepositoryPath;
import dev.piton.query.read.Interruptions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Pairs files of equal content by their paths: first those with the same name, and then by the
 * number of equal components at both ends. The result is that of ranking all pairs, but it hashes
 * path ends instead, so that its time is linear in the number of files. Not thread-safe.
 */
final class EqualFileMatcher {
  private static final class Entry {
    final RepositoryPath path;
    final boolean isSource;

    /** At index n, an id of the first or last n components, as long as the other side has them. */
    final List<Integer> prefixIds = new ArrayList<>();

    final List<Integer> suffixIds = new ArrayList<>();
    int partnerCount;
    @Nullable Entry partner;

    Entry(RepositoryPath path, boolean isSource) {
      this.path = path;
      this.isSource = isSource;
    }
  }

  private record Edge(int parentId, String name) {}

  private record PathEnds(int prefixId, int suffixId, boolean isSource) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Map<RepositoryPath, @Nullable RepositoryPath> partners = new HashMap<>();

  private EqualFileMatcher() {}

  /** Returns the partner of each paired source and target, and null for each that is in a tie. */
  static Map<RepositoryPath, @Nullable RepositoryPath> pairPaths(
      List<RepositoryPath> sources, List<RepositoryPath> targets) {
    EqualFileMatcher matcher = new EqualFileMatcher();
    sources.forEach(path -> matcher.entries.add(new Entry(path, true)));
    targets.forEach(path -> matcher.entries.add(new Entry(path, false)));
    matcher.assignIds(entry -> entry.path.getComponents(), entry -> entry.prefixIds);
    matcher.assignIds(entry -> entry.path.getComponents().reversed(), entry -> entry.suffixIds);
    for (int minSuffixCount = 1; minSuffixCount >= 0; minSuffixCount--) {
      int maxCount =
          matcher.entries.stream()
              .mapToInt(entry -> entry.prefixIds.size() + entry.suffixIds.size() - 2)
              .max()
              .orElse(0);
      for (int count = maxCount; count >= minSuffixCount; count--) {
        matcher.pairEntries(count, minSuffixCount);
      }
    }
    return matcher.partners;
  }

  private void assignIds(Function<Entry, List<String>> names, Function<Entry, List<Integer>> ids) {
    Map<Edge, Integer> trie = new HashMap<>();
    BitSet sourceIds = new BitSet();
    BitSet targetIds = new BitSet();
    for (Entry entry : entries) {
      List<Integer> entryIds = ids.apply(entry);
      entryIds.add(0);
      for (String name : names.apply(entry)) {
        entryIds.add(
            trie.computeIfAbsent(new Edge(entryIds.getLast(), name), _ -> trie.size() + 1));
      }
      entryIds.forEach((entry.isSource ? sourceIds : targetIds)::set);
    }
    entries.forEach(
        entry -> ids.apply(entry).removeIf(id -> !sourceIds.get(id) || !targetIds.get(id)));
  }

  /** Removes the entries of all pairs with {@code count} equal components. None has more. */
  private void pairEntries(int count, int minSuffixCount) {
    Interruptions.yieldOrCancel("rename detection");
    Map<PathEnds, List<Entry>> buckets = new HashMap<>();
    for (Entry entry : entries) {
      int firstCount = Math.max(minSuffixCount, count - entry.prefixIds.size() + 1);
      int lastCount = Math.min(count, entry.suffixIds.size() - 1);
      for (int suffixCount = firstCount; suffixCount <= lastCount; suffixCount++) {
        PathEnds ends =
            new PathEnds(
                entry.prefixIds.get(count - suffixCount),
                entry.suffixIds.get(suffixCount),
                entry.isSource);
        buckets.computeIfAbsent(ends, _ -> new ArrayList<>()).add(entry);
      }
    }
    buckets.forEach((ends, bucket) -> {
      List<Entry> others = buckets.get(new PathEnds(ends.prefixId, ends.suffixId, !ends.isSource));
      if (others != null) {
        for (Entry entry : bucket) {
          entry.partnerCount += others.size();
          entry.partner = others.getFirst();
        }
      }
    });
    for (Entry entry : entries) {
      if (entry.partner != null) {
        boolean isUnique = entry.partnerCount == 1 && entry.partner.partnerCount == 1;
        partners.put(entry.path, isUnique ? entry.partner.path : null);
      }
    }
    entries.removeIf(entry -> entry.partner != null);
  }
}
