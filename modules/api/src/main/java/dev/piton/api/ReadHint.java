package dev.piton.api;

import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;

/** What a caller of {@link Repository#readMain(ReadHint)} will read at the tip. */
public sealed interface ReadHint {
  record Files(PathSelection paths, Want.Depth depth) implements ReadHint {}

  record BlameOf(RepositoryPath path) implements ReadHint {}
}
