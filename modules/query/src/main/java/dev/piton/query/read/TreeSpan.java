package dev.piton.query.read;

import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range of one directory's names that is not yet compared: the members of each side that cover
 * it. At least one is a shard; an unopened directory is a shard of unlimited size.
 */
record TreeSpan(
    RepositoryPath directory,
    PathSelection selection,
    List<Tree.Member> oldMembers,
    List<Tree.Member> newMembers)
    implements TreeScanner.Item {
  static TreeSpan ofDirectories(
      RepositoryPath path,
      PathSelection selection,
      @Nullable TreeValue oldValue,
      @Nullable TreeValue newValue) {
    return new TreeSpan(path, selection, toMembers(oldValue), toMembers(newValue));
  }

  private static List<Tree.Member> toMembers(@Nullable TreeValue value) {
    return value instanceof TreeValue.Directory directory && !directory.id().equals(Tree.EMPTY_ID)
        ? List.of(new Tree.Shard("", "", Long.MAX_VALUE, directory))
        : List.of();
  }

  Stream<TreeId> getTreeIds() {
    return Stream.concat(oldMembers.stream(), newMembers.stream())
        .flatMap(member ->
            member instanceof Tree.Shard shard ? Stream.of(shard.value().id()) : Stream.empty());
  }

  boolean isOneSided() {
    return oldMembers.isEmpty() || newMembers.isEmpty();
  }

  /** Returns the least number of differences in the span, if all of it is selected. */
  long estimateDifferences(boolean isRecursive) {
    return Math.max(
        1, Math.abs(countResults(oldMembers, isRecursive) - countResults(newMembers, isRecursive)));
  }

  private static long countResults(List<Tree.Member> members, boolean isRecursive) {
    long count = 0;
    for (Tree.Member member : members) {
      long fileCount = member.value().fileCount();
      count += isRecursive ? fileCount : Math.min(fileCount, member.entryCount());
    }
    return count;
  }

  /**
   * Opens the larger shards, and returns the parts that differ, in order; each is a span or holds
   * entries of one name. A smaller shard stays closed, since it may equal one inside the other
   * side. Returns null if {@code trees} lacks a tree.
   */
  @Nullable List<TreeSpan> splitSpan(
      Function<TreeId, @Nullable Tree> trees, Predicate<Tree.Member> isRelevant) {
    List<Tree.Member> olds = openShards(oldMembers, newMembers, trees, isRelevant);
    List<Tree.Member> news =
        olds == null ? null : openShards(newMembers, oldMembers, trees, isRelevant);
    if (olds == null || news == null) {
      return null;
    }
    List<TreeSpan> parts = new ArrayList<>();
    int oldIndex = 0;
    int newIndex = 0;
    while (oldIndex < olds.size() || newIndex < news.size()) {
      // Most members are equal, and are skipped without comparing names or allocating.
      if (oldIndex < olds.size()
          && newIndex < news.size()
          && olds.get(oldIndex).equals(news.get(newIndex))) {
        oldIndex++;
        newIndex++;
        continue;
      }
      int oldStart = oldIndex;
      int newStart = newIndex;
      String lastName = null;
      // A part is a maximal set of members whose name ranges overlap.
      while (oldIndex < olds.size() || newIndex < news.size()) {
        boolean isOld =
            newIndex == news.size()
                || (oldIndex < olds.size()
                    && Utf8.compare(olds.get(oldIndex).firstName(), news.get(newIndex).firstName())
                        <= 0);
        Tree.Member member = isOld ? olds.get(oldIndex) : news.get(newIndex);
        if (lastName != null && Utf8.compare(member.firstName(), lastName) > 0) {
          break;
        }
        if (lastName == null || Utf8.compare(member.lastName(), lastName) > 0) {
          lastName = member.lastName();
        }
        if (isOld) {
          oldIndex++;
        } else {
          newIndex++;
        }
      }
      List<Tree.Member> oldPart = olds.subList(oldStart, oldIndex);
      List<Tree.Member> newPart = news.subList(newStart, newIndex);
      parts.add(new TreeSpan(directory, selection, List.copyOf(oldPart), List.copyOf(newPart)));
    }
    return parts;
  }

  boolean hasShard() {
    return hasShard(oldMembers) || hasShard(newMembers);
  }

  private static boolean hasShard(List<Tree.Member> members) {
    for (Tree.Member member : members) {
      if (member instanceof Tree.Shard) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable List<Tree.Member> openShards(
      List<Tree.Member> members,
      List<Tree.Member> otherMembers,
      Function<TreeId, @Nullable Tree> trees,
      Predicate<Tree.Member> isRelevant) {
    long otherEntryCount = 0;
    for (Tree.Member member : otherMembers) {
      otherEntryCount = Math.max(otherEntryCount, member.entryCount());
    }
    List<Tree.Member> opened = new ArrayList<>();
    for (Tree.Member member : members) {
      if (member instanceof Tree.Shard shard && shard.entryCount() >= otherEntryCount) {
        Tree tree = trees.apply(shard.value().id());
        if (tree == null) {
          return null;
        }
        for (Tree.Member child : tree.members()) {
          if (isRelevant.test(child)) {
            opened.add(child);
          }
        }
      } else {
        opened.add(member);
      }
    }
    return opened;
  }
}
