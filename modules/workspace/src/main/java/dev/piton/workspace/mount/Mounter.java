package dev.piton.workspace.mount;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Acts on the directory that a job has opened last as its command's target. */
public interface Mounter {
  /**
   * {@code expectedValues} are fetched ahead, and {@code state} becomes {@code .piton/state}.
   * Returns false if the mount that the directory had before a reboot is attached instead.
   */
  boolean attachMount(
      Changeset changeset, Map<RepositoryPath, TreeValue> expectedValues, byte[] state);

  void detachMount();

  /**
   * Precedes an attempt to mount. A job that then loses its host repeats the command, and may find
   * its own mount.
   */
  void announceChangeset(ChangesetId changeset);

  @Nullable ChangesetId findAnnouncedChangeset();
}
