package dev.piton.model;

import org.jspecify.annotations.Nullable;

/** Supplies trees by id, and resolves paths through them. */
@FunctionalInterface
public interface TreeSource {
  /** Throws NOT_FOUND if the tree is certainly absent. */
  Tree readTree(TreeId id);

  /** Returns the value of {@code name} in the directory {@code tree}, or null. */
  default @Nullable TreeValue findEntry(Tree tree, String name) {
    Tree.Member member = tree.findMember(name);
    while (member instanceof Tree.Shard shard) {
      member = readTree(shard.value().id()).findMember(name);
    }
    return member == null ? null : member.value();
  }

  /** Returns the value at {@code path}, or null. Reads one tree per component. */
  default @Nullable TreeValue findValue(TreeId root, RepositoryPath path) {
    TreeValue value = readTree(root).toDirectory(root);
    for (String name : path.getComponents()) {
      if (!(value instanceof TreeValue.Directory directory)) {
        return null;
      }
      value = findEntry(readTree(directory.id()), name);
    }
    return value;
  }
}
