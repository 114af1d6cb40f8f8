package dev.piton.remote.pack;

import dev.piton.model.CorruptDataException;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A loaded Git tree. Its entries have the same order each time that it is loaded.
 *
 * @param ref loads this form again, also if the archive has the tree too
 * @param archivedContent null if the tree is built from its entries
 */
public record GitTree(TreeRef ref, List<GitTreeEntry> entries, byte @Nullable [] archivedContent) {
  /** With the parsed entry of Piton's tree. */
  static final int ENTRY_HEAP_BYTES = 300;

  /** Returns the tree's bytes, after checking them against the id that its parent has. */
  byte[] formatContent() {
    byte[] content =
        archivedContent != null
            ? archivedContent
            : GitTreeEntry.formatTree(new ArrayList<>(entries));
    if (!GitId.compute(GitType.TREE, content).equals(ref.id())) {
      throw new CorruptDataException(
          "the content of Git tree " + ref.id() + " does not match its id");
    }
    return content;
  }
}
