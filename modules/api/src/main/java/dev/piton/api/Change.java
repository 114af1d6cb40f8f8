package dev.piton.api;

import static java.util.Objects.requireNonNullElse;

import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Utf8;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Proposed file modifications against a base. Construction checks the limits and sorts the paths.
 *
 * @param requireUnchanged paths that count as the change's own under the conflict rule
 * @param lineage of a draft; null from a sender before release 0.7.0. A direct land ignores it
 */
public record Change(
    ChangesetId base,
    String author,
    String message,
    List<FileEdit> files,
    List<RepositoryPath> requireUnchanged,
    @Nullable Lineage lineage) {
  public Change(
      ChangesetId base,
      String author,
      String message,
      List<FileEdit> files,
      List<RepositoryPath> requireUnchanged) {
    this(base, author, message, files, requireUnchanged, Lineage.ORIGINAL);
  }

  public Change {
    Limits.checkLimit(
        "author length_bytes", Utf8.countBytes("author", author), Limits.MAX_AUTHOR_BYTES);
    Limits.checkLimit(
        "message length_bytes", Utf8.countBytes("message", message), Limits.MAX_MESSAGE_BYTES);
    Limits.checkLimit("files count", files.size(), Limits.MAX_CHANGE_FILE_COUNT);
    Limits.checkLimit(
        "require_unchanged count", requireUnchanged.size(), Limits.MAX_CHANGE_FILE_COUNT);
    if (files.isEmpty()) {
      throw PitonException.invalidRequest("files=[] changes nothing");
    }
    files = files.stream().sorted(Comparator.comparing(FileEdit::path)).toList();
    requireUnchanged = requireUnchanged.stream().sorted().distinct().toList();
    if (files.getFirst().path().isRoot()) {
      throw PitonException.invalidRequest("path=\"\" does not name a file");
    }
    for (int index = 1; index < files.size(); index++) {
      RepositoryPath path = files.get(index).path();
      if (path.equals(files.get(index - 1).path())) {
        throw PitonException.invalidRequest(
            "path=" + PitonException.quoteValue(path.toString()) + " is listed twice in files");
      }
    }
  }

  /**
   * Returns the paths that the conflict rule checks besides those of {@code modifiedFiles}: the
   * required ones, and each listed file that equals the base's.
   */
  public List<RepositoryPath> listRequiredPaths(List<FileChange> modifiedFiles) {
    if (modifiedFiles.size() == files.size()) {
      return requireUnchanged;
    }
    Set<RepositoryPath> paths = new TreeSet<>();
    files.forEach(edit -> paths.add(edit.path()));
    modifiedFiles.forEach(file -> paths.remove(file.path()));
    paths.addAll(requireUnchanged);
    Limits.checkLimit(
        "require_unchanged count, with unmodified files",
        paths.size(),
        Limits.MAX_CHANGE_FILE_COUNT);
    return List.copyOf(paths);
  }

  public Change withLineage(@Nullable Lineage newLineage) {
    return new Change(base, author, message, files, requireUnchanged, newLineage);
  }

  /** Returns this as the change of a draft for {@code branch}, or itself for null. */
  public Change withBranch(@Nullable String branch) {
    return branch == null
        ? this
        : withLineage(requireNonNullElse(lineage, Lineage.ORIGINAL).withBranch(branch));
  }

  public static Change of(ChangesetId base, String author, String message, List<FileEdit> files) {
    return new Change(base, author, message, files, List.of());
  }
}
