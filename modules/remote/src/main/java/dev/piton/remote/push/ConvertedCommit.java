package dev.piton.remote.push;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.model.ChangesetId;
import dev.piton.model.git.GitId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pushed commit as a change.
 *
 * @param changeId the value of its Change-Id trailer
 */
record ConvertedCommit(
    GitId id, @Nullable String changeId, String author, String message, List<FileEdit> files) {
  Change toChange(ChangesetId base) {
    return Change.of(base, author, message, files);
  }

  String getTitle() {
    return message.strip().lines().findFirst().orElse("");
  }
}
