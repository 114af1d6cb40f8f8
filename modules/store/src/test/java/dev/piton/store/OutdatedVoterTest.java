package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landDraft;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.DraftUpdate;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An upgraded leader whose followers still run release 0.1.0, which knows entry types 1 to 4. */
class OutdatedVoterTest extends ClusterTestBase {
  @BeforeEach
  void disableChangeRules() {
    cluster.setChangeRulesSupported(false);
  }

  @Test
  void writesOnlyKnownEntryTypesUntilEveryVoterIsUpgraded() {
    cluster.setOutdatedVoters("2");
    ChangesetId abandoned = createDraft("a");

    landDraft(store, createDraft("b"));
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> abandonDraft(abandoned));
    assertFailsWith(
        ErrorCode.UNAVAILABLE,
        () -> store.getDrafts().stageDraft(ADMIN, createChange(GENESIS, writeText("c", "1"))));
    assertThat(listEntryTypes()).containsExactly(2, 2, 3);

    cluster.setOutdatedVoters();
    landDraft(store, createDraft("d"));
    abandonDraft(abandoned);
    assertThat(listEntryTypes()).endsWith(2, 6, 7);
  }

  @Test
  void ignoresAnOutdatedVoterThatReturnsAfterADraftUpdate() {
    abandonDraft(createDraft("a"));
    cluster.setOutdatedVoters("2");

    landDraft(store, createDraft("b"));
    abandonDraft(createDraft("c"));

    assertThat(listEntryTypes()).containsExactly(2, 7, 2, 6, 2, 7);
  }

  private ChangesetId createDraft(String path) {
    return store.createDraft(ADMIN, createChange(GENESIS, writeText(path, "1")));
  }

  private void abandonDraft(ChangesetId draft) {
    store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(draft));
  }

  private List<Integer> listEntryTypes() {
    return cluster.getCommittedEntries().stream().map(entry -> (int) entry[1]).toList();
  }
}
