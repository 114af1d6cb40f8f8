package dev.piton.api.query;

import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The files that differ between {@code from} and {@code changeset}, in path order. */
public record DiffPage(
    ChangesetId from,
    ChangesetId changeset,
    @Nullable Long sequence,
    List<File> files,
    @Nullable String next)
    implements Page {
  /**
   * One file, whose {@code status} is one of the constants.
   *
   * @param from the old path of a {@link #RENAMED} file, and otherwise null
   */
  public record File(RepositoryPath path, String status, @Nullable RepositoryPath from) {
    public static final String ADDED = "added";
    public static final String MODIFIED = "modified";
    public static final String DELETED = "deleted";
    public static final String RENAMED = "renamed";

    public File(RepositoryPath path, String status) {
      this(path, status, null);
    }
  }
}
