package dev.piton.api.query;

import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds files by name and by content, exactly at a revision. A page ends after about a second of
 * work, so it can be empty although more follows. Implementations are thread-safe.
 */
public interface Searches {
  /** Lists the selected files, symlinks and submodules in path order. */
  ListPage findFiles(Revision revision, FileSelection files, PageRequest page);

  /** Returns the matching lines of the selected text files. */
  GrepPage grepFiles(Revision revision, GrepQuery query, PageRequest page);

  /**
   * Returns {@code paths} and the files that match {@code globs}, as a checkout selects them.
   * Throws NOT_FOUND if that is nothing, and TOO_LARGE past {@link Limits#MAX_GLOB_FILE_COUNT}
   * matches.
   */
  default List<RepositoryPath> expandGlobs(
      ChangesetId changeset,
      List<RepositoryPath> paths,
      List<String> globs,
      Runnable pageListener) {
    if (paths.contains(RepositoryPath.ROOT)) {
      return paths;
    }
    FileSelection files = new FileSelection(List.of(), paths, List.of(), globs);
    RequestContext context = RequestContext.getCurrent();
    List<RepositoryPath> expanded = new ArrayList<>(paths);
    String cursor = null;
    do {
      PageRequest request = new PageRequest(PageRequest.MAX_LIMIT, cursor);
      ListPage page =
          context.computeWithMemory(() -> findFiles(new Revision.Id(changeset), files, request));
      for (ListPage.Entry entry : page.entries()) {
        context.addParsedPath(entry.path());
        expanded.add(entry.path());
      }
      if (expanded.size() - paths.size() > Limits.MAX_GLOB_FILE_COUNT) {
        throw new PitonException(
            ErrorCode.TOO_LARGE,
            "glob=%s matches more than %d files; select their directories instead"
                .formatted(
                    PitonException.quoteValue(String.join(" ", globs)),
                    Limits.MAX_GLOB_FILE_COUNT));
      }
      cursor = page.next();
      context.restartDeadline();
      pageListener.run();
    } while (cursor != null);
    if (expanded.isEmpty()) {
      throw PitonException.notFound(
          "glob=%s matches no file in changeset %s; a glob starts at the repository root, and **/ matches any directories"
              .formatted(PitonException.quoteValue(String.join(" ", globs)), changeset));
    }
    return expanded;
  }
}
