package dev.piton.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits the members of one directory in name order, and reads a shard only when it is entered. It
 * holds one tree for each level of shards, whatever the directory's width. The first member is the
 * whole directory as a shard, since another version may have that tree as one. Not thread-safe.
 */
public final class DirectoryCursor {
  private static final class Level {
    final TreeId id;
    @Nullable Tree tree;
    int index;

    Level(TreeId id) {
      this.id = id;
    }
  }

  private final TreeSource source;
  private final Deque<Level> levels = new ArrayDeque<>(2);
  private boolean isAtRoot = true;

  public DirectoryCursor(TreeSource source, TreeId directory) {
    this.source = source;
    if (!directory.equals(Tree.EMPTY_ID)) {
      levels.push(new Level(directory));
    }
  }

  /** Returns the current member, or null after the last. */
  public Tree.@Nullable Member peekMember() {
    for (Level level = levels.peek(); level != null; level = levels.peek()) {
      if (level.tree == null) {
        level.tree = source.readTree(level.id);
      }
      List<Tree.Member> members = level.tree.members();
      if (isAtRoot) {
        return new Tree.Shard(
            members.getFirst().firstName(),
            members.getLast().lastName(),
            level.tree.countEntries(),
            level.tree.toDirectory(level.id));
      }
      if (level.index < members.size()) {
        return members.get(level.index);
      }
      levels.pop();
    }
    return null;
  }

  /** Moves past the member that {@link #peekMember} has returned. */
  public void skipMember() {
    if (isAtRoot) {
      levels.clear();
    } else {
      requireNonNull(levels.peek()).index++;
    }
  }

  /** Replaces {@code shard}, which {@link #peekMember} has returned, with its members. */
  public void enterShard(Tree.Shard shard) {
    if (isAtRoot) {
      isAtRoot = false;
    } else {
      skipMember();
      levels.push(new Level(shard.value().id()));
    }
  }

  /** Keeps only the position, so that a deep walk does not hold the trees of every ancestor. */
  public void releaseTrees() {
    levels.forEach(level -> level.tree = null);
  }
}
