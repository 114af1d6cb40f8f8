package dev.piton.git;

import static org.eclipse.jgit.lib.FileMode.TYPE_GITLINK;
import static org.eclipse.jgit.lib.FileMode.TYPE_MASK;
import static org.eclipse.jgit.lib.FileMode.TYPE_MISSING;
import static org.eclipse.jgit.lib.FileMode.TYPE_SYMLINK;
import static org.eclipse.jgit.lib.FileMode.TYPE_TREE;

import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Utf8;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;
import org.jspecify.annotations.Nullable;

/**
 * Streams the files that differ between two Git trees in Piton's path order, which is not Git's.
 * Memory follows the differing entries of the directories on the current path.
 *
 * @param oldTree null for a root commit
 */
record GitTreeDiff(GitSource source, @Nullable ObjectId oldTree, ObjectId newTree) {
  private static final int OWNER_EXECUTE_BIT = 0100;

  /** A side is null if the path is not a file there. */
  record Difference(RepositoryPath path, @Nullable GitFile oldFile, @Nullable GitFile newFile) {}

  interface Visitor {
    void visitDifference(Difference difference) throws IOException;
  }

  void visitDifferences(Visitor visitor) throws IOException {
    visitDirectory(RepositoryPath.ROOT, oldTree, newTree, visitor);
  }

  private void visitDirectory(
      RepositoryPath directory, @Nullable ObjectId oldId, @Nullable ObjectId newId, Visitor visitor)
      throws IOException {
    for (Map.Entry<String, EntryPair> entry : readDifferingEntries(oldId, newId).entrySet()) {
      RepositoryPath path = directory.resolve(entry.getKey());
      Side oldSide = entry.getValue().oldSide();
      Side newSide = entry.getValue().newSide();
      if (!Objects.equals(oldSide.file, newSide.file)) {
        visitor.visitDifference(new Difference(path, oldSide.file, newSide.file));
      }
      if (!Objects.equals(oldSide.tree, newSide.tree)) {
        visitDirectory(path, oldSide.tree, newSide.tree, visitor);
      }
    }
  }

  private SortedMap<String, EntryPair> readDifferingEntries(
      @Nullable ObjectId oldId, @Nullable ObjectId newId) throws IOException {
    ObjectReader reader = source.getReader();
    SortedMap<String, EntryPair> entries = new TreeMap<>(Utf8::compare);
    try (TreeWalk walk = new TreeWalk(reader)) {
      walk.addTree(createParser(reader, oldId));
      walk.addTree(createParser(reader, newId));
      walk.setFilter(TreeFilter.ANY_DIFF);
      while (walk.next()) {
        // Git sorts a file and a directory of one name apart, so a name may come up twice.
        EntryPair pair =
            entries.computeIfAbsent(
                GitNames.escapeName(walk.getRawPath()), _ -> new EntryPair(new Side(), new Side()));
        pair.oldSide().addEntry(walk.getRawMode(0), walk.getObjectId(0));
        pair.newSide().addEntry(walk.getRawMode(1), walk.getObjectId(1));
      }
    }
    return entries;
  }

  private static CanonicalTreeParser createParser(ObjectReader reader, @Nullable ObjectId tree)
      throws IOException {
    return tree == null ? new CanonicalTreeParser() : new CanonicalTreeParser(null, reader, tree);
  }

  private record EntryPair(Side oldSide, Side newSide) {}

  private static final class Side {
    @Nullable GitFile file;
    @Nullable ObjectId tree;

    /** Like Git, reduces a legacy mode such as 100664 to its owner's execute bit. */
    void addEntry(int mode, ObjectId id) {
      switch (mode & TYPE_MASK) {
        case TYPE_MISSING -> {}
        case TYPE_TREE -> tree = id;
        case TYPE_GITLINK -> file = new GitFile(FileMode.SUBMODULE, id);
        case TYPE_SYMLINK -> file = new GitFile(FileMode.SYMLINK, id);
        default ->
            file =
                new GitFile(
                    (mode & OWNER_EXECUTE_BIT) != 0 ? FileMode.EXECUTABLE : FileMode.FILE, id);
      }
    }
  }
}
