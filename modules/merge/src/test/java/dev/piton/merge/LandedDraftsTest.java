package dev.piton.merge;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.merge.Fixtures.assertFailure;
import static dev.piton.merge.Fixtures.copyFile;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebase applies a change only if {@code onto} lacks it, or has reverted it as a whole. */
class LandedDraftsTest extends MergeTestBase {
  private final ChangesetId base = landFiles(writeText("f", TEXT));
  private final ChangesetId lower =
      createDraft(base, writeText("f", editText("2 lower", "15 lower")));
  private final ChangesetId upper = createDraft(lower, writeText("upper", ""));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsAChangeThatLandedAsItsRebase(boolean isRebasedFirst) {
    landFiles(writeText("other", "1"));
    ChangesetId top = isRebasedFirst ? rebaseDraft(upper) : upper;
    landFiles(deleteFile("other"));
    landDraft(rebaseDraft(getParent(top)));
    landFiles(writeText("f", editText("15 lower")));

    assertThat(readFiles(rebaseDraft(top)))
        .isEqualTo(Map.of("f", editText("15 lower"), "upper", ""));
  }

  @Test
  void dropsAChangeWhoseRebaseIsInTheOntoStack() {
    landFiles(writeText("other", ""));
    ChangesetId onto = createDraft(rebaseDraft(lower), writeText("f", editText("15 lower")));

    assertThat(getParent(rebaseOnto(upper, onto))).isEqualTo(onto);
  }

