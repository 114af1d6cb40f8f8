package dev.piton.store;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createConflict;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.landOnBase;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.readFileAtMain;
import static dev.piton.store.Lands.toPaths;
import static dev.piton.store.Lands.uploadBlob;
import static dev.piton.store.Lands.writeFile;
import static dev.piton.store.Lands.writeUpload;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WriteValidationTest extends ClusterTestBase {
  @Test
  void checksListedFileThatEqualsBaseForConflicts() {
    ChangesetId base = landOnTip(store, writeText("flag", "off"));
    Change change = createChange(base, writeText("flag", "off"), writeText("other", "1"));
    ChangesetId draft = store.createDraft(ADMIN, change);
    ChangesetId top = store.createDraft(ADMIN, createChange(draft, writeText("third", "1")));
    landOnTip(store, writeText("flag", "on"));

    assertThat(
            List.of(
                store.land(ADMIN, createRequest(change)),
                landDraft(store, draft),
                landDraft(store, top)))
        .containsOnly(createConflict("flag"));
  }

  @Test
  void checksListedFileAgainstLandInFlight() {
    ChangesetId base = landOnTip(store, writeText("flag", "off"));
    CompletableFuture<LandResult> first =
        startHeldLand(createRequest(base, writeText("flag", "on")));

    assertThat(
            landTogether(
                List.of(createRequest(base, writeText("flag", "off"), writeText("other", "1")))))
        .containsExactly(createConflict("flag"));
    assertThat(first.join()).isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void takesOmittedModeFromOwnFileAndElseFromCopySource() {
    landOnTip(
        store,
        writeFile("tool", "x", FileMode.EXECUTABLE, null),
        writeFile("link", "tool", FileMode.SYMLINK, null),
        writeText("plain", "1"));
    landOnTip(
        store,
        deleteFile("tool"),
        writeFile("new-tool", "x", null, "tool"),
        writeFile("new-link", "tool", null, "link"),
        writeFile("plain", "x", null, "tool"),
        writeFile("explicit", "x", FileMode.FILE, "tool"));

    assertThat(
            Stream.of("new-tool", "new-link", "plain", "explicit")
                .map(path -> readFileAtMain(store, path).mode()))
        .containsExactly(FileMode.EXECUTABLE, FileMode.SYMLINK, FileMode.FILE, FileMode.FILE);
  }

  @Test
  void rejectsSymlinkTargetHoweverItIsWritten() {
    landOnTip(
        store, writeFile("link", "t".repeat(4095), FileMode.SYMLINK, null), writeText("empty", ""));

    for (String target : List.of("", "a\0b", "t".repeat(4096), "t".repeat(2 << 20))) {
      assertRejected(writeFile("new", target, FileMode.SYMLINK, null));
      assertRejected(writeText("link", target));
      assertRejected(writeFile("new", target, null, "link"));
      assertRejected(writeUpload("link", uploadBlob(store, target.getBytes(UTF_8))));
    }
    assertRejected(writeFile("empty", "", FileMode.SYMLINK, null));
  }

  @Test
  void rejectsEntriesThatGitRejects() {
    assertRejected(writeText("a/.GIT/config", "1"));
    assertRejected(writeText("git~1", "1"));
    assertRejected(writeText("a/.gitmodules", "[submodule \"a\"]\nurl = -a\n"));
    assertRejected(writeText(".gitattributes", "a\n".repeat(1 << 20) + "b".repeat(2048)));
    assertRejected(writeFile(".gitmodules", "a", FileMode.SYMLINK, null));
    assertRejected(writeText(".gitmodules/a", "1"));
    assertRejected(createSubmodule("0".repeat(40)));
    assertRejected(createSubmodule("1".repeat(64)));
    landOnTip(store, writeText(".gitmodules", ""), createSubmodule("1".repeat(40)));
  }

  @Test
  void importsRejectedEntriesAndLetsThemBeRenamedAndDeleted() {
    uploadBlob(store, new byte[0]);
    BlobRef empty = BlobWriter.writeBlob(new byte[0], _ -> {});
    List<FileChange> files =
        List.of(
            new FileChange(
                RepositoryPath.of(".GIT"), new TreeValue.File(FileMode.FILE, empty), null),
            new FileChange(
                RepositoryPath.of("link"), new TreeValue.File(FileMode.SYMLINK, empty), null));
    store.land(
        ADMIN,
        new LandRequest.OfImport(
            "import",
            GENESIS,
            List.of(
                new ImportedCommit(
                    Changeset.GENESIS.description(), new FileList(files, List.of())))));

    landOnTip(store, writeText(".GIT", ""), writeText("link", ""), writeText("other", "1"));
    ChangesetId tip =
        landOnTip(
            store, deleteFile(".GIT"), writeFile("renamed", "", null, ".GIT"), deleteFile("link"));

    assertThat(Lands.diffWithParent(store, tip)).isEqualTo(toPaths(".GIT", "link", "renamed"));
  }

  @Test
  void rejectsRequiredPathThatIsAbsentAndLooksLikePattern() {
    landOnTip(store, writeText("pages/[id].tsx", "1"), writeText("old/[id].tsx", "1"));
    ChangesetId base = landOnTip(store, deleteFile("old/[id].tsx"));

    for (String pattern :
        List.of("src/*.c", "src/**", "a?", "[ab].c", "{a,b}", "src/...", ":!a", "!a")) {
      assertRejected(
          ErrorCode.INVALID_REQUEST,
          pattern,
          new Change(base, "author", "message", List.of(writeText("f", "1")), toPaths(pattern)));
    }
    Change change =
        new Change(
            base,
            "author",
            "message",
            List.of(writeText("new/[x]/f", "1")),
            toPaths("pages/[id].tsx", "old/[id].tsx", "new/[x]", "absent"));
    assertThat(landDraft(store, store.createDraft(ADMIN, change)))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  @Timeout(20)
  void rejectsChangeWithTooManyDirectories() {
    List<FileEdit> deepFiles = createFiles(1000, 2000);
    assertRejected(
        ErrorCode.TOO_LARGE, "directories", Change.of(GENESIS, "author", "message", deepFiles));
    assertRejected(
        ErrorCode.TOO_LARGE,
        "directories",
        Change.of(GENESIS, "author", "message", createFiles(20_000, 30)));
    assertRejected(
        ErrorCode.TOO_LARGE,
        "directories",
        new Change(
            GENESIS,
            "author",
            "message",
            List.of(writeText("f", "1")),
            deepFiles.stream().map(FileEdit::path).toList()));

    assertThat(landOnBase(store, GENESIS, createFiles(5, 2000).toArray(FileEdit[]::new)))
        .isInstanceOf(LandResult.Landed.class);
  }

  @Test
  void repeatsLargeConflictOnlyForSameRequest() {
    ChangesetId tip = landOnTip(store, writeText("0/d", "2"));
    List<FileEdit> files = createFiles(20_001, 1);
    LandRequest request =
        new LandRequest.OfChange("key", Change.of(GENESIS, "author", "message", files));

    assertThat(store.land(ADMIN, request))
        .isEqualTo(createConflict("0/d"))
        .isSameAs(store.land(ADMIN, request));
    assertThat(
            store.land(
                ADMIN, new LandRequest.OfChange("key", createChange(tip, writeText("f", "1")))))
        .isInstanceOf(LandResult.Landed.class);
    assertFailsWith(ErrorCode.INVALID_REQUEST, () -> store.land(ADMIN, request));
  }

  private static List<FileEdit> createFiles(int fileCount, int depth) {
    return IntStream.range(0, fileCount)
        .mapToObj(index -> writeText(index + "/d".repeat(depth), "1"))
        .toList();
  }

  private static FileEdit createSubmodule(String commit) {
    return FileEdit.of(
        RepositoryPath.of("module"), new TreeValue.Submodule(new GitCommitId(commit)), null);
  }

  private void assertRejected(FileEdit edit) {
    assertRejected(
        ErrorCode.INVALID_REQUEST,
        edit.path().toString(),
        createChange(store.readMain().changeset(), edit));
  }

  private void assertRejected(ErrorCode code, String expectedText, Change change) {
    for (ThrowingCallable write :
        List.<ThrowingCallable>of(
            () -> store.land(ADMIN, createRequest(change)),
            () -> store.createDraft(ADMIN, change))) {
      assertThatThrownBy(write)
          .hasMessageContaining(expectedText)
          .isInstanceOfSatisfying(
              PitonException.class, error -> assertThat(error.getCode()).isEqualTo(code));
    }
  }
}
