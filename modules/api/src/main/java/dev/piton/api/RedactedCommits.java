package dev.piton.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import java.util.ArrayList;
import java.util.List;

/** Finds the Git commits whose content holds a redacted message. */
public final class RedactedCommits {
  private RedactedCommits() {}

  /** Throws REDACTED for such a commit. Without redactions it reads nothing. */
  public static void checkCommits(ObjectSource source, List<? extends GitObject> objects) {
    Redactions redactions = source.getPolicy().redactions();
    if (redactions.isEmpty()) {
      return;
    }
    List<ChangesetId> changesets = new ArrayList<>();
    for (GitObject object : objects) {
      // A shorter commit has a message that is no blob.
      if (object instanceof GitObject.Commit commit
          && commit.content().length > Text.MAX_INLINE_BYTES) {
        if (commit.changeset() != null) {
          changesets.add(commit.changeset());
        } else {
          String content = new String(commit.content(), ISO_8859_1);
          byte[] message = content.substring(content.indexOf("\n\n") + 2).getBytes(ISO_8859_1);
          redactions.checkMessage(Text.create(new String(message, UTF_8), _ -> {}));
        }
      }
    }
    for (StoredObject changeset : source.readObjects(changesets)) {
      redactions.checkMessage(Changeset.decode(changeset).description().message());
    }
  }
}
