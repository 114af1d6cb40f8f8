package dev.piton.remote.push;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.api.RequestContext;
import dev.piton.model.FileMode;
import dev.piton.model.GitPathRule;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitMapping;
import dev.piton.model.git.GitNames;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lists the files that differ between two Git trees, by Piton's paths. It accepts only a new tree
 * that {@link GitMapping} reproduces, so if the old tree is the mapping of a changeset, the new one
 * is the mapping of that changeset with the differences applied.
 *
 * <p>Its limits count across the commits of a push, and bound the expansion of repeated subtrees.
 * Not thread-safe.
 */
final class PushedTreeDiff {
  private static final int BATCH_DIRECTORY_COUNT = 512;
  private static final int DIFFERENCE_HEAP_BYTES = 600;

  /** A side is null if the path is not a file there. */
  record Difference(
      RepositoryPath path, @Nullable GitTreeEntry oldFile, @Nullable GitTreeEntry newFile) {}

  private record Directory(RepositoryPath path, @Nullable GitId oldTree, @Nullable GitId newTree) {}

  private final PushedObjects objects;
  private final Deque<Directory> pendingDirectories = new ArrayDeque<>();
  private long fileCount;
  private long directoryCount;

  PushedTreeDiff(PushedObjects objects) {
    this.objects = objects;
  }

  List<Difference> listDifferences(@Nullable GitId oldRoot, GitId newRoot) {
    List<Difference> differences = new ArrayList<>();
    Set<GitId> newTrees = new HashSet<>();
    pendingDirectories.add(new Directory(RepositoryPath.ROOT, oldRoot, newRoot));
    while (!pendingDirectories.isEmpty()) {
      List<Directory> batch = new ArrayList<>();
      Set<GitId> ids = new HashSet<>();
      while (!pendingDirectories.isEmpty() && batch.size() < BATCH_DIRECTORY_COUNT) {
        Directory directory = pendingDirectories.remove();
        batch.add(directory);
        if (directory.oldTree != null) {
          ids.add(directory.oldTree);
        }
        if (directory.newTree != null) {
          ids.add(directory.newTree);
          newTrees.add(directory.newTree);
        }
      }
      objects.loadTrees(ids);
      batch.forEach(directory -> compareDirectory(directory, differences));
      RequestContext.getCurrent().restartDeadline();
    }
    // The next commit is compared with these.
    objects.releaseTrees(newTrees);
    return differences;
  }

  private void compareDirectory(Directory directory, List<Difference> differences) {
    RequestContext.getCurrent().checkDeadline();
    Map<String, GitTreeEntry> oldEntries = indexEntries(directory.path, directory.oldTree);
    Map<String, GitTreeEntry> newEntries = indexEntries(directory.path, directory.newTree);
    if (directory.newTree != null) {
      if (newEntries.isEmpty() && !directory.path.isRoot()) {
        throw createError(directory.path, "is an empty directory");
      }
      byte[] canonical = GitTreeEntry.formatTree(new ArrayList<>(newEntries.values()));
      if (!GitId.compute(GitType.TREE, canonical).equals(directory.newTree)) {
        throw createError(directory.path, "has unsorted entries or a legacy mode");
      }
    }
    newEntries.forEach((name, entry) -> {
      GitTreeEntry old = oldEntries.remove(name);
      if (old == null
          || !old.id().equals(entry.id())
          || old.mode() != entry.mode()
          || !Arrays.equals(old.name(), entry.name())) {
        RepositoryPath path = directory.path.resolve(name);
        checkEntry(path, entry);
        addEntry(path, old, entry, differences);
      }
    });
    oldEntries.forEach(
        (name, old) -> addEntry(directory.path.resolve(name), old, null, differences));
  }

  private void addEntry(
      RepositoryPath path,
      @Nullable GitTreeEntry oldEntry,
      @Nullable GitTreeEntry newEntry,
      List<Difference> differences) {
    RequestContext.getCurrent().addParsedPath(path);
    RequestContext.getCurrent().addParsedBytes(DIFFERENCE_HEAP_BYTES);
    GitId oldTree = findTree(oldEntry);
    GitId newTree = findTree(newEntry);
    if (oldTree != null || newTree != null) {
      Limits.checkLimit("directory count", ++directoryCount, Limits.MAX_CHANGE_DIRECTORY_COUNT);
      pendingDirectories.add(new Directory(path, oldTree, newTree));
    }
    GitTreeEntry oldFile = oldTree == null ? oldEntry : null;
    GitTreeEntry newFile = newTree == null ? newEntry : null;
    if (oldFile != null || newFile != null) {
      Limits.checkLimit("files count", ++fileCount, Limits.MAX_CHANGE_FILE_COUNT);
      differences.add(new Difference(path, oldFile, newFile));
    }
  }

  private Map<String, GitTreeEntry> indexEntries(RepositoryPath directory, @Nullable GitId tree) {
    Map<String, GitTreeEntry> entries = new HashMap<>();
    for (GitTreeEntry entry : tree == null ? List.<GitTreeEntry>of() : objects.getEntries(tree)) {
      String name = entry.source() != null ? entry.source().name() : restoreName(entry.name());
      if (entries.put(name, entry) != null) {
        throw createError(directory.resolve(name), "has two entries");
      }
    }
    return entries;
  }

  /** The inverse of {@link GitMapping#formatName}. */
  private static String restoreName(byte[] gitName) {
    String text = new String(gitName, ISO_8859_1);
    String name;
    if (text.startsWith(GitMapping.SUBSTITUTE_PREFIX)) {
      String original =
          text.substring(GitMapping.SUBSTITUTE_PREFIX.length())
              .replace("%5C", "\\")
              .replace("%25", "%");
      name =
          GitNames.isHashedName(original)
              ? original
              : GitNames.escapeName(original.getBytes(ISO_8859_1));
    } else {
      name = GitNames.escapeName(gitName);
    }
    RepositoryPath.checkName(name);
    return name;
  }

  private static void checkEntry(RepositoryPath path, GitTreeEntry entry) {
    if (entry.mode() != FileMode.DIRECTORY) {
      GitPathRule.checkPath(path, entry.mode());
    }
    if (!Arrays.equals(GitMapping.formatName(path.getName(), entry.mode()), entry.name())) {
      throw createError(path, "has a name that Git rejects, or that Piton reserves for one");
    }
    if (entry.id().equals(GitId.ZERO)) {
      throw createError(path, "has the zero id");
    }
  }

  private static @Nullable GitId findTree(@Nullable GitTreeEntry entry) {
    return entry != null && entry.mode() == FileMode.DIRECTORY ? entry.id() : null;
  }

  static PitonException createError(RepositoryPath path, String defect) {
    return PitonException.invalidRequest(
        "path=" + PitonException.quoteValue(path.toString()) + " " + defect);
  }
}
