package dev.piton.remote.pack;

import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import org.jspecify.annotations.Nullable;

/**
 * A Git tree.
 *
 * @param source the directory that maps to it; null if that needs a lookup
 */
public record TreeRef(GitId id, @Nullable TreeId source) {
  public static TreeRef of(GitTreeEntry entry) {
    return new TreeRef(
        entry.id(),
        entry.source() != null && entry.source().value() instanceof TreeValue.Directory directory
            ? directory.id()
            : null);
  }
}
