package dev.piton.query;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.query.DraftPathsPage;
import dev.piton.api.query.PageRequest;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Lists the paths of a stack from its file lists, without reading a tree. Thread-safe. */
final class DraftPaths {
  private static final int MAX_PAGE_LENGTH = 512 << 10;
  private static final int PATH_HEAP_BYTES = 100;

  private final Repository repository;
  private final CursorCodec<RepositoryPath> cursors;

  DraftPaths(Repository repository, String epoch) {
    this.repository = repository;
    this.cursors = CursorCodec.ofPaths("draft paths", epoch);
  }

  DraftPathsPage listPaths(ChangesetId draft, PageRequest page) {
    CursorCodec.Cursor<RepositoryPath> cursor = cursors.decodeCursor(page);
    ChangesetId top = cursor == null ? draft : cursor.changeset();
    DraftStack stack = DraftStack.readStack(repository, top);
    if (stack.drafts().isEmpty()) {
      throw PitonException.invalidRequest("draft=" + top + " is a landed changeset, not a draft");
    }
    NavigableSet<RepositoryPath> paths = new TreeSet<>();
    long length = 0;
    RepositoryPath firstOmitted = null;
    for (Header header : stack.drafts()) {
      Iterator<FileChange> files =
          header
              .changeset()
              .files()
              .iterateFiles(
                  repository::readObject, cursor == null ? RepositoryPath.ROOT : cursor.position());
      while (files.hasNext()) {
        RepositoryPath path = files.next().path();
        if (firstOmitted != null && path.compareTo(firstOmitted) >= 0) {
          break;
        }
        length += paths.add(path) ? path.toString().length() : 0;
        while (paths.size() > page.limit() || length > MAX_PAGE_LENGTH) {
          firstOmitted = paths.removeLast();
          length -= firstOmitted.toString().length();
        }
      }
    }
    RequestContext.getCurrent().holdMemory(2 * length + (long) PATH_HEAP_BYTES * paths.size());
    return new DraftPathsPage(
        top,
        null,
        stack.base().id(),
        List.copyOf(paths),
        firstOmitted == null ? null : cursors.encodeCursor(top, firstOmitted));
  }
}
