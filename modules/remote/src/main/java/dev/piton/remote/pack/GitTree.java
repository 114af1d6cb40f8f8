package dev.piton.remote.pack;

import dev.piton.model.CorruptDataException;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A loaded Git tree. Its entries have the same order each time that it is loaded. Not thread-safe.
 */
public final class GitTree {
  /** With the parsed entry of Piton's tree. */
  static final int ENTRY_HEAP_BYTES = 300;

  /** What an entry adds to a tree that shares it with another: a reference, and its bytes. */
  static final int SHARED_ENTRY_HEAP_BYTES = 60;

  private final TreeRef ref;
  private final List<GitTreeEntry> entries;
  private byte @Nullable [] content;
  private boolean isVerified;

  /**
   * @param ref loads this form again, also if the archive has the tree too
   * @param archivedContent null if the tree is built from its entries
   */
  GitTree(TreeRef ref, List<GitTreeEntry> entries, byte @Nullable [] archivedContent) {
    this.ref = ref;
    this.entries = entries;
    this.content = archivedContent;
  }

  TreeRef ref() {
    return ref;
  }

  public List<GitTreeEntry> entries() {
    return entries;
  }

  /** Returns the tree's bytes, after checking them against the id that its parent has. */
  byte[] formatContent() {
    if (content == null) {
      content = GitTreeEntry.formatTree(new ArrayList<>(entries));
    }
    if (!isVerified && !GitId.compute(GitType.TREE, content).equals(ref.id())) {
      throw new CorruptDataException(
          "the content of Git tree " + ref.id() + " does not match its id");
    }
    isVerified = true;
    return content;
  }
}
