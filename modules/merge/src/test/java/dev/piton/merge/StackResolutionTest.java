package dev.piton.merge;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.merge.Fixtures.assertFailure;
import static dev.piton.merge.Fixtures.copyFile;
import static dev.piton.merge.Fixtures.createLines;
import static dev.piton.merge.Fixtures.writeBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Resolution;
import dev.piton.api.query.ShowPage;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Conflicts and resolutions, in every draft of a stack. */
class StackResolutionTest extends MergeTestBase {
  private final List<Resolution> resolutions = new ArrayList<>();
  private final ChangesetId base = landFiles(writeText("f", TEXT), writeText("notes", "base\n"));

  @ParameterizedTest
  @ValueSource(strings = {"2 main", "2 lower", "2 main\n2 lower"})
  void eachDraftTakesTheResolutionOfItsOwnConflict(String line) {
    ChangesetId lower = createDraft(base, writeText("f", editText("2 lower", "8 lower")));
    ChangesetId upper =
        createDraft(lower, writeText("f", editText("2 lower", "8 lower", "15 upper", "20 upper")));
    landFiles(writeText("f", editText("2 main", "20 main")));
    String lowerText = editText(line, "8 lower", "20 main");
    String upperText = editText(line, "8 lower", "15 upper", "20 upper");

    assertThat(resolveDraft(upper, lower, "f content", writeText("f", lowerText))).isNull();
    ChangesetId top = resolveDraft(upper, upper, "f content", writeText("f", upperText));

    assertThat(readFiles(requireNonNull(top))).containsEntry("f", upperText);
    assertThat(readFiles(getParent(top))).containsEntry("f", lowerText);
  }

  @Test
  void upperDraftMergesIntoTheResolutionOfALowerOne() {
    ChangesetId lower = createDraft(base, writeText("f", editText("2 lower")));
    ChangesetId upper = createDraft(lower, writeText("f", editText("2 lower", "15 upper")));
    landFiles(writeText("f", editText("2 main")));

    ChangesetId top = rebaseDraft(upper, writeText("f", editText("2 lower") + "2 main\n"));

    assertThat(readFiles(getParent(top))).containsEntry("f", editText("2 lower") + "2 main\n");
    assertThat(readFiles(top)).containsEntry("f", editText("2 lower", "15 upper") + "2 main\n");
  }

  @Test
  void binaryFileIsResolvedInEachDraft() {
    ChangesetId lower = createDraft(base, writeText("f", "\0lower"), writeText("lower", ""));
    ChangesetId upper = createDraft(lower, writeText("f", "\0upper"), writeText("upper", ""));
    landFiles(writeText("f", "\0main"));

    resolveDraft(upper, lower, "f binary", writeText("f", "\0main"));
    ChangesetId top = resolveDraft(upper, upper, "f binary", writeText("f", "\0both"));

    assertThat(readFiles(getParent(requireNonNull(top))))
        .containsEntry("f", "\0main")
        .containsKey("lower");
  }

  @Test
  void reportsConflictsThatAnUpperDraftUndoes() {
    ChangesetId lower =
        createDraft(
            base,
            writeText("f", editText("2 lower")),
            writeText("new", "lower\n"),
            deleteFile("notes"));
    ChangesetId upper =
        createDraft(lower, writeText("f", TEXT), deleteFile("new"), writeText("notes", "base\n"));
    landFiles(
        writeText("f", editText("2 main")),
        writeText("new", "main\n"),
        writeText("notes", "main\n"));

    assertThat(listConflicts(upper))
        .containsExactly("f content", "new add_add", "notes modify_delete");
  }

  @Test
  void conflictDoesNotHideTheRemovalOfACommonLine() {
    ChangesetId lower = createDraft(base, writeText("f", editText("2 both", "8 lower")));
    ChangesetId upper = createDraft(lower, writeText("f", editText("8 lower")));
    landFiles(writeText("f", editText("2 both", "8 main")));

    assertThat(readFiles(rebaseDraft(upper, writeText("f", editText("2 both", "8 resolved")))))
        .containsEntry("f", editText("8 resolved"));
  }

