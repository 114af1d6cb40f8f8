package dev.piton.api.query;

import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Matching lines, ordered by path and line. */
public record GrepPage(
    ChangesetId changeset, @Nullable Long sequence, List<Match> matches, @Nullable String next)
    implements Page {
  /**
   * One line, numbered from 1.
   *
   * @param text the line without its terminator; malformed UTF-8 is replaced by U+FFFD
   * @param truncated whether {@code text} is only the beginning of a very long line
   */
  public record Match(RepositoryPath path, long line, String text, boolean truncated) {}
}
