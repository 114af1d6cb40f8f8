package dev.piton.api.query;

import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries in path order. */
public record ListPage(
    ChangesetId changeset, @Nullable Long sequence, List<Entry> entries, @Nullable String next)
    implements Page {
  /**
   * One file or directory.
   *
   * @param id the blob id, the tree id, or a submodule's Git commit
   * @param size in bytes; for a directory, that of all files beneath it
   */
  public record Entry(RepositoryPath path, FileMode mode, String id, long size) {
    public static Entry of(RepositoryPath path, TreeValue value) {
      return new Entry(path, value.mode(), formatId(value), value.sizeBytes());
    }
  }

  /** Returns the blob id, the tree id or the Git commit of {@code value}. */
  public static String formatId(TreeValue value) {
    return switch (value) {
      case TreeValue.File file -> file.blob().id().toString();
      case TreeValue.Submodule submodule -> submodule.commit().toString();
      case TreeValue.Directory directory -> directory.id().toString();
    };
  }
}
