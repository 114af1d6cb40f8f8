package dev.piton.workspace.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Caller;
import dev.piton.api.Lookups;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectKind;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import java.util.List;

/**
 * Tells a run on any machine that a revert's change was reported to its user. A receipt is an
 * upload whose content derives from the change. A missing one can cause a refusal, but never a
 * draft.
 */
final class RevertReceipts {
  private RevertReceipts() {}

  static void uploadReceipt(Repository repository, Caller caller, ChangesetId change) {
    try {
      repository.putObjects(caller, List.of(createReceipt(change)));
    } catch (PitonException _) {
      // The result has been reported, so the command must not fail.
    }
  }

  static boolean hasReceipt(Repository repository, ChangesetId change) {
    return Lookups.isFound(() -> repository.readObject(createReceipt(change).id()));
  }

  /** This is a stored format. */
  private static StoredObject createReceipt(ChangesetId change) {
    return StoredObject.create(
        ObjectKind.BLOB, ("piton revert reported change=" + change).getBytes(UTF_8));
  }
}
