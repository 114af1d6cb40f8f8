package dev.piton.query.merge;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Text;
import dev.piton.query.read.LogEntries;

/** The line by which a revert's message names the reverted changeset. */
final class RevertMessages {
  private static final String TRAILER_PREFIX = "\n\nThis reverts changeset ";

  /** A revert's message holds only a shortened title and the trailer. */
  private static final int MAX_MESSAGE_BYTES = 1024;

  private RevertMessages() {}

  static String formatTrailer(ChangesetId reverted) {
    return TRAILER_PREFIX + reverted + ".\n";
  }

  static boolean isRevert(Repository repository, Changeset changeset) {
    return readShortMessage(repository, changeset).contains(TRAILER_PREFIX);
  }

  static boolean isRevertOf(Repository repository, Changeset changeset, ChangesetId reverted) {
    return readShortMessage(repository, changeset).endsWith(formatTrailer(reverted));
  }

  private static String readShortMessage(Repository repository, Changeset changeset) {
    Text message = changeset.description().message();
    return LogEntries.getTextBytes(message) <= MAX_MESSAGE_BYTES
        ? Blobs.readText(repository, message)
        : "";
  }
}
