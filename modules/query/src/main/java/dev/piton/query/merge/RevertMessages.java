package dev.piton.query.merge;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;

/** The line by which a revert's message names the reverted changeset. */
final class RevertMessages {
  private RevertMessages() {}

  static String formatTrailer(ChangesetId reverted) {
    return "\n\nThis reverts changeset " + reverted + ".\n";
  }

  static boolean isRevertOf(Repository repository, Changeset changeset, ChangesetId reverted) {
    return Blobs.readText(repository, changeset.description().message())
        .endsWith(formatTrailer(reverted));
  }
}
