package dev.piton.query.read;

import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Predicts where two revisions differ, from the file lists of the changesets between them. With the
 * paths known, one walk replaces a round trip for each level of trees. A hint affects only which
 * trees are read ahead, never a result. Not thread-safe.
 */
final class ChangedPathHints {
  private static final int MAX_CHANGESET_COUNT = 1024;
  private static final int MAX_FILE_COUNT = 4096;
  private static final int MAX_QUERY_PATH_COUNT = 64;

  /** Bounds the trees that one hint reads from each revision, shards excepted. */
  private static final int MAX_DIRECTORY_COUNT = 8192;

  /** Each file list with pages costs round trips of its own. */
  private static final int MAX_PAGED_LIST_COUNT = 2;

  private final Repository repository;
  private final ChangesetId from;
  private final ChangesetId to;

  ChangedPathHints(Repository repository, ChangesetId from, ChangesetId to) {
    this.repository = repository;
    this.from = from;
    this.to = to;
  }

  /** Returns files that are under the sorted {@code directories} and greater than {@code after}. */
  List<RepositoryPath> findPaths(List<RepositoryPath> directories, RepositoryPath after) {
    RepositoryPath start = Collections.max(List.of(directories.getFirst(), after));
    PathSelection selection = PathSelection.of(directories);
    NavigableSet<RepositoryPath> files = new TreeSet<>();
    int pagedListCount = 0;
    for (Header header : readHeaders(directories)) {
      FileList list = header.changeset().files();
      if (list.pages().isEmpty() || pagedListCount++ < MAX_PAGED_LIST_COUNT) {
        FileLists.readFiles(repository, list, start, MAX_FILE_COUNT).stream()
            .map(FileChange::path)
            .filter(selection::contains)
            .forEach(files::add);
      }
      while (files.size() > MAX_FILE_COUNT) {
        files.removeLast();
      }
    }
    List<RepositoryPath> paths = new ArrayList<>();
    int directoryCount = 0;
    RepositoryPath previous = RepositoryPath.ROOT;
    for (RepositoryPath file : files) {
      for (RepositoryPath path = file.getParent();
          !previous.isWithin(path);
          path = path.getParent()) {
        directoryCount++;
      }
      if (directoryCount > MAX_DIRECTORY_COUNT) {
        break;
      }
      paths.add(file);
      previous = file;
    }
    return paths;
  }

  /** Returns what only one side has off main, and the newest changesets between their forks. */
  private List<Header> readHeaders(List<RepositoryPath> directories) {
    OffMainHistory oldSide = OffMainHistory.readHistory(repository, from);
    OffMainHistory newSide = OffMainHistory.readHistory(repository, to);
    List<Header> headers = new ArrayList<>();
    for (OffMainHistory side : List.of(newSide, oldSide)) {
      side.changesets().stream().skip(oldSide.countCommon(newSide)).forEach(headers::add);
    }
    long low = Math.min(oldSide.getForkSequence(), newSide.getForkSequence());
    long high = Math.max(oldSide.getForkSequence(), newSide.getForkSequence());
    if (low < high) {
      List<RepositoryPath> paths =
          directories.size() <= MAX_QUERY_PATH_COUNT ? directories : List.of(RepositoryPath.ROOT);
      headers.addAll(
          LogEntries.readHeaders(
              repository,
              repository.readHistory(
                  new HistoryQuery(paths, low, high, true, MAX_CHANGESET_COUNT))));
    }
    return headers;
  }
}
