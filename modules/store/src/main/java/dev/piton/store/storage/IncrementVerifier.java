package dev.piton.store.storage;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import java.util.Iterator;
import java.util.stream.LongStream;

/** Checks what a checkpoint adds to an earlier one that was verified, at a cost that follows it. */
public final class IncrementVerifier {
  private final Storage storage;
  private final ObjectTable objects;
  private final Findings findings;
  private final ChangesetReplay replay;
  private long treeCount;

  private IncrementVerifier(Storage storage, StorageVerifier.Listener listener) {
    this.storage = storage;
    this.objects = storage.getObjects();
    this.findings = new Findings(listener);
    ContentChecks content = new ContentChecks(storage, null);
    this.replay =
        new ChangesetReplay(
            storage,
            content,
            id -> {
              content.requireObject(id);
              treeCount++;
            },
            findings);
  }

  /**
   * Checks the parent, the root, the objects and the path history of each changeset after {@code
   * afterSequence}.
   */
  public static void verifyChangesets(
      Storage storage, long afterSequence, StorageVerifier.Listener listener) {
    new IncrementVerifier(storage, listener).verifyMain(afterSequence);
  }

  /** The same, and the changesets off main that the log entries after {@code afterIndex} stored. */
  static StorageVerifier.Summary verifyState(
      Storage storage, long afterSequence, long afterIndex, StorageVerifier.Listener listener) {
    IncrementVerifier verifier = new IncrementVerifier(storage, listener);
    verifier.verifyMain(afterSequence);
    long appliedIndex = storage.getMain().readAppliedIndex();
    long draftCount = verifier.verifyOffMain(new SealedRange.Entries(afterIndex, appliedIndex));
    long problemCount = verifier.findings.getProblemCount();
    return new StorageVerifier.Summary(
        storage.getMain().readTip().sequence(),
        draftCount,
        verifier.treeCount,
        problemCount,
        problemCount == 0 ? appliedIndex : null,
        problemCount == 0 ? StateDigests.computeDigest(storage) : null,
        afterSequence);
  }

  private void verifyMain(long afterSequence) {
    findings.runCheck(() -> "the history backlog", storage.getHistory()::indexBacklog);
    LongStream.rangeClosed(afterSequence + 1, storage.getMain().readTip().sequence())
        .forEach(sequence ->
            findings.runCheck(() -> "sequence " + sequence, () -> verifyLanded(sequence)));
  }

  private void verifyLanded(long sequence) {
    ChangesetId id = storage.getMain().readChangesetId(sequence);
    Changeset changeset = objects.readChangeset(id);
    Findings.requireEqual(
        "parent", changeset.parent(), storage.getMain().readChangesetId(sequence - 1));
    replay.verifyLandedDraft(id, changeset);
    replay.verifyContent(id, changeset, false);
    changeset
        .files()
        .iterateFiles(objects::readObject)
        .forEachRemaining(file -> {
          if (storage
                  .getDatabase()
                  .readValue(Column.HISTORY, Keys.encodePathAtSequence(file.path(), sequence))
              == null) {
            throw new CorruptDataException("the path history lacks path=" + file.path());
          }
        });
  }

  /** Returns the number of drafts. */
  private long verifyOffMain(SealedRange.Entries entries) {
    long draftCount = 0;
    for (Iterator<RootWalk.OffMainChangeset> items =
            RootWalk.streamOffMain(storage.getDatabase(), objects, entries).iterator();
        items.hasNext(); ) {
      RootWalk.OffMainChangeset item = items.next();
      Changeset changeset = item.changeset();
      ChangesetId id = item.id();
      findings.runCheck(id::describe, () -> replay.verifyContent(id, changeset, false));
      draftCount += changeset.isDraft() ? 1 : 0;
    }
    return draftCount;
  }
}
