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
  /** One file, whose {@code status} is {@link #ADDED}, {@link #MODIFIED} or {@link #DELETED}. */
  public record File(RepositoryPath path, String status) {
    public static final String ADDED = "added";
    public static final String MODIFIED = "modified";
    public static final String DELETED = "deleted";
  }
}