  @Test
  void appliesAChangeThatLandedAfterOnto() {
    ChangesetId onto = landFiles(writeText("other", ""));
    landDraft(lower);

    assertThat(readFiles(rebaseOnto(upper, onto)))
        .containsEntry("f", editText("2 lower", "15 lower"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsAChangeThatReturnedAfterItsRevert(boolean revertsTheRevert) {
    ChangesetId revert = landRevert(landDraft(lower));
    if (revertsTheRevert) {
      landRevert(revert);
    } else {
      landDraft(rebaseDraft(lower));
    }
    landFiles(writeText("f", editText("15 lower")));

    assertEmptyRebase(lower);
  }

  @Test
  void dropsAChangeWhoseSecondVersionAloneWasReverted() {
    ChangesetId amended = amendDraft(lower, writeText("f", editText("2 amended")));
    landDraft(lower);
    landRevert(landDraft(rebaseDraft(amended)));

    ChangesetId top = rebaseDraft(upper);

    assertThat(getParent(top)).isEqualTo(readTip());
    assertThat(readFiles(top)).isEqualTo(Map.of("f", editText("2 lower", "15 lower"), "upper", ""));
  }

  @Test
  void appliesAChangeOfWhichBothVersionsWereReverted() {
    ChangesetId amended = amendDraft(lower, writeText("f", editText("2 amended")));
    ChangesetId first = landDraft(lower);
    landRevert(landDraft(rebaseDraft(amended)));
    landRevert(first);

    assertThat(readFiles(rebaseDraft(amended))).isEqualTo(Map.of("f", editText("2 amended")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void amendmentConflictsInAFileThatItsLandedVersionResolved(boolean deletesFile) {
    landFiles(writeText("f", editText("2 main")));
    ChangesetId resolved = rebaseDraft(lower, writeText("f", editText("2 resolved")));
    ChangesetId amended =
        amendDraft(lower, deletesFile ? deleteFile("f") : writeText("f", editText("2 amended")));
    landDraft(resolved);

    assertThat(listConflicts(amended))
        .containsExactly(deletesFile ? "f modify_delete" : "f content");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void amendmentThatKeepsBothPathsOfARenameLeavesTheEditOfMainAtTheNewOne(boolean isStub) {
    ChangesetId first = createDraft(base, deleteFile("f"), copyFile("f", "g", TEXT));
    String oldText = isStub ? "stub\n" : TEXT;
    FileEdit edit = writeText("g", editText("2 amended"));
    ChangesetId amended =
        isStub ? amendDraft(first, edit, writeText("f", oldText)) : amendDraft(first, edit);
    landDraft(first);
    landFiles(writeText("g", editText("20 main")));

    assertThat(readFiles(rebaseDraft(amended)))
        .isEqualTo(Map.of("f", oldText, "g", editText("2 amended", "20 main")));
  }

  @Test
  void amendmentDoesNotMoveAFileBackToAPathThatHoldsAnother() {
    ChangesetId first = createDraft(base, deleteFile("f"), copyFile("f", "g", TEXT));
    ChangesetId amended = amendDraft(first, writeText("f", "other\n"), writeText("h", TEXT));
    landDraft(first);
    landFiles(writeText("g", editText("20 main")));

    assertThat(readFiles(rebaseDraft(amended)))
        .isEqualTo(Map.of("f", "other\n", "h", editText("20 main")));
  }

  @Test
  void amendmentRecordsTheRenameOfAFileThatItsOlderVersionAdded() {
    String text = TEXT.replace("line", "added");
    ChangesetId first = createDraft(base, writeText("g", text));
    ChangesetId amended = amendDraft(first, writeText("h", text));
    landDraft(first);

    assertThat(readCopySources(rebaseDraft(amended))).isEqualTo(Map.of("h", "g"));
  }

  @Test
  void unionDoesNotMakeAnEditedLineCountAsReverted() {
    ChangesetId appended =
        createDraft(
            landFiles(writeText(".gitattributes", "f merge=union\n")),
            writeText("f", TEXT + "draft\n"));
    ChangesetId top = createDraft(appended, writeText("upper", ""));
    landDraft(appended);
    landFiles(writeText("f", TEXT + "main\n"));

    assertThat(readFiles(rebaseDraft(top))).containsEntry("f", TEXT + "main\n");
  }

  @Test
  void appliesARevertedDraftBelowALandedOne() {
    ChangesetId third = createDraft(upper, writeText("third", ""));
    landRevert(getParent(landDraft(upper)));
    landFiles(writeText("upper", "main"));

    assertThat(readFiles(rebaseDraft(third)))
        .isEqualTo(Map.of("f", editText("2 lower", "15 lower"), "upper", "main", "third", ""));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotApplyARevertedDraftWhoseRebaseWasWithdrawn(boolean isAbandoned) {
    landRevert(landDraft(lower));
    ChangesetId rebase = rebaseDraft(lower);
    if (isAbandoned) {
      repository.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(rebase));
    } else {
      landFiles(writeText("f", editText("2 main")));
      assertFailure(
          ErrorCode.INVALID_REQUEST,
          "changes nothing",
          () -> rebaseDraft(rebase, writeText("f", editText("2 main"))));
      landFiles(writeText("f", TEXT));
    }

    assertFailure(ErrorCode.CONFLICT, "is closed", () -> rebaseDraft(upper));
    landFiles(writeText("other", ""));
    landRevert(landDraft(restoreDraft(lower)));
    assertThat(readFiles(rebaseDraft(upper))).containsEntry("f", editText("2 lower", "15 lower"));
  }

  @Test
  void revertedDraftThatARebaseReopenedIsNotClosed() {
    landRevert(landDraft(lower));
    rebaseDraft(lower);
    landFiles(writeText("other", ""));
    rebaseDraft(lower);

    assertThat(readFiles(rebaseDraft(upper))).containsEntry("f", editText("2 lower", "15 lower"));
  }

  @Test
  void dropsTheDraftsOfASquashUntilItIsReverted() {
    ChangesetId sibling = createDraft(lower, writeText("f", editText("2 sibling", "15 lower")));
    LandResult.Landed landed =
        (LandResult.Landed)
            repository.land(
                ADMIN, new LandRequest.OfDraft("key", upper, List.of(), List.of(), "Both"));
    assertEmptyRebase(upper);
    assertThat(getParent(rebaseDraft(sibling))).isEqualTo(landed.changeset());

    ChangesetId revert = landRevert(landed.changeset());

    assertThat(getParent(getParent(rebaseDraft(upper)))).isEqualTo(revert);
  }

  @Test
  void findsARevertOfAFileThatMainRenamed() {
    ChangesetId landed = landDraft(lower);
    landFiles(deleteFile("f"), copyFile("f", "g", editText("2 lower", "15 lower")));
    landRevert(landed);

    assertThat(readFiles(rebaseDraft(upper))).containsEntry("g", editText("2 lower", "15 lower"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoByHandIsARevertOnlyIfItIsTheExactInverse(boolean isExact) {
    landDraft(lower);
    String undone = isExact ? TEXT : editText("25 main");
    landFiles(writeText("f", undone));

    assertThat(readFiles(rebaseDraft(upper)))
        .containsEntry("f", isExact ? editText("2 lower", "15 lower") : undone);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editThatTheStackUndidAfterARenameDoesNotReturn(boolean isReverted) {
    String text = isReverted ? editText("15 lower") : TEXT;
    ChangesetId second = createDraft(lower, writeText("f", text));
    ChangesetId top = createDraft(second, writeText("upper", ""));
    ChangesetId first = landDraft(lower);
    landFiles(deleteFile("f"), copyFile("f", "g", editText("2 lower", "15 lower")));
    ChangesetId last = landDraft(rebaseDraft(second));
    landFiles(writeText("other", ""));
    if (isReverted) {
      landRevert(last);
      landRevert(first);
    }

    assertThat(readFiles(rebaseDraft(top))).containsEntry("g", text).doesNotContainKey("f");
  }

  @Test
  void findsARevertThatLaterEditsHide() {
    ChangesetId landed = landDraft(lower);
    for (int index = 0; index < 40; index++) {
      landFiles(writeText("f", editText("2 lower", "15 lower", "25 main " + index)));
    }
    landRevert(landed);
    for (int index = 0; index < 40; index++) {
      landFiles(writeText("f", editText("3 main " + index)));
    }

    assertThat(listConflicts(upper)).containsExactly("f content");
  }

  @Test
  void findsARevertThatNeededAResolution() {
    ChangesetId landed = landDraft(lower);
    landFiles(writeText("f", editText("2 lower", "3 main", "15 lower")));
    ChangesetId draft = rewrites.revertChangeset(ADMIN, landed, new Revision.Id(landed), null);
    ChangesetId revert = landDraft(rebaseDraft(draft, writeText("f", editText("3 main"))));
    assertThat(listConflicts(upper)).containsExactly("f content");

    landRevert(revert);
    assertEmptyRebase(lower);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnEarlierReleaseRecordsARevertInItsMessage(boolean isEarlierRelease) {
    ChangesetId landed = landDraft(lower);
    Change change =
        Change.of(
            landed,
            "author",
            formatRevertMessage(landed),
            List.of(writeText("f", editText("15 lower"))));
    landDraft(repository.createDraft(ADMIN, isEarlierRelease ? change.withLineage(null) : change));

    assertThat(readFiles(rebaseDraft(upper)))
        .containsEntry(
            "f", isEarlierRelease ? editText("2 lower", "15 lower") : editText("15 lower"));
  }

  @Test
  void searchesTheHistoryOfABusyFileInBatches() {
    landDraft(lower);
    for (int index = 0; index < 500; index++) {
      landFiles(writeText("f", editText("2 lower", "15 main " + index)));
    }
    long startCount = repository.getFetchCount();

    assertThat(getParent(rebaseDraft(upper))).isEqualTo(readTip());
    assertThat(repository.getFetchCount() - startCount).isLessThan(100);
  }

  @Test
  void revertRequiresAnOntoThatHasTheChangeset() {
    landFiles(writeText("b", "b\n"));
    ChangesetId changeset = landFiles(deleteFile("b"), writeText("f", editText("25 main")));

    assertFailure(
        ErrorCode.INVALID_REQUEST,
        "is not in onto=",
        () -> rewrites.revertChangeset(ADMIN, changeset, new Revision.Id(upper), null));
    assertThat(
            readFiles(
                rewrites.revertChangeset(
                    ADMIN, changeset, new Revision.Id(rebaseDraft(upper)), null)))
        .containsEntry("f", editText("2 lower", "15 lower"))
        .containsKey("b");
  }

  @Test
  void revertRejectsAnOntoWithOtherEditsOfTheChange() {
    landFiles(writeText("f", editText("2 main")));
    ChangesetId landed =
        landDraft(
            rebaseDraft(
                lower,
                writeText("f", editText("2 main", "15 lower")),
                writeText("added", "2 lower")));

    assertFailure(
        ErrorCode.INVALID_REQUEST,
        "is not in onto=",
        () -> rewrites.revertChangeset(ADMIN, landed, new Revision.Id(upper), null));
  }

  @Test
  void revertsADraftWhoseCleanRebaseLandedWithFewerEdits() {
    landFiles(writeText("f", editText("2 lower")));
    landDraft(rebaseDraft(lower));

    assertThat(readFiles(landRevert(lower))).containsEntry("f", TEXT);
  }

  @Test
  void revertsACleanRebaseOntoItsSourceStack() {
    landFiles(writeText("f", editText("25 main")));
    ChangesetId landed = landDraft(rebaseDraft(lower));

    ChangesetId revert = rewrites.revertChangeset(ADMIN, landed, new Revision.Id(upper), null);

    assertThat(readFiles(rebaseDraft(revert))).containsEntry("f", editText("25 main"));
  }

  @Test
  void revertsAChangesetOntoTheStackFromWhichItLanded() {
    assertThat(
            readFiles(
                rewrites.revertChangeset(ADMIN, landDraft(lower), new Revision.Id(upper), null)))
        .containsEntry("f", TEXT);
  }

  @Test
  void keepsDeletedAFileThatTheLandedStackDeleted() {
    ChangesetId third = createDraft(upper, deleteFile("upper"), writeText("third", "3"));
    ChangesetId fourth = createDraft(third, writeText("fourth", ""));
    landDraft(third);
    landFiles(writeText("other", ""));

    assertThat(readFiles(rebaseDraft(fourth))).containsOnlyKeys("f", "third", "fourth", "other");
  }

  @Test
  void appliesDraftsThatLandedApartAndWereBothReverted() {
    ChangesetId second = createDraft(lower, writeText("f", editText("2 second", "15 lower")));
    ChangesetId first = landDraft(lower);
    landFiles(writeText("f", editText("2 lower", "15 lower", "25 main")));
    landRevert(landDraft(rebaseDraft(second)));
    landRevert(first);

    assertThat(readFiles(rebaseDraft(second)))
        .containsEntry("f", editText("2 second", "15 lower", "25 main"));
  }
}
