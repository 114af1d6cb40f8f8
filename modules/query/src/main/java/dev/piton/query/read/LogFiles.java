package dev.piton.query.read;

import static java.util.Objects.requireNonNull;

import dev.piton.api.BundledObjects;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.api.query.DiffPage;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lists the files of a page of changesets, each with its status. Not thread-safe.
 *
 * <p>A file list does not say whether a file is new. But a log holds every change of its selected
 * paths, so the files are looked up once, before the oldest changeset, and replayed from there.
 */
public final class LogFiles {
  /** The most that one changeset lists. A page ends once its changesets reach it together. */
  private static final long MAX_WEIGHT = 2 << 20;

  /** Stands for a file's objects, and is added to the length of its paths. */
  private static final int FILE_WEIGHT = 128;

  private static final int HEAP_BYTES_PER_WEIGHT = 3;
  private static final long HEAP_BYTES_PER_TREE_BYTE = 4;

  /** Bounds the trees that are held at once. */
  private static final int MAX_LOOKUP_PATH_COUNT = 1024;

  private static final int MAX_PREFETCHED_FILE_COUNT = 16_384;
  private static final int MAX_PREFETCHED_PAGE_COUNT = 128;

  /**
   * The paths to list in one changeset. Adjacent requests share a {@code selection} instance only
   * if no changeset between them touched it.
   */
  public record Request(Changeset changeset, Selection selection) {}

  /** Paths in the two forms that a file list and its pages are tested against. Immutable. */
  public static final class Selection {
    private final PathSelection files;
    private final NavigableSet<RepositoryPath> sortedPaths;

    private final boolean isExact;

    private Selection(List<RepositoryPath> paths, boolean isExact) {
      this.isExact = isExact;
      files = PathSelection.of(paths);
      sortedPaths = new TreeSet<>(paths);
    }

    public static Selection of(List<RepositoryPath> paths) {
      return new Selection(paths, false);
    }

    /** Selects no file under {@code paths}. */
    public static Selection ofExactPaths(List<RepositoryPath> paths) {
      return new Selection(paths, true);
    }

    private boolean containsFile(RepositoryPath path) {
      return isExact ? sortedPaths.contains(path) : files.contains(path);
    }

    /** Returns whether a selected file can be greater than {@code after}, up to {@code last}. */
    private boolean overlapsRange(RepositoryPath after, RepositoryPath last) {
      RepositoryPath next = sortedPaths.ceiling(after);
      return files.contains(after) || (next != null && next.compareTo(last) <= 0);
    }
  }

  /** A changeset's files in path order. A list that is not complete shows no renames. */
  public record Result(List<DiffPage.File> files, boolean isComplete) {}

  private final Request request;
  private final List<FileChange> changes = new ArrayList<>();
  private long weight;
  private boolean isComplete = true;

  private LogFiles(Request request) {
    this.request = request;
  }

  /**
   * Returns the results of a prefix of {@code requests} that fits in a page, and at least one. Both
   * are newest first.
   */
  public static List<Result> readFiles(Repository repository, List<Request> requests) {
    List<StoredObject> prefetched = repository.readObjects(listPrefetchedPages(requests));
    long prefetchedBytes = prefetched.stream().mapToLong(StoredObject::getSizeBytes).sum();
    BundledObjects pages = new BundledObjects(repository, prefetched);
    List<LogFiles> lists = new ArrayList<>();
    for (long weight = 0; lists.size() < requests.size() && weight < MAX_WEIGHT; ) {
      Interruptions.yieldOrCancel("a log");
      LogFiles list = new LogFiles(requests.get(lists.size()));
      list.collectChanges(pages, list.request.changeset.files(), RepositoryPath.ROOT);
      lists.add(list);
      weight += list.weight;
      RequestContext.getCurrent().holdMemory(prefetchedBytes + HEAP_BYTES_PER_WEIGHT * weight);
    }
    List<Result> results = new ArrayList<>();
    for (int end = 1; end <= lists.size(); end++) {
      if (end == lists.size() || !lists.get(end).canPrecede(lists.get(end - 1))) {
        results.addAll(replayChanges(repository, lists.subList(results.size(), end)));
      }
    }
    return results;
  }

  /** Returns the pages of the file lists that are likely to fit, for one round trip. */
  private static List<FileListId> listPrefetchedPages(List<Request> requests) {
    List<FileListId> ids = new ArrayList<>();
    long fileCount = 0;
    for (Request request : requests) {
      RepositoryPath previous = RepositoryPath.ROOT;
      for (FileList.Page page : request.changeset.files().pages()) {
        if (fileCount < MAX_PREFETCHED_FILE_COUNT
            && ids.size() < MAX_PREFETCHED_PAGE_COUNT
            && request.selection.overlapsRange(previous, page.lastPath())) {
          ids.add(page.id());
          fileCount += page.fileCount();
        }
        previous = page.lastPath();
      }
    }
    return ids;
  }

