package dev.piton.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares two roots in path order, skipping equal subtrees and shards unread, so the cost follows
 * the result. Comparing with {@link Tree#EMPTY_ID} lists a tree.
 */
public final class TreeDiff {
  /** A file that differs. A side is null where the path is absent or a directory. */
  public record Difference(
      RepositoryPath path, @Nullable TreeValue oldValue, @Nullable TreeValue newValue) {}

  /** A directory on the current path, with the members of each side that remain to compare. */
  private record OpenDirectory(
      RepositoryPath path,
      PathSelection selection,
      Predicate<Tree.Member> isRelevant,
      Deque<Tree.Member> oldMembers,
      Deque<Tree.Member> newMembers) {}

  private final Deque<OpenDirectory> openDirectories = new ArrayDeque<>();
  private final TreeSource source;
  private final @Nullable RepositoryPath after;
  private final Predicate<Difference> visitor;

  private TreeDiff(
      TreeSource source, @Nullable RepositoryPath after, Predicate<Difference> visitor) {
    this.source = source;
    this.after = after;
    this.visitor = visitor;
  }

  /**
   * Visits the differing files within {@code selection} whose paths are greater than {@code after},
   * until {@code visitor} returns false. Returns whether the comparison reached its end.
   */
  public static boolean visitDifferences(
      TreeSource source,
      TreeId oldRoot,
      TreeId newRoot,
      PathSelection selection,
      @Nullable RepositoryPath after,
      Predicate<Difference> visitor) {
    TreeDiff diff = new TreeDiff(source, after, visitor);
    diff.openDirectory(RepositoryPath.ROOT, oldRoot, newRoot, selection);
    return diff.compareOpenDirectories();
  }

  private void openDirectory(
      RepositoryPath path, TreeId oldId, TreeId newId, PathSelection selection) {
    if (oldId.equals(newId)) {
      return;
    }
    String firstName = after != null && after.isBelow(path) ? after.getComponentBelow(path) : "";
    Predicate<Tree.Member> isRelevant =
        member ->
            (selection.isSelected() || selection.hasChildIn(member))
                && Utf8.compare(member.lastName(), firstName) >= 0;
    OpenDirectory directory =
        new OpenDirectory(path, selection, isRelevant, new ArrayDeque<>(), new ArrayDeque<>());
    pushMembers(oldId, directory.oldMembers(), isRelevant);
    pushMembers(newId, directory.newMembers(), isRelevant);
    openDirectories.push(directory);
  }

  /** Does not recurse, because a path of 2,048 components would overflow the stack. */
  private boolean compareOpenDirectories() {
    while (!openDirectories.isEmpty()) {
      OpenDirectory directory = openDirectories.getFirst();
      Deque<Tree.Member> oldMembers = directory.oldMembers();
      Deque<Tree.Member> newMembers = directory.newMembers();
      if (oldMembers.isEmpty() && newMembers.isEmpty()) {
        openDirectories.pop();
        continue;
      }
      int order =
          oldMembers.isEmpty()
              ? 1
              : newMembers.isEmpty()
                  ? -1
                  : Utf8.compare(
                      oldMembers.getFirst().firstName(), newMembers.getFirst().firstName());
      Tree.Member oldMember = order <= 0 ? oldMembers.removeFirst() : null;
      Tree.Member newMember = order >= 0 ? newMembers.removeFirst() : null;
      if (Objects.equals(oldMember, newMember)) {
        continue;
      }
      if (oldMember instanceof Tree.Shard || newMember instanceof Tree.Shard) {
        // The smaller side stays closed: it may equal a shard inside the larger side.
        restoreMember(oldMember, newMember, oldMembers, directory.isRelevant());
        restoreMember(newMember, oldMember, newMembers, directory.isRelevant());
      } else if (!compareEntries(directory.path(), oldMember, newMember, directory.selection())) {
        return false;
      }
    }
    return true;
  }

  private void restoreMember(
      Tree.@Nullable Member member,
      Tree.@Nullable Member other,
      Deque<Tree.Member> members,
      Predicate<Tree.Member> isRelevant) {
    if (member instanceof Tree.Shard shard
        && (other == null || shard.entryCount() >= other.entryCount())) {
      pushMembers(shard.value().id(), members, isRelevant);
    } else if (member != null) {
      members.addFirst(member);
    }
  }

  private void pushMembers(
      TreeId id, Deque<Tree.Member> members, Predicate<Tree.Member> isRelevant) {
    if (!id.equals(Tree.EMPTY_ID)) {
      for (Tree.Member member : source.readTree(id).members().reversed()) {
        if (isRelevant.test(member)) {
          members.addFirst(member);
        }
      }
    }
  }

  private boolean compareEntries(
      RepositoryPath directory,
      Tree.@Nullable Member oldEntry,
      Tree.@Nullable Member newEntry,
      PathSelection selection) {
    String name = requireNonNull(oldEntry != null ? oldEntry : newEntry).firstName();
    RepositoryPath path = directory.resolve(name);
    PathSelection childSelection = requireNonNull(selection.getRecursiveChild(name));
    Difference difference = new Difference(path, getFile(oldEntry), getFile(newEntry));
    boolean isReported =
        childSelection.isSelected()
            && !Objects.equals(difference.oldValue(), difference.newValue())
            && (after == null || path.compareTo(after) > 0);
    if (isReported && !visitor.test(difference)) {
      return false;
    }
    openDirectory(path, getTreeId(oldEntry), getTreeId(newEntry), childSelection);
    return true;
  }

  private static @Nullable TreeValue getFile(Tree.@Nullable Member entry) {
    return entry == null || entry.value() instanceof TreeValue.Directory ? null : entry.value();
  }

  private static TreeId getTreeId(Tree.@Nullable Member entry) {
    return entry != null && entry.value() instanceof TreeValue.Directory directory
        ? directory.id()
        : Tree.EMPTY_ID;
  }
}
