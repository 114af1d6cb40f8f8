package dev.piton.remote.push;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitId;
import dev.piton.remote.pack.TreeRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changeset on which pushed commits build.
 *
 * @param tree the mapping of the changeset's files at {@code paths}; null for genesis
 * @param paths what the client has seen, and so may change
 */
public record PushBase(
    GitId commit, ChangesetId changeset, @Nullable TreeRef tree, List<RepositoryPath> paths) {
  static final PushBase GENESIS =
      new PushBase(GitId.ZERO, Changeset.GENESIS_ID, null, List.of(RepositoryPath.ROOT));
}
