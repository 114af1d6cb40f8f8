package dev.piton.git;

import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Streams the files that differ between two Git trees in Piton's path order, which is not Git's.
 * Memory follows the entries of the directories on the current path.
 *
 * @param oldTree null for a root commit
 * @param addedLongNames receives each Git name that a directory gains and Piton hashes, by its hash
 */
record GitTreeDiff(
    GitSource source,
    @Nullable ObjectId oldTree,
    ObjectId newTree,
    OmissionCounter omissions,
    Map<String, byte[]> addedLongNames) {

  /** A side is null if the path is not a file there. */
  record Difference(RepositoryPath path, @Nullable GitFile oldFile, @Nullable GitFile newFile) {}

  interface Visitor {
    void visitDifference(Difference difference) throws IOException;
  }

  void visitDifferences(Visitor visitor) throws IOException {
    visitDirectory(RepositoryPath.ROOT, oldTree, newTree, visitor);
  }

  @Nullable GitFile findFile(@Nullable ObjectId root, RepositoryPath path) throws IOException {
    GitTree.Entry entry = new GitTree.Entry(null, root, false);
    RepositoryPath directory = RepositoryPath.ROOT;
    for (String name : path.getComponents()) {
      entry = GitTree.read(source, directory, entry.tree()).getEntry(name);
      directory = directory.resolve(name);
    }
    return entry.file();
  }

  private void visitDirectory(
      RepositoryPath directory, @Nullable ObjectId oldId, @Nullable ObjectId newId, Visitor visitor)
      throws IOException {
    GitTree oldEntries = GitTree.read(source, directory, oldId);
    GitTree newEntries = GitTree.read(source, directory, newId);
    if (newId != null && newEntries.entries().isEmpty() && !directory.isRoot()) {
      omissions.addPath(Omission.EMPTY_DIRECTORIES, directory);
    }
    for (String name : newEntries.listDifferingNames(oldEntries)) {
      RepositoryPath path = directory.resolve(name);
      GitTree.Entry oldEntry = oldEntries.getEntry(name);
      GitTree.Entry newEntry = newEntries.getEntry(name);
      byte[] longName = newEntries.longNames().get(name);
      if (longName != null && !oldEntries.longNames().containsKey(name)) {
        addedLongNames.put(name, longName);
      }
      if (newEntry.isMalformed()) {
        omissions.addPath(Omission.MALFORMED_ENTRIES, path);
      }
      if (!Objects.equals(oldEntry.file(), newEntry.file())) {
        visitor.visitDifference(new Difference(path, oldEntry.file(), newEntry.file()));
      }
      if (!Objects.equals(oldEntry.tree(), newEntry.tree())) {
        visitDirectory(path, oldEntry.tree(), newEntry.tree(), visitor);
      }
    }
  }
}
