package dev.piton.merge;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.merge.Fixtures.assertFailure;
import static dev.piton.merge.Fixtures.copyFile;
import static dev.piton.merge.Fixtures.createLines;
import static dev.piton.merge.Fixtures.toPaths;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.Revision;
import dev.piton.api.query.ShowPage;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit or a deletion reaches the file for which it was written, or conflicts. */
class FileIdentityTest extends MergeTestBase {
  private static final String FIRST = editText("0 first");
  private static final String SECOND = editText("0 second");
  private static final String EDITED_FIRST = editText("0 first", "20 edit");
  private static final String EDITED_SECOND = editText("0 second", "25 edit");

  /** Makes a file too different from its source for detection. */
  private static final String SUFFIX = createLines("suffix", 100);

  private final ChangesetId base =
      landFiles(writeText("current", FIRST), writeText("next", SECOND));

  @ParameterizedTest
  @ValueSource(strings = {"two changesets", "one changeset", "draft"})
  void editsFollowRenamesThatReuseAPath(String renamingSide) {
    FileEdit[] edits = {writeText("current", EDITED_FIRST), writeText("next", EDITED_SECOND)};
    FileEdit[] renames = {
      copyFile("current", "v1", FIRST), copyFile("next", "current", SECOND), deleteFile("next")
    };
    ChangesetId draft = createDraft(base, renamingSide.equals("draft") ? renames : edits);
    if (renamingSide.equals("two changesets")) {
      landFiles(deleteFile("current"), renames[0]);
      landFiles(renames[1], renames[2]);
    } else {
      landFiles(renamingSide.equals("draft") ? edits : renames);
    }

    assertThat(readFiles(rebaseDraft(draft)))
        .isEqualTo(Map.of("v1", EDITED_FIRST, "current", EDITED_SECOND));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renameOfARenamedAndRemovedFileDoesNotMoveTheNewOneAtItsOldPath(boolean isReplaced) {
    landFiles(deleteFile("current"), copyFile("current", "v1", FIRST));
    landFiles(writeText("current", SUFFIX));
    if (isReplaced) {
      landFiles(deleteFile("next"), copyFile("next", "v1", SECOND));
    } else {
      landFiles(deleteFile("v1"));
    }

    assertThat(
            listConflicts(
                createDraft(base, deleteFile("current"), copyFile("current", "moved", FIRST))))
        .containsExactly("moved rename_delete");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renameDoesNotMoveAnUnrelatedFileOfAnOlderRevision(boolean isRenamed) {
    landFiles(deleteFile("current"));
    if (isRenamed) {
      landFiles(writeText("new", SUFFIX));
      landFiles(deleteFile("new"), copyFile("new", "current", SUFFIX));
    } else {
      landFiles(writeText("current", SUFFIX));
    }
    ChangesetId draft =
        createDraft(readTip(), deleteFile("current"), copyFile("current", "moved", SUFFIX));

    assertFailure(ErrorCode.CONFLICT, "rename_delete", () -> rebaseOnto(draft, base));
  }

  @Test
  void renameDoesNotMoveAnUnrelatedFileThatMainAddedAtItsPath() {
    landFiles(deleteFile("current"));
    landFiles(writeText("current", SUFFIX));

    assertThat(
            listConflicts(
                createDraft(base, deleteFile("current"), copyFile("current", "moved", FIRST))))
        .containsExactly("moved rename_delete");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageOfARevertDoesNotTurnACopyIntoARename(boolean isLandedFromDraft) {
    Change change =
        Change.of(
            base,
            "author",
            formatRevertMessage(base),
            List.of(
                writeText("current", editText("0 first", "5 main")),
                copyFile("current", "copy", FIRST)));
    if (isLandedFromDraft) {
      landDraft(repository.createDraft(ADMIN, change));
    } else {
      repository.land(ADMIN, new LandRequest.OfChange("key", change));
    }

    assertThat(readFiles(rebaseDraft(createDraft(base, writeText("current", EDITED_FIRST)))))
        .containsEntry("current", editText("0 first", "5 main", "20 edit"))
        .containsEntry("copy", FIRST);
  }

  @Test
  void editFollowsAnUnrecordedMoveBackToTheOldPath() {
    landFiles(deleteFile("current"), copyFile("current", "v1", FIRST));
    landFiles(deleteFile("v1"), writeText("current", FIRST + "more\n"));

    assertThat(readFiles(rebaseDraft(createDraft(base, writeText("current", EDITED_FIRST)))))
        .isEqualTo(Map.of("current", EDITED_FIRST + "more\n", "next", SECOND));
  }

  @Test
  void editOfAReplacedFileConflicts() {
    landFiles(deleteFile("current"));
    landFiles(deleteFile("next"), copyFile("next", "current", SECOND));

    assertThat(listConflicts(createDraft(base, writeText("current", EDITED_FIRST))))
        .containsExactly("current add_add");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileWithAnotherRecordedSourceIsNotARenameTarget(boolean isCopy) {
    landFiles(deleteFile("current"));
    landFiles(
        copyFile("next", "new", FIRST + "more\n"),
        isCopy ? writeText("other", "") : deleteFile("next"));

    assertThat(listConflicts(createDraft(base, writeText("current", EDITED_FIRST))))
        .containsExactly("current modify_delete");
  }

  @Test
  void copyOfAnotherFileInTheDraftIsNotARenameTarget() {
    landFiles(writeText("current", EDITED_FIRST));

    assertThat(
            listConflicts(
                createDraft(base, deleteFile("current"), copyFile("next", "new", SECOND))))
        .containsExactly("current modify_delete");
  }

  @Test
  void followsARenameInTheOntoDraft() {
    ChangesetId onto =
        createDraft(
            base,
            deleteFile("current"),
            copyFile("current", "moved", FIRST + SUFFIX),
            writeText("snapshot", FIRST));

    assertThat(readFiles(rebaseOnto(createDraft(base, writeText("current", EDITED_FIRST)), onto)))
        .containsEntry("moved", EDITED_FIRST + SUFFIX)
        .containsEntry("snapshot", FIRST);
  }

  @Test
  void revertFollowsARenameInTheOntoDraft() {
    ChangesetId edit = landFiles(writeText("current", EDITED_FIRST));
    ChangesetId onto =
        createDraft(
            edit,
            deleteFile("current"),
            copyFile("current", "moved", EDITED_FIRST + SUFFIX),
            writeText("snapshot", EDITED_FIRST));

    assertThat(readFiles(rewrites.revertChangeset(ADMIN, edit, new Revision.Id(onto), null)))
        .containsEntry("moved", FIRST + SUFFIX);
  }

  @Test
  void followsARenameBackwardToAnOlderChangeset() {
    ChangesetId moved =
        landFiles(deleteFile("current"), deleteFile("next"), copyFile("current", "moved", SECOND));

    assertThat(
            readFiles(
                rebaseOnto(
                    createDraft(moved, writeText("moved", editText("0 second", "20 edit"))), base)))
        .isEqualTo(Map.of("current", EDITED_FIRST, "next", SECOND));
  }

  @Test
  void tracesEachFileFromWhereItAppeared() {
    ChangesetId lower = createDraft(base, deleteFile("current"), copyFile("current", "v1", FIRST));
    lower = createDraft(lower, writeText("current", TEXT));
    ChangesetId upper =
        createDraft(
            lower, writeText("current", editText("20 edit")), writeText("next", EDITED_SECOND));
    landFiles(deleteFile("next"), copyFile("next", "early", SECOND + SUFFIX));
    landDraft(lower);
    landFiles(
        deleteFile("current"),
        deleteFile("v1"),
        copyFile("current", "d/current", TEXT + SUFFIX),
        copyFile("v1", "d/v1", FIRST));

    assertThat(readFiles(rebaseDraft(upper)))
        .isEqualTo(
            Map.of(
                "d/current",
                editText("20 edit") + SUFFIX,
                "d/v1",
                FIRST,
                "early",
                EDITED_SECOND + SUFFIX));
  }

  @Test
  void editOfALowerDraftsFileSkipsAnEqualOneThatMainHadAtItsPath() {
    ChangesetId lower = createDraft(base, writeText("new", SUFFIX));
    ChangesetId upper = createDraft(lower, writeText("new", SUFFIX + "upper\n"));
    landFiles(writeText("new", SUFFIX));
    landFiles(deleteFile("new"), copyFile("new", "moved", SUFFIX));

    assertThat(readFiles(rebaseDraft(upper)))
        .containsEntry("moved", SUFFIX)
        .containsEntry("new", SUFFIX + "upper\n");
  }

  @Test
  void renameSurvivesARebaseThatLosesTheCopySourceOfItsReplacement() {
    String other = createLines("other", 30);
    ChangesetId parent = landFiles(writeText("template", other));
    ChangesetId lower =
        createDraft(
            parent, copyFile("current", "v1", FIRST), copyFile("template", "current", other));
    ChangesetId upper = createDraft(lower, deleteFile("v1"), copyFile("v1", "v2", FIRST));
    landFiles(deleteFile("template"));

    assertThat(readFiles(rebaseDraft(upper)))
        .isEqualTo(Map.of("v2", FIRST, "current", other, "next", SECOND));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editDoesNotReachANewFileThatASquashPutAtThePathOfARenamedOne(boolean isSimilar) {
    ChangesetId draft = createDraft(base, writeText("current", EDITED_FIRST));
    ChangesetId lower = createDraft(base, deleteFile("current"), copyFile("current", "v1", FIRST));
    ChangesetId upper = createDraft(lower, writeText("current", isSimilar ? TEXT : SUFFIX));
    repository.land(ADMIN, new LandRequest.OfDraft("key", upper, List.of(), List.of(), "Both"));

    if (isSimilar) {
      assertThat(listConflicts(draft)).containsExactly("current add_add");
    } else {
      assertThat(readFiles(rebaseDraft(draft)))
          .containsEntry("v1", EDITED_FIRST)
          .containsEntry("current", SUFFIX);
    }
  }

  @Test
  void reportsEveryRecordedRenameOfALargeDeletion() {
    ChangesetId parent = landFiles(createEdits(1500, index -> writeText("old/" + index, index)));
    FileEdit[] deletions = createEdits(1500, index -> deleteFile("old/" + index));
    FileEdit[] copies =
        createEdits(1500, index -> copyFile("old/" + index, "new/" + index, "version " + index));
    repository.landFiles(Stream.of(deletions, copies).flatMap(Stream::of).toList());

    assertThat(listConflicts(createDraft(parent, deletions)))
        .hasSize(1500)
        .allMatch(conflict -> conflict.startsWith("new/"));
  }

  @Test
  void changesPastTheBudgetHideNoConflict() {
    ChangesetId parent = landFiles(writeText("a/moved", "moved\n"));
    List<FileEdit> edits =
        new ArrayList<>(List.of(createEdits(100_001, index -> writeText("a/" + index, ""))));
    edits.addAll(
        List.of(
            deleteFile("current"),
            copyFile("current", "y", FIRST),
            deleteFile("next"),
            writeText("z", SECOND)));
    repository.landFiles(edits);

    assertThat(
            listConflicts(
                createDraft(
                    parent, deleteFile("current"), deleteFile("next"), writeText("other", ""))))
        .containsExactly("next rename_delete", "y rename_delete");
    assertFailure(
        ErrorCode.TOO_LARGE,
        "moved directories",
        () ->
            rebaseDraft(
                createDraft(
                    parent, deleteFile("a/moved"), copyFile("a/moved", "b/moved", "moved\n"))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfASplitFileConflicts(boolean isRecorded) {
    Function<String, FileEdit> writer =
        path -> isRecorded ? copyFile("current", path, path) : writeText(path, FIRST);
    landFiles(deleteFile("current"), writer.apply("b"), writer.apply("c"));
    ChangesetId draft = createDraft(base, deleteFile("current"), writeText("other", ""));

    assertThat(listConflicts(draft)).containsExactly("current rename_delete");
    assertThat(readFiles(rebaseDraft(draft, deleteFile("current"))))
        .containsOnlyKeys("b", "c", "next", "other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unrelatedFilesOfOneNameDoNotRedirectARename(boolean isIdentical) {
    ChangesetId parent = landFiles(writeText("billing/core/api/BUILD", TEXT));
    ChangesetId draft =
        createDraft(
            landFiles(
                createEdits(
                    40,
                    index ->
                        writeText(
                            "legacy/m" + index + "/BUILD",
                            isIdentical ? TEXT : createLines("old" + index, 20)))),
            writeText("billing/core/api/BUILD", editText("20 edit")));
    landFiles(createEdits(40, index -> deleteFile("legacy/m" + index + "/BUILD")));
    landRevert(parent);
    landFiles(
        createEdits(
            40,
            index ->
                writeText(
                    "tools/t" + index + "/BUILD",
                    isIdentical ? TEXT : createLines("new" + index, 20))));
    landFiles(
        writeText("billing/core/rest/BUILD", isIdentical ? TEXT : editText("1 rest")),
        writeText("search/api/BUILD", isIdentical ? TEXT : editText("1 a", "2 b", "3 c")));

    assertThat(showFiles(rebaseDraft(draft)))
        .extracting(ShowPage.File::path)
        .isEqualTo(toPaths("billing/core/rest/BUILD"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveOfADirectoryWithOnlySubdirectoriesConflicts(boolean isRecorded) {
    ChangesetId draft =
        createDraft(
            landFiles(writeText("a/src/f", TEXT)),
            deleteFile("a/src/f"),
            isRecorded ? copyFile("a/src/f", "b/src/f", TEXT) : writeText("b/src/f", TEXT));
    landFiles(writeText("a/OWNERS", "team\n"));

    assertThat(listConflicts(draft)).containsExactly("a/OWNERS directory_rename");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveOfADirectoryWithoutItsFirstFilesConflicts(boolean isRecorded) {
    landFiles(createEdits(40, index -> writeText("a/" + index, "")));
    ChangesetId draft = createDraft(landFiles(writeText("a/z", TEXT)), writeText("a/new", "new\n"));
    landFiles(createEdits(40, index -> deleteFile("a/" + index)));
    landFiles(
        deleteFile("a/z"), isRecorded ? copyFile("a/z", "b/z", TEXT) : writeText("b/z", TEXT));

    assertThat(listConflicts(draft)).containsExactly("a/new directory_rename");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsAFileThatARevertRestored(boolean isReplaced) {
    landRevert(
        isReplaced
            ? landFiles(deleteFile("next"), copyFile("next", "current", SECOND))
            : landFiles(deleteFile("current")));
    landFiles(deleteFile("current"), copyFile("current", "v1", FIRST + SUFFIX));

    assertThat(
            readFiles(
                rebaseDraft(
                    createDraft(
                        base,
                        writeText("current", EDITED_FIRST),
                        writeText("next", EDITED_SECOND)))))
        .isEqualTo(Map.of("v1", EDITED_FIRST + SUFFIX, "next", EDITED_SECOND));
  }

  @ParameterizedTest
  @ValueSource(strings = {"revert", "base after the rename"})
  void editFollowsAFileBackFromThePathThatItReplaced(String variant) {
    landFiles(writeText("current", EDITED_FIRST));
    ChangesetId rename = landFiles(deleteFile("next"), copyFile("next", "current", SECOND));
    ChangesetId draft =
        variant.startsWith("base")
            ? createDraft(rename, writeText("current", EDITED_SECOND))
            : createDraft(base, writeText("next", EDITED_SECOND));
    landRevert(rename);

    assertThat(readFiles(rebaseDraft(draft)))
        .isEqualTo(Map.of("current", EDITED_FIRST, "next", EDITED_SECOND));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renameOverAFileThatWasUndoneByHandConflictsUnlessThatFileIsUnchanged(boolean isEdited) {
    ChangesetId draft = createDraft(base, writeText("next", EDITED_SECOND));
    landFiles(deleteFile("next"), copyFile("next", "current", SECOND));
    landFiles(writeText("next", SECOND), writeText("current", isEdited ? EDITED_FIRST : FIRST));

    if (isEdited) {
      assertThat(listConflicts(draft)).containsExactly("next add_add");
    } else {
      assertThat(readFiles(rebaseDraft(draft)))
          .isEqualTo(Map.of("current", FIRST, "next", EDITED_SECOND));
    }
  }

  @Test
  void conflictShowsTheEditOfAFileThatTheDraftReplaces() {
    landFiles(writeText("current", EDITED_FIRST));

    assertThat(
            readConflicts(
                createDraft(base, deleteFile("next"), copyFile("next", "current", SECOND))))
        .singleElement()
        .satisfies(conflict -> {
          assertThat(readBlob(conflict.ours())).isEqualTo(EDITED_FIRST);
          assertThat(readBlob(conflict.merged())).contains("20 edit", "0 second");
        });
  }

  @Test
  void copySourceFollowsARename() {
    ChangesetId draft = createDraft(base, copyFile("current", "copy", FIRST));
    landFiles(deleteFile("current"), copyFile("current", "v1", FIRST));
    assertThat(readCopySources(rebaseDraft(draft))).isEqualTo(Map.of("copy", "v1"));

    landFiles(writeText("current", "unrelated\n"));
    assertThat(readCopySources(rebaseDraft(draft))).isEqualTo(Map.of("copy", "v1"));
  }

  private static FileEdit[] createEdits(int count, Function<String, FileEdit> factory) {
    return IntStream.range(0, count)
        .mapToObj(Integer::toString)
        .map(factory)
        .toArray(FileEdit[]::new);
  }
}
