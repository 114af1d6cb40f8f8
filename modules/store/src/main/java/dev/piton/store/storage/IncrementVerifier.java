package dev.piton.store.storage;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import java.util.stream.LongStream;

/** Checks what a checkpoint adds to an earlier one that was verified, at a cost that follows it. */
public final class IncrementVerifier {
  private IncrementVerifier() {}

  /** Checks the parent, the root and the objects of each changeset after {@code afterSequence}. */
  public static void verifyChangesets(
      Storage storage, long afterSequence, StorageVerifier.Listener listener) {
    Findings findings = new Findings(listener);
    ObjectTable objects = storage.getObjects();
    MainTable main = storage.getMain();
    ChangesetReplay replay =
        new ChangesetReplay(
            storage, new ContentChecks(storage, null), objects::readObject, findings);
    LongStream.rangeClosed(afterSequence + 1, main.readTip().sequence())
        .forEach(sequence ->
            findings.runCheck(
                () -> "sequence " + sequence,
                () -> {
                  ChangesetId id = main.readChangesetId(sequence);
                  Changeset changeset = objects.readChangeset(id);
                  Findings.requireEqual(
                      "parent", changeset.parent(), main.readChangesetId(sequence - 1));
                  replay.verifyContent(id, changeset, false);
                }));
  }
}