  @Test
  void conflictDoesNotHideTheReversalOfACommonRename() {
    String text = editText("8 lower");
    ChangesetId draft = createDraft(base, writeText("f", text));
    draft = createDraft(draft, deleteFile("f"), copyFile("f", "g", text), writeText("middle", ""));
    draft = createDraft(draft, deleteFile("g"), copyFile("g", "f", text));
    landFiles(deleteFile("f"), copyFile("f", "g", editText("8 main")));

    ChangesetId top = rebaseDraft(draft, writeText("g", text));

    assertThat(readCopySources(top)).isEqualTo(Map.of("f", "g"));
    assertThat(readFiles(getParent(getParent(top)))).containsOnlyKeys("g", "notes");
  }

  @Test
  void resolutionForADraftWithoutAConflictIsRejected() {
    ChangesetId lower = createDraft(base, writeText("f", editText("2 lower")));
    ChangesetId upper = createDraft(lower, writeText("notes", "upper\n"));
    ChangesetId onto = landFiles(writeText("notes", "main\n"));
    FileEdit edit = writeText("notes", "both\n");

    for (ChangesetId draft : List.of(lower, base)) {
      assertFailure(
          ErrorCode.INVALID_REQUEST,
          "does not conflict in draft=" + draft,
          () ->
              resolveStack(
                  upper, onto, List.of(new Resolution(draft, edit), new Resolution(upper, edit))));
    }
  }

