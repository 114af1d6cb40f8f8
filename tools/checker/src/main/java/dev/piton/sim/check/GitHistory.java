package dev.piton.sim.check;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.sim.GitRepositories;
import dev.piton.sim.check.ModelFile.Imported;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.ContentDigest.Mode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
import org.jspecify.annotations.Nullable;

/**
 * The first-parent history of a Git repository, by sequence; sequence 0 is empty. It reads only the
 * trees that it is asked about, through bounded caches. Not thread-safe.
 */
final class GitHistory implements AutoCloseable {
  private static final int MAX_CACHED_ENTRY_COUNT = 1_500_000;
  private static final int MAX_CACHED_TOTALS_COUNT = 200_000;
  private static final int OWNER_EXECUTE_BIT = 0100;

  private record Entry(int modeBits, ObjectId id) {
    boolean isTree() {
      return FileMode.TREE.equals(modeBits);
    }
  }

  private record LocatedTree(String path, ObjectId id) {}

  private final Repository repository;
  private final ObjectReader reader;
  private final List<ObjectId> rootTrees = new ArrayList<>();
  private final Cache<ObjectId, Map<String, Entry>> trees =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_ENTRY_COUNT)
          .weigher((ObjectId _, Map<String, Entry> entries) -> entries.size() + 2)
          .build();
  private final Cache<LocatedTree, PathTotals> treeTotals =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_TOTALS_COUNT).build();

  GitHistory(Path gitDirectory) throws IOException {
    repository = GitRepositories.open(gitDirectory);
    reader = repository.newObjectReader();
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      RevCommit commit = walk.parseCommit(GitRepositories.resolveTip(repository));
      while (commit != null) {
        rootTrees.add(commit.getTree().copy());
        commit = commit.getParentCount() == 0 ? null : walk.parseCommit(commit.getParent(0));
      }
    }
    Collections.reverse(rootTrees);
  }

  long getCommitCount() {
    return rootTrees.size();
  }

  @Nullable ModelFile findFile(String path, long sequence) {
    return toFileVersion(findEntry(path, sequence));
  }

  PathTotals summarize(String path, long sequence) {
    return summarizeEntry(path, findEntry(path, sequence));
  }

  /** Passes on every file and submodule at or under {@code path}. */
  void visitFiles(String path, long sequence, BiConsumer<String, ModelFile> visitor) {
    visitEntry(path, findEntry(path, sequence), visitor);
  }

  private void visitEntry(
      String path, @Nullable Entry entry, BiConsumer<String, ModelFile> visitor) {
    ModelFile file = toFileVersion(entry);
    if (file != null) {
      visitor.accept(path, file);
    }
    readChildren(entry)
        .forEach((name, child) -> visitEntry(PathRules.joinPath(path, name), child, visitor));
  }

  /** Returns the files that the commit at {@code sequence} added, changed or deleted. */
  List<String> listChangedFiles(long sequence) {
    List<String> changed = new ArrayList<>();
    collectChanges("", findEntry("", sequence - 1), findEntry("", sequence), changed);
    return changed;
  }

  byte[] readObject(ObjectId id) {
    try {
      return reader.open(id).getCachedBytes(Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void collectChanges(
      String path, @Nullable Entry before, @Nullable Entry after, List<String> changed) {
    if (Objects.equals(before, after)) {
      return;
    }
    if ((before != null && !before.isTree()) || (after != null && !after.isTree())) {
      changed.add(path);
    }
    Map<String, Entry> oldChildren = readChildren(before);
    Map<String, Entry> newChildren = readChildren(after);
    Set<String> names = new HashSet<>(oldChildren.keySet());
    names.addAll(newChildren.keySet());
    for (String name : names) {
      collectChanges(
          PathRules.joinPath(path, name), oldChildren.get(name), newChildren.get(name), changed);
    }
  }

  private PathTotals summarizeEntry(String path, @Nullable Entry entry) {
    if (entry == null || !entry.isTree()) {
      return ModelFile.summarize(path, toFileVersion(entry));
    }
    LocatedTree key = new LocatedTree(path, entry.id());
    PathTotals totals = treeTotals.getIfPresent(key);
    if (totals == null) {
      totals = PathTotals.EMPTY;
      for (Map.Entry<String, Entry> child : readChildren(entry).entrySet()) {
        totals =
            totals.plus(summarizeEntry(PathRules.joinPath(path, child.getKey()), child.getValue()));
      }
      treeTotals.put(key, totals);
    }
    return totals;
  }

  private @Nullable Entry findEntry(String path, long sequence) {
    if (sequence <= 0) {
      return null;
    }
    Entry entry = new Entry(FileMode.TYPE_TREE, rootTrees.get((int) sequence - 1));
    if (!path.isEmpty()) {
      for (String name : path.split("/", -1)) {
        entry = readChildren(entry).get(name);
      }
    }
    return entry;
  }

  private Map<String, Entry> readChildren(@Nullable Entry entry) {
    return entry == null || !entry.isTree() ? Map.of() : trees.get(entry.id(), this::parseTree);
  }

  private Map<String, Entry> parseTree(ObjectId id) {
    Map<String, Entry> entries = new HashMap<>();
    CanonicalTreeParser parser = new CanonicalTreeParser();
    for (parser.reset(readObject(id)); !parser.eof(); parser.next(1)) {
      byte[] name = new byte[parser.getNameLength()];
      parser.getName(name, 0);
      entries.put(
          ImportedNames.toImportedName(name),
          new Entry(parser.getEntryRawMode(), parser.getEntryObjectId()));
    }
    return entries;
  }

  private static @Nullable ModelFile toFileVersion(@Nullable Entry entry) {
    if (entry == null || entry.isTree()) {
      return null;
    }
    if (FileMode.GITLINK.equals(entry.modeBits())) {
      return new ModelFile.Submodule();
    }
    Mode mode =
        FileMode.SYMLINK.equals(entry.modeBits())
            ? Mode.SYMLINK
            : (entry.modeBits() & OWNER_EXECUTE_BIT) != 0 ? Mode.EXECUTABLE : Mode.FILE;
    byte[] rawId = new byte[Constants.OBJECT_ID_LENGTH];
    entry.id().copyRawTo(rawId, 0);
    return new Imported(mode, ContentDigest.truncateId(rawId), entry.id());
  }

  @Override
  public void close() {
    reader.close();
    repository.close();
  }
}