  /** Every file of {@code node} is greater than {@code after}. */
  private void collectChanges(BundledObjects pages, FileList node, RepositoryPath after) {
    for (FileChange file : node.files()) {
      if (request.selection.containsFile(file.path())) {
        if (weight >= MAX_WEIGHT) {
          isComplete = false;
          return;
        }
        changes.add(file);
        weight += FILE_WEIGHT + file.path().toString().length();
        weight += file.copySource() == null ? 0 : file.copySource().path().toString().length();
      }
    }
    RepositoryPath previous = after;
    for (FileList.Page page : node.pages()) {
      if (isComplete && request.selection.overlapsRange(previous, page.lastPath())) {
        collectChanges(pages, FileList.decode(pages.readObject(page.id())), previous);
      }
      previous = page.lastPath();
    }
  }

  /** Returns whether replaying this list gives the state of every file before {@code newer}. */
  private boolean canPrecede(LogFiles newer) {
    return isComplete && request.selection == newer.request.selection;
  }

  private static List<Result> replayChanges(Repository repository, List<LogFiles> lists) {
    Set<RepositoryPath> touchedPaths = new HashSet<>();
    List<RepositoryPath> unknownPaths = new ArrayList<>();
    for (LogFiles list : lists.reversed()) {
      for (FileChange file : list.changes) {
        if (touchedPaths.add(file.path()) && !file.isDeletion()) {
          unknownPaths.add(file.path());
        }
      }
    }
    unknownPaths.sort(null);
    Set<RepositoryPath> existingFiles =
        findFiles(
            repository, requireNonNull(lists.getLast().request.changeset.parent()), unknownPaths);
    List<Result> results = new ArrayList<>();
    lists.reversed().forEach(list -> results.add(list.applyChanges(existingFiles)));
    return results.reversed();
  }

  /** Returns those of {@code paths} that are files in {@code changeset}. */
  private static Set<RepositoryPath> findFiles(
      Repository repository, ChangesetId changeset, List<RepositoryPath> paths) {
    Set<RepositoryPath> files = new HashSet<>();
    for (int start = 0; start < paths.size(); start += MAX_LOOKUP_PATH_COUNT) {
      List<RepositoryPath> group =
          paths.subList(start, Math.min(paths.size(), start + MAX_LOOKUP_PATH_COUNT));
      BundledObjects trees = new BundledObjects(repository, List.of());
      AtomicLong heldBytes =
          new AtomicLong(HEAP_BYTES_PER_WEIGHT * FILE_WEIGHT * (long) paths.size());
      repository.fetch(
          List.of(new Want.Walk(changeset, PathSelection.of(group), Want.Depth.PATH)),
          tree -> {
            trees.addObject(tree);
            RequestContext.getCurrent()
                .holdMemory(heldBytes.addAndGet(HEAP_BYTES_PER_TREE_BYTE * tree.getSizeBytes()));
          });
      TreeId root = trees.readChangeset(changeset).root();
      for (RepositoryPath path : group) {
        TreeValue value = trees.findValue(root, path);
        if (value != null && !(value instanceof TreeValue.Directory)) {
          files.add(path);
        }
      }
    }
    return files;
  }

  /** Advances {@code existingFiles} past this changeset. */
  private Result applyChanges(Set<RepositoryPath> existingFiles) {
    Set<RepositoryPath> unclaimedDeletions = new HashSet<>();
    changes.stream()
        .filter(FileChange::isDeletion)
        .forEach(file -> unclaimedDeletions.add(file.path()));
    List<DiffPage.File> files = new ArrayList<>();
    for (FileChange file : changes) {
      FileChange.CopySource source = file.copySource();
      if (file.isDeletion()) {
        existingFiles.remove(file.path());
        files.add(new DiffPage.File(file.path(), DiffPage.File.DELETED));
      } else if (!existingFiles.add(file.path())) {
        files.add(new DiffPage.File(file.path(), DiffPage.File.MODIFIED));
      } else if (isComplete && source != null && unclaimedDeletions.remove(source.path())) {
        files.add(new DiffPage.File(file.path(), DiffPage.File.RENAMED, source.path()));
      } else {
        files.add(new DiffPage.File(file.path(), DiffPage.File.ADDED));
      }
    }
    files.removeIf(file ->
        file.status().equals(DiffPage.File.DELETED) && !unclaimedDeletions.contains(file.path()));
    return new Result(files, isComplete);
  }
}