  /** In the lower draft, main's f is at none of f, tools and notes unless it replaces a file. */
  @Test
  void lowerDraftWithoutAFreePathIsResolvedAtANewOne() {
    ChangesetId lower =
        createDraft(base, copyFile("f", "tools", TEXT), copyFile("notes", "f", "new\n"));
    ChangesetId upper = createDraft(lower, deleteFile("tools"), copyFile("tools", "notes", TEXT));
    String text = editText("20 main");
    ChangesetId onto = landFiles(writeText("f", text), writeText("tools/run", ""));

    resolveDraft(
        upper, lower, "tools file_directory", deleteFile("tools"), copyFile("tools", "g", text));
    resolutions.addAll(
        Resolution.ofEdits(upper, List.of(deleteFile("g"), writeText("notes", text))));

    assertThat(readFiles(resolveStack(upper, onto, resolutions)))
        .isEqualTo(Map.of("f", "new\n", "notes", text, "tools/run", ""));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upperDraftDoesNotChangeTheFileThatAResolutionPutInThePlaceOfItsOwn(boolean isLanded) {
    String text = createLines("new", 30);
    ChangesetId lower = createDraft(base, writeText("new", text));
    ChangesetId upper =
        createDraft(lower, writeBytes("f", TEXT.getBytes(UTF_8), FileMode.EXECUTABLE));
    landFiles(deleteFile("f"), copyFile("f", "new", TEXT));
    ChangesetId resolved = rebaseDraft(lower, writeText("new", text), writeText("g", TEXT));

    assertThat(showFiles(rebaseOnto(upper, isLanded ? landDraft(resolved) : resolved)))
        .extracting(file -> file.path() + " " + file.mode())
        .containsExactly("g EXECUTABLE");
  }

  /**
   * Expects the rebase of {@code top} to stop at {@code draft}, and adds {@code edits} to the
   * resolutions. Returns the result, or null if another draft conflicts.
   */
  private @Nullable ChangesetId resolveDraft(
      ChangesetId top, ChangesetId draft, String expected, FileEdit... edits) {
    assertThatThrownBy(() -> resolveStack(top, readTip(), resolutions))
        .isInstanceOfSatisfying(
            ConflictException.class,
            error -> {
              assertThat(error.getDraft()).isEqualTo(draft);
              assertThat(error.getConflicts())
                  .extracting(each -> each.path() + " " + each.reason())
                  .containsExactly(expected);
            });
    resolutions.addAll(Resolution.ofEdits(draft, List.of(edits)));
    try {
      return resolveStack(top, readTip(), resolutions);
    } catch (ConflictException _) {
      return null;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictInAnotherFileDoesNotHideARename(boolean isRecorded) {
    ChangesetId draft = createDraft(base, writeText("notes", "draft\n"));
    draft =
        createDraft(
            draft, deleteFile("f"), isRecorded ? copyFile("f", "v1", TEXT) : writeText("v1", TEXT));
    draft = createDraft(draft, writeText("f", editText("0 v2")));
    landFiles(writeText("f", editText("20 main")), writeText("notes", "main\n"));

    assertThat(readFiles(rebaseDraft(draft, writeText("notes", "both\n"))))
        .isEqualTo(Map.of("v1", editText("20 main"), "f", editText("0 v2"), "notes", "both\n"));
  }

  @Test
  void conflictInAnotherFileDoesNotHideTheRemovalOfACommonLine() {
    ChangesetId lower =
        createDraft(base, writeText("notes", "draft\n"), writeText("f", editText("2 both")));
    ChangesetId upper = createDraft(lower, writeText("f", TEXT));
    landFiles(writeText("f", editText("2 both")), writeText("notes", "main\n"));

    assertThat(readFiles(rebaseDraft(upper, writeText("notes", "both\n"))))
        .containsEntry("f", TEXT);
  }

  @Test
  void conflictDoesNotHideTheReversalOfACommonMode() {
    byte[] text = editText("8 lower").getBytes(UTF_8);
    ChangesetId lower = createDraft(base, writeBytes("f", text, FileMode.EXECUTABLE));
    ChangesetId upper = createDraft(lower, writeBytes("f", text, FileMode.FILE));
    landFiles(writeBytes("f", editText("8 main").getBytes(UTF_8), FileMode.EXECUTABLE));

    ChangesetId top = rebaseDraft(upper, writeText("f", editText("8 resolved")));

    assertThat(List.of(getParent(top), top))
        .extracting(id -> showFiles(id).getFirst().mode())
        .containsExactly(FileMode.EXECUTABLE, FileMode.FILE);
  }

  @Test
  void renameOnBothSidesMergesTheContentAtBothPaths() {
    ChangesetId draft =
        createDraft(base, deleteFile("f"), copyFile("f", "draft", editText("2 draft")));
    landFiles(deleteFile("f"), copyFile("f", "main", editText("20 main")));
    String merged = editText("2 draft", "20 main");

    assertThat(readConflicts(draft))
        .extracting(conflict -> readBlob(conflict.merged()))
        .containsExactly(merged, merged);
    assertThat(readCopySources(rebaseDraft(draft, writeText("draft", merged), deleteFile("main"))))
        .isEqualTo(Map.of("draft", "main"));
  }

  @Test
  void renameOnBothSidesKeepsEachBinaryVersion() {
    ChangesetId draft = createDraft(base, deleteFile("f"), copyFile("f", "draft", "\0draft"));
    landFiles(deleteFile("f"), copyFile("f", "main", "\0main"));

    assertThat(readConflicts(draft))
        .extracting(conflict -> readBlob(conflict.merged()))
        .containsExactly("\0draft", "\0main");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upperDraftFollowsTheFileThatTheResolutionOfALowerOneMoved(boolean movesMainFile) {
    String text = createLines("lower", 30);
    ChangesetId lower = createDraft(base, writeText("new", text));
    ChangesetId upper = createDraft(lower, deleteFile("new"), copyFile("new", "next", text));
    landFiles(writeText("new", "main\n"));
    String mainPath = movesMainFile ? "g" : "new";
    landDraft(
        rebaseDraft(
            lower,
            writeText(mainPath, "main\n"),
            writeText(movesMainFile ? "new" : "g", text + "resolved\n")));

    FileEdit[] resolutions =
        movesMainFile
            ? new FileEdit[0]
            : new FileEdit[] {deleteFile("g"), writeText("next", text + "resolved\n")};
    assertThat(readFiles(rebaseDraft(upper, resolutions)))
        .isEqualTo(
            Map.of("f", TEXT, "notes", "base\n", mainPath, "main\n", "next", text + "resolved\n"));
  }

  @Test
  void newFileAtTheOldPathOfAMovedFileIsAnotherFile() {
    ChangesetId draft = createDraft(base, deleteFile("f"), writeText("lower", ""));
    draft = createDraft(draft, writeText("f", "new\n"));
    draft = createDraft(draft, deleteFile("f"), copyFile("f", "next", "new\n"));
    landFiles(deleteFile("f"), copyFile("f", "v1", TEXT));

    ChangesetId middle = getParent(rebaseDraft(draft, writeText("v1", TEXT)));

    assertThat(readFiles(middle)).containsOnlyKeys("notes", "lower", "v1", "f");
    assertThat(readFiles(getParent(middle))).containsOnlyKeys("notes", "lower", "v1");
  }

  @Test
  void rebaseOfAnUpperDraftKeepsTheResolutionOfALowerOne() {
    ChangesetId lower = createDraft(base, writeText("notes", "draft\n"));
    ChangesetId upper = createDraft(lower, writeText("upper", ""));
    landFiles(writeText("notes", "main\n"));
    ChangesetId resolved = rebaseDraft(lower, writeText("notes", "both\n"));
    landFiles(writeText("notes", "base\n"));

    assertFailure(ErrorCode.CONFLICT, "superseded by draft=" + resolved, () -> rebaseDraft(upper));
    assertThat(getParent(rebaseOnto(upper, resolved))).isEqualTo(resolved);
  }

  @ParameterizedTest
  @CsvSource({"main, is closed", "both, superseded by draft="})
  void conflictInAnUpperDraftDoesNotRestoreTheOldContentOfALowerOne(String line, String message) {
    ChangesetId lower = createDraft(base, writeText("notes", "draft\n"));
    ChangesetId upper = createDraft(lower, writeText("f", editText("2 upper")));
    landFiles(writeText("notes", "main\n"));
    Throwable emptyError =
        catchThrowable(() -> rebaseDraft(lower, writeText("notes", line + "\n")));
    assertThat(emptyError != null).isEqualTo(line.equals("main"));
    landFiles(writeText("notes", "base\n"), writeText("f", editText("2 main")));

    assertFailure(ErrorCode.CONFLICT, message, () -> rebaseDraft(upper, writeText("f", TEXT)));
    assertFailure(ErrorCode.CONFLICT, message, () -> rebaseDraft(upper));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardedLowerDraftReturnsOnlyByItsOwnRebase(boolean isReopened) {
    ChangesetId lower = createDraft(base, writeText("notes", "draft\n"));
    ChangesetId upper = createDraft(lower, writeText("upper", ""));
    ChangesetId third = createDraft(upper, writeText("third", ""));
    ChangesetId conflicting = landFiles(writeText("notes", "main\n"));
    landDraft(rebaseDraft(upper, writeText("notes", "main\n")));
    assertThat(listConflicts(third)).containsExactly("notes content");
    landFiles(writeText("notes", "base\n"));

    assertFailure(ErrorCode.CONFLICT, "draft=" + lower + " is closed", () -> rebaseDraft(third));
    ChangesetId top =
        isReopened
            ? rebaseOnto(third, restoreDraft(lower))
            : rebaseDraft(rebaseOnto(third, conflicting, writeText("notes", "main\n")));
    assertThat(readFiles(top))
        .containsEntry("notes", isReopened ? "draft\n" : "base\n")
        .containsKey("third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictInAnotherFileOfALowerDraftDoesNotRestoreADiscardedEdit(boolean isReverted) {
    ChangesetId lower =
        createDraft(base, writeText("notes", "draft\n"), writeText("f", editText("2 lower")));
    ChangesetId upper = createDraft(lower, writeText("upper", ""));
    landFiles(writeText("notes", "main\n"));
    ChangesetId resolved = rebaseDraft(lower, writeText("notes", "main\n"), writeText("added", ""));
    if (isReverted) {
      landRevert(landDraft(resolved));
    } else {
      assertThat(listConflicts(upper)).containsExactly("notes content");
    }
    landFiles(writeText("notes", "base\n"), writeText("f", editText("2 main")));
    FileEdit resolution = writeText("f", editText("2 resolved"));

    assertFailure(ErrorCode.CONFLICT, "draft=" + resolved, () -> rebaseDraft(upper, resolution));
    assertThat(readFiles(rebaseOnto(upper, rebaseDraft(resolved, resolution))))
        .containsEntry("notes", "base\n")
        .containsKeys("added", "upper");
  }

  @Test
  void amendedDraftIsRejectedEvenIfMainHasNotMoved() {
    ChangesetId lower = createDraft(base, writeText("secret", "token"), writeText("kept", ""));
    ChangesetId upper = createDraft(lower, writeText("upper", ""));
    ChangesetId amended = amendDraft(lower, writeText("kept", ""));

    for (ChangesetId draft : List.of(lower, upper)) {
      assertFailure(ErrorCode.CONFLICT, "superseded by draft=" + amended, () -> rebaseDraft(draft));
    }
    assertThat(readFiles(rebaseOnto(upper, amended)))
        .containsKey("upper")
        .doesNotContainKey("secret");
    assertThat(readFiles(restoreDraft(lower))).containsKey("secret");
  }

  @Test
  void lowerDraftThatIsStillEmptyDoesNotBlockAnUpperOne() {
    ChangesetId lower = createDraft(base, writeText("notes", "both\n"));
    ChangesetId upper = createDraft(lower, writeText("upper", ""));
    landFiles(writeText("notes", "both\n"));
    assertEmptyRebase(lower);

    assertThat(getParent(rebaseDraft(upper))).isEqualTo(readTip());
  }

  @ParameterizedTest
  @CsvSource({"other, OPEN", "draft, SUPERSEDED"})
  void emptyRebaseOntoADraftClosesItsSourceOnlyAfterAResolution(String line, DraftState expected) {
    ChangesetId draft = createDraft(base, writeText("notes", line));
    FileEdit edit = writeText("notes", "other");
    ChangesetId onto = createDraft(base, edit);
    FileEdit[] resolutions = line.equals("other") ? new FileEdit[0] : new FileEdit[] {edit};

    assertFailure(
        ErrorCode.INVALID_REQUEST, "changes nothing", () -> rebaseOnto(draft, onto, resolutions));

    assertThat(repository.getDrafts().readStatuses(List.of(draft)).getFirst().state())
        .isEqualTo(expected);
  }

  @Test
  void cleanRebaseOfALowerDraftDoesNotBlockAnUpperOne() {
    ChangesetId lower = createDraft(base, writeText("f", editText("2 lower")));
    ChangesetId upper = createDraft(lower, writeText("upper", ""));
    landFiles(deleteFile("f"), copyFile("f", "g", editText("20 main")));
    rebaseDraft(lower);

    assertThat(readFiles(rebaseDraft(upper))).containsEntry("g", editText("2 lower", "20 main"));
  }

  @Test
  void resolutionCannotRestoreAFileThatMerged() {
    ChangesetId draft =
        createDraft(
            landFiles(writeText("old", "old\n")),
            writeText("f", editText("2 draft")),
            writeText("notes", "draft\n"));
    landFiles(
        deleteFile("f"), copyFile("f", "g", TEXT), deleteFile("old"), writeText("notes", "main\n"));

    for (String path : List.of("f", "old")) {
      assertFailure(
          ErrorCode.INVALID_REQUEST,
          "does not conflict",
          () -> rebaseDraft(draft, writeText("notes", ""), writeText(path, TEXT)));
    }
    assertThat(
            readFiles(rebaseDraft(draft, deleteFile("notes"), copyFile("notes", "old", "both\n"))))
        .containsOnlyKeys("g", "old");
  }

  @Test
  void resolutionAtAPathThatTheDraftFreesCanBeRepeated() {
    ChangesetId draft = createDraft(base, writeText("f", editText("2 draft")), deleteFile("notes"));
    landFiles(writeText("f", editText("2 main")));
    FileEdit[] resolutions = {deleteFile("f"), copyFile("f", "notes", editText("2 both"))};
    rebaseDraft(draft, resolutions);

    assertThat(readFiles(rebaseDraft(draft, resolutions)))
        .isEqualTo(Map.of("notes", editText("2 both")));
  }

  @Test
  void upperDraftEditsTheFileThatTheResolutionOfALowerOneKept() {
    String text = createLines("new", 30);
    ChangesetId lower = createDraft(base, writeText("new", text), writeText("lower", ""));
    ChangesetId upper = createDraft(lower, writeText("new", "upper\n" + text));
    landFiles(writeText("new", text + "earlier\n"));
    landFiles(deleteFile("new"), copyFile("new", "g", text + "earlier\n"));
    landFiles(writeText("new", text + "main\n"));
    landDraft(rebaseDraft(lower, writeText("new", text + "main\n")));

    assertThat(readFiles(rebaseDraft(upper)))
        .containsEntry("g", text + "earlier\n")
        .containsEntry("new", "upper\n" + text + "main\n");
  }

  @Test
  void upperDraftDoesNotMoveTheFileThatReplacedThatOfALowerOne() {
    ChangesetId lower = createDraft(base, writeText("new", "lower\n"), writeText("lower", ""));
    ChangesetId upper = createDraft(lower, deleteFile("new"), copyFile("new", "next", "lower\n"));
    landFiles(writeText("new", "main\n"));
    landDraft(rebaseDraft(lower, writeText("new", "main\n")));

    assertThat(listConflicts(upper)).containsExactly("next rename_delete");
  }

  @Test
  void renameOnBothSidesCanKeepTheOriginalPath() {
    ChangesetId draft = createDraft(base, deleteFile("f"), copyFile("f", "draft", TEXT));
    landFiles(deleteFile("f"), copyFile("f", "main", TEXT));

    assertThat(
            readCopySources(
                rebaseDraft(draft, deleteFile("draft"), deleteFile("main"), writeText("f", TEXT))))
        .isEqualTo(Map.of("f", "main"));
  }

  @Test
  void resolutionTakesTheModeAndHistoryOfItsCopySource() {
    ChangesetId parent = landFiles(writeBytes("f", TEXT.getBytes(UTF_8), FileMode.EXECUTABLE));
    ChangesetId draft =
        createDraft(parent, deleteFile("f"), copyFile("f", "g", editText("2 draft")));
    landFiles(writeText("f", editText("2 main")));

    assertFailure(
        ErrorCode.INVALID_REQUEST,
        "copy_from=",
        () -> rebaseDraft(draft, deleteFile("g"), copyFile("absent", "h", TEXT)));
    assertThat(showFiles(rebaseDraft(draft, deleteFile("g"), copyFile("g", "h", TEXT))).getLast())
        .extracting(ShowPage.File::mode, ShowPage.File::copyFrom)
        .containsExactly(FileMode.EXECUTABLE, RepositoryPath.of("f"));
  }

  @ParameterizedTest
  @CsvSource({
    "f binary, '', binary",
    "'', f merge=union, content",
    "f -merge, f merge=union, binary"
  })
  void lowerDraftDoesNotOverrideTheAttributesOfOnto(
      String ontoLine, String draftLine, String reason) {
    ChangesetId lower =
        createDraft(
            landFiles(writeText(".gitattributes", ontoLine)),
            writeText(".gitattributes", draftLine));
    ChangesetId upper = createDraft(lower, writeText("f", editText("2 upper")));
    landFiles(writeText("f", editText("2 main")));

    assertThat(listConflicts(upper)).containsExactly("f " + reason);
  }
}
