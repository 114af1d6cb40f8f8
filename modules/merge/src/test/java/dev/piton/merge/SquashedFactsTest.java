package dev.piton.merge;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A squash or an amendment keeps the renames, reverts and guards of its drafts. */
class SquashedFactsTest extends MergeTestBase {
  private final ChangesetId base = landFiles(writeText("live", TEXT));

  @Test
  void editOfAFileThatASquashMovedAndReplacedConflicts() {
    ChangesetId move = createDraft(base, deleteFile("live"), copyText("legacy", TEXT, "live"));
    ChangesetId edited = createDraft(base, writeText("live", editText("3 fix")));
    ChangesetId squash = landSquash(createDraft(move, writeText("live", editText("20 new"))));
    assertThatThrownBy(
            () -> rewrites.cherryPickChangeset(ADMIN, squash, new Revision.Id(edited), List.of()))
        .isInstanceOf(ConflictException.class);
    assertThat(
            readFiles(
                rewrites.cherryPickChangeset(ADMIN, squash, new Revision.Id(base), List.of())))
        .isEqualTo(readFiles(squash));
    ChangesetId fixed = landFiles(writeText("live", editText("3 fix", "20 new")));
    assertThatThrownBy(() -> landRevert(squash)).isInstanceOf(ConflictException.class);
    assertThat(readTip()).isEqualTo(fixed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMergePassesAnEditBetweenAFileAndItsReplacement(boolean isRecorded) {
    String next = editText("20 new");
    FileEdit legacy = isRecorded ? copyText("legacy", TEXT, "live") : writeText("legacy", TEXT);
    ChangesetId squash =
        landSquash(
            createDraft(createDraft(base, deleteFile("live"), legacy), writeText("live", next)));
    ChangesetId oldFix = createDraft(base, writeText("live", editText("3 fix")));
    ChangesetId newFix = createDraft(squash, writeText("live", editText("3 fix", "20 new")));
    ChangesetId revert = createRevert(squash);

    assertThat(readConflicts(oldFix)).isNotEmpty();
    assertThatThrownBy(
            () -> rewrites.cherryPickChangeset(ADMIN, squash, new Revision.Id(oldFix), List.of()))
        .isInstanceOf(ConflictException.class);
    assertThatThrownBy(() -> rebaseOnto(revert, newFix)).isInstanceOf(ConflictException.class);
    ChangesetId reverted = landDraft(revert);
    assertThat(readConflicts(newFix)).isNotEmpty();
    landFiles(writeText("live", editText("3 fix")));
    assertThatThrownBy(() -> createRevert(reverted)).isInstanceOf(ConflictException.class);
  }

  @Test
  void squashedRevertOfARenameOverAFileDoesNotPassAnEditToThatFile() {
    String next = editText("20 next");
    landFiles(writeText("next", next));
    ChangesetId rename = landFiles(deleteFile("next"), copyText("live", next, "next"));
    ChangesetId draft = createDraft(rename, writeText("live", editText("3 edit", "20 next")));
    landSquash(createDraft(createRevert(rename), writeText("notes", "")));
    assertThat(readConflicts(draft)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebaseAppliesADraftWhoseRevertWasSquashedOrFollowedAnUnrecordedMove(boolean isMoved) {
    ChangesetId draft = createDraft(base, writeText("live", editText("3 edit")));
    ChangesetId landed = landDraft(draft);
    if (isMoved) {
      landFiles(deleteFile("live"), writeText("moved", editText("3 edit")));
      landRevert(landed);
    } else {
      landSquash(createDraft(createRevert(landed), writeText("notes", "")));
    }
    assertThat(readFiles(rebaseDraft(draft)))
        .containsEntry(isMoved ? "moved" : "live", editText("3 edit"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebaseDropsADraftThatASquashRestoredAndThenDeleted(boolean hasOtherFile) {
    ChangesetId draft =
        hasOtherFile
            ? createDraft(base, writeText("f", "1"), writeText("g", "2"))
            : createDraft(base, writeText("f", "1"));
    ChangesetId restoration = createRevert(landRevert(landDraft(draft)));
    landSquash(createDraft(restoration, deleteFile("f"), writeText("notes", "")));
    assertEmptyRebase(draft);
  }

  @Test
  void revertOfARevertMayNameAnyOfItsDrafts() {
    ChangesetId draft =
        createDraft(base, writeText("f", "1"), writeText("live", editText("3 edit")));
    ChangesetId revert = createRevert(landDraft(draft));
    landFiles(writeText("live", editText("3 edit", "20 main")));
    landDraft(rebaseDraft(revert));
    landRevert(revert);
    landFiles(deleteFile("f"));
    assertEmptyRebase(draft);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void requiredPathThatLandsWithALowerDraftStopsAnotherSubject(
      boolean isSquash, boolean touchesPath) {
    FileEdit seen = writeText("api/seen", "1");
    ChangesetId lower = createDraft(base, seen);
    ChangesetId guarded =
        repository.createDraft(
            ADMIN,
            new Change(
                lower,
                AUTHOR,
                "Call",
                List.of(writeText("caller", "1")),
                List.of(RepositoryPath.of("api"))));
    FileEdit edit = writeText(touchesPath ? "api/unseen" : "other", "1");
    if (isSquash) {
      landSquash(createDraft(lower, edit));
    } else {
      landDraft(amendDraft(lower, seen, edit));
    }
    Supplier<ChangesetId> rebase =
        () -> rewrites.rebaseDraft(ADMIN, guarded, Revision.main(), List.of(), AuthorRights.NONE);
    if (touchesPath) {
      assertThatThrownBy(rebase::get).hasMessageContaining("require_unchanged");
    } else {
      assertThat(getParent(rebase.get())).isEqualTo(readTip());
    }
  }

  private ChangesetId createRevert(ChangesetId id) {
    return rewrites.revertChangeset(ADMIN, id, Revision.main(), null);
  }

  private ChangesetId landSquash(ChangesetId top) {
    LandRequest request =
        new LandRequest.OfDraft(top.toString(), top, List.of(), List.of(), "Squash");
    return ((LandResult.Landed) repository.land(ADMIN, request)).changeset();
  }

  private static FileEdit copyText(String path, String text, String source) {
    return new FileEdit.Write(
        RepositoryPath.of(path),
        new FileEdit.Inline(text.getBytes(UTF_8)),
        null,
        RepositoryPath.of(source));
  }
}
