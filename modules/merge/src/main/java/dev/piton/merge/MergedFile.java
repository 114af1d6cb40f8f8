package dev.piton.merge;

import dev.piton.api.query.ConflictException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of a merge at one path.
 *
 * @param value null for no file. In a conflict, the version from which to resolve it
 * @param conflict null if the file merged
 */
public record MergedFile(
    FileMerge inputs, @Nullable TreeValue value, @Nullable ConflictReason conflict) {
  /** Returns a result that no merge of content produced. */
  static MergedFile of(
      RepositoryPath path, @Nullable TreeValue value, @Nullable RepositoryPath copyFrom) {
    return new MergedFile(new FileMerge(path, null, null, null, path, copyFrom), value, null);
  }

  MergedFile withCopySource(@Nullable RepositoryPath source) {
    return new MergedFile(
        new FileMerge(
            inputs.path(),
            inputs.base(),
            inputs.ours(),
            inputs.theirs(),
            inputs.theirPath(),
            source),
        value,
        conflict);
  }

  ConflictException.Conflict toConflict() {
    return new ConflictException.Conflict(
        inputs.path(),
        Objects.requireNonNull(conflict).getWireName(),
        FileMerge.formatId(inputs.base()),
        FileMerge.formatId(inputs.ours()),
        FileMerge.formatId(inputs.theirs()),
        FileMerge.formatId(value),
        value == null ? null : value.mode());
  }
}
