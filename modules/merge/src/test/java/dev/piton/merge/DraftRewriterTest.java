package dev.piton.merge;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.merge.Fixtures.assertFailure;
import static dev.piton.merge.Fixtures.copyFile;
import static dev.piton.merge.Fixtures.createLines;
import static dev.piton.merge.Fixtures.toPaths;
import static dev.piton.merge.Fixtures.writeBytes;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.api.query.Resolution;
import dev.piton.api.query.ShowPage;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.query.RepositoryQueries;
import dev.piton.testing.InMemoryRepository;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DraftRewriterTest {
  private static final String TEXT = createLines("line", 20);
  private static final String OUR_TEXT = TEXT.replace("line 2;", "ours;");
  private static final String THEIR_TEXT = TEXT.replace("line 15;", "theirs;");
  private static final String MERGED_TEXT = OUR_TEXT.replace("line 15;", "theirs;");

  private final InMemoryRepository repository = new InMemoryRepository();
  private final Queries queries = new RepositoryQueries(repository, "epoch");
  private final DraftRewriter rewrites = new DraftRewriter(repository);
  private final ChangesetId base =
      repository.landFiles(writeText("d/f", TEXT), writeText("d/keep", "keep\n")).changeset();

  @Test
  void mergesTextAndMode() {
    repository.landFiles(writeBytes("d/f", OUR_TEXT.getBytes(UTF_8), FileMode.EXECUTABLE));

    ChangesetId draft = rebaseEdits(writeText("d/f", THEIR_TEXT));

    assertThat(readFiles(draft)).isEqualTo(Map.of("d/f", MERGED_TEXT, "d/keep", "keep\n"));
    assertThat(showFiles(draft))
        .extracting(ShowPage.File::mode)
        .containsExactly(FileMode.EXECUTABLE);
  }

  @Test
  void followsAChainOfRecordedRenamesThatDetectionWouldMiss() {
    String suffix = createLines("added", 100);
    repository.landFiles(deleteFile("d/f"), copyFile("d/f", "g", OUR_TEXT));
    repository.landFiles(deleteFile("g"), copyFile("g", "h", OUR_TEXT + suffix));

    assertThat(readFiles(rebaseEdits(writeText("d/f", THEIR_TEXT))))
        .isEqualTo(Map.of("h", MERGED_TEXT + suffix, "d/keep", "keep\n"));
  }

  @Test
  void detectsOurRename() {
    repository.landFiles(
        deleteFile("d/f"),
        writeText("g", OUR_TEXT),
        writeText("unrelated", createLines("other", 20)));

    assertThat(readFiles(rebaseEdits(writeText("d/f", THEIR_TEXT))))
        .containsEntry("g", MERGED_TEXT)
        .doesNotContainKey("d/f");
  }

  @Test
  void detectsTheirRenameAndRecordsIt() {
    repository.landFiles(writeText("d/f", OUR_TEXT));

    ChangesetId draft = rebaseEdits(deleteFile("d/f"), writeText("g", THEIR_TEXT));

    assertThat(readFiles(draft)).isEqualTo(Map.of("g", MERGED_TEXT, "d/keep", "keep\n"));
    assertThat(showFiles(draft).getLast().copyFrom()).isEqualTo(RepositoryPath.of("d/f"));
  }

  @Test
  void doesNotGuessBetweenEqualCandidates() {
    repository.landFiles(deleteFile("d/f"), writeText("g", TEXT), writeText("h", TEXT));

    assertThat(findConflicts(writeText("d/f", THEIR_TEXT))).containsExactly("d/f modify_delete");
  }

  @Test
  void reportsEveryConflictWithThreeBlobIds() {
    repository.landFiles(writeText("d/f", "ours"), writeText("new", "ours"));
    String markedId = computeId("<<<<<<< local\ntheirs\n=======\nours\n>>>>>>> incoming\n");

    assertThatThrownBy(() ->
            rebaseEdits(
                writeText("d/f", "theirs"), writeText("new", "theirs"), writeText("free", "")))
        .isInstanceOfSatisfying(
            ConflictException.class,
            error ->
                assertThat(error.getConflicts())
                    .containsExactly(
                        new ConflictException.Conflict(
                            RepositoryPath.of("d/f"),
                            "content",
                            computeId(TEXT),
                            computeId("ours"),
                            computeId("theirs"),
                            markedId,
                            FileMode.FILE),
                        new ConflictException.Conflict(
                            RepositoryPath.of("new"),
                            "add_add",
                            null,
                            computeId("ours"),
                            computeId("theirs"),
                            markedId,
                            FileMode.FILE)));
  }

  @Test
  void reportsConflictsWithOurModification() {
    repository.landFiles(
        writeText("d/f", OUR_TEXT), writeText("d/new", "new\n"), writeText("e", "e\n"));

    assertThat(findConflicts(deleteFile("d/f"))).containsExactly("d/f modify_delete");
    assertThat(findConflicts(writeText("d/f", THEIR_TEXT + "\0"))).containsExactly("d/f binary");
    assertThat(findConflicts(writeBytes("d/f", TEXT.getBytes(UTF_8), FileMode.SYMLINK)))
        .containsExactly("d/f mode");
    assertThat(findConflicts(deleteFile("d/f"), copyFile("d/f", "e", TEXT)))
        .containsExactly("d/f modify_delete", "e add_add");
    assertThat(findConflicts(writeText("e/x", ""))).containsExactly("e/x file_directory");
    assertThat(findConflicts(deleteFile("d/f"), deleteFile("d/keep"), writeText("d", "file\n")))
        .containsExactly("d file_directory", "d/f modify_delete");
    assertThat(
            findConflicts(
                deleteFile("d/f"),
                deleteFile("d/keep"),
                writeText("m/f", TEXT),
                writeText("m/keep", "keep\n")))
        .containsExactly("d/new directory_rename");
  }

  @Test
  void reportsConflictsWithOurRename() {
    repository.landFiles(deleteFile("d/f"), deleteFile("d/keep"), writeText("m/f", TEXT));

    assertThat(findConflicts(deleteFile("d/f"))).containsExactly("m/f rename_delete");
    assertThat(findConflicts(deleteFile("d/f"), writeText("z", TEXT)))
        .containsExactly("m/f rename_rename", "z rename_rename");
    assertThat(findConflicts(deleteFile("d/keep"), writeText("k", "keep\n")))
        .containsExactly("k rename_delete");
    assertThat(findConflicts(writeText("d/new", ""))).containsExactly("d/new directory_rename");
    assertThat(findConflicts(writeText("d/f", THEIR_TEXT), writeText("m/f", "other\n")))
        .containsExactly("d/f modify_delete", "m/f add_add");
  }

  @Test
  void replacesADirectoryByAFileWhenNothingRemainsInIt() {
    repository.landFiles(deleteFile("d/keep"));

    assertThat(
            readFiles(
                rebaseEdits(deleteFile("d/f"), deleteFile("d/keep"), writeText("d", "file\n"))))
        .isEqualTo(Map.of("d", "file\n"));
  }

  @Test
  void rebasesAStackDraftByDraftAndKeepsItsDescriptions() {
    ChangesetId lower =
        repository.createDraft(
            ADMIN,
            new Change(
                base, "Lower", "lower", List.of(writeText("d/f", THEIR_TEXT)), toPaths("d")));
    ChangesetId upper = createDraft(lower, deleteFile("d/f"), copyFile("d/f", "g", THEIR_TEXT));
    assertThat(rewrites.rebaseDraft(ADMIN, upper, Revision.main())).isEqualTo(upper);
    Tip tip = repository.landFiles(writeText("d/f", OUR_TEXT));

    ChangesetId top = rewrites.rebaseDraft(ADMIN, upper, Revision.main());

    assertThat(readFiles(top)).isEqualTo(Map.of("g", MERGED_TEXT, "d/keep", "keep\n"));
    assertThat(
            queries.showChangeset(
                new Revision.Id(requireNonNull(repository.readChangeset(top).parent())),
                PageRequest.FIRST))
        .extracting(
            ShowPage::parent, ShowPage::author, ShowPage::message, ShowPage::requireUnchanged)
        .containsExactly(tip.changeset(), "Lower", "lower", toPaths("d"));
  }

  @Test
  void dropsDraftsThatAlreadyLanded() {
    ChangesetId lower = createDraft(base, writeText("d/f", THEIR_TEXT));
    ChangesetId upper = createDraft(lower, writeText("new", ""));
    repository.landFiles(writeText("new", "temporary"));
    repository.landFiles(deleteFile("new"));
    repository.land(ADMIN, new LandRequest.OfDraft("key", lower));
    repository.landFiles(writeText("d/f", "rewritten\n"));

    assertThat(readFiles(rewrites.rebaseDraft(ADMIN, upper, Revision.main())))
        .isEqualTo(Map.of("d/f", "rewritten\n", "d/keep", "keep\n", "new", ""));
    assertFailure(
        ErrorCode.INVALID_REQUEST,
        "changes nothing",
        () -> rewrites.rebaseDraft(ADMIN, lower, Revision.main()));
    assertFailure(
        ErrorCode.INVALID_REQUEST,
        "not a draft",
        () -> rewrites.rebaseDraft(ADMIN, base, Revision.main()));
  }

  @Test
  void revertsARenameAndKeepsLaterEdits() {
    Tip renamed =
        repository.landFiles(
            deleteFile("d/f"), copyFile("d/f", "g", THEIR_TEXT), writeText("new", ""));
    repository.landFiles(writeText("g", MERGED_TEXT));

    ChangesetId draft = rewrites.revertChangeset(ADMIN, renamed.changeset(), Revision.main(), null);

    assertThat(readFiles(draft)).isEqualTo(Map.of("d/f", OUR_TEXT, "d/keep", "keep\n"));
    assertFailure(
        ErrorCode.INVALID_REQUEST,
        "changes nothing",
        () -> rewrites.revertChangeset(ADMIN, renamed.changeset(), new Revision.Id(draft), null));
    assertFailure(
        ErrorCode.FORBIDDEN,
        "write",
        () -> rewrites.revertChangeset(Caller.ofToken("t"), base, Revision.main(), null));
  }

  @Test
  void appliesARevertedStackAgain() {
    ChangesetId lower = createDraft(base, writeText("d/f", THEIR_TEXT));
    ChangesetId upper = createDraft(lower, writeText("d/f", MERGED_TEXT), writeText("new", "1"));
    ChangesetId landed =
        ((LandResult.Landed) repository.land(ADMIN, new LandRequest.OfDraft("key", upper)))
            .changeset();
    repository.landFiles(deleteFile("new"));
    assertFailure(
        ErrorCode.INVALID_REQUEST,
        "changes nothing",
        () -> rewrites.rebaseDraft(ADMIN, upper, Revision.main()));

    for (ChangesetId id : List.of(landed, getParent(landed))) {
      ChangesetId revert = rewrites.revertChangeset(ADMIN, id, Revision.main(), null);
      repository.land(ADMIN, new LandRequest.OfDraft(revert.toString(), revert));
    }
    ChangesetId top = rewrites.rebaseDraft(ADMIN, upper, Revision.main());
    assertThat(readFiles(top)).containsEntry("d/f", MERGED_TEXT).containsEntry("new", "1");
    assertThat(readFiles(getParent(top))).containsEntry("d/f", THEIR_TEXT);

    repository.landFiles(writeText("d/f", "rewritten\n"));
    assertThatThrownBy(() -> rewrites.rebaseDraft(ADMIN, upper, Revision.main()))
        .isInstanceOf(ConflictException.class);
  }

  @Test
  void stopsAtEachConflictingDraftOfAStack() {
    ChangesetId lower = createDraft(base, writeText("d/keep", "lower\n"));
    ChangesetId middle = createDraft(lower, writeText("d/f", TEXT.replace("line 2;", "middle;")));
    ChangesetId upper =
        createDraft(
            middle,
            deleteFile("d/f"),
            copyFile("d/f", "g", THEIR_TEXT.replace("line 2;", "middle;")));
    Tip tip =
        repository.landFiles(
            writeText("d/keep", "main\n"),
            writeBytes("d/f", OUR_TEXT.getBytes(UTF_8), FileMode.EXECUTABLE));
    Revision onto = new Revision.Id(tip.changeset());
    FileEdit keep = writeText("d/keep", "both\n");
    assertThatThrownBy(() -> rewrites.rebaseDraft(ADMIN, upper, onto))
        .isInstanceOfSatisfying(
            ConflictException.class,
            error ->
                assertThat(error)
                    .extracting(ConflictException::getDraft, ConflictException::getPaths)
                    .containsExactly(lower, toPaths("d/keep")));
    assertThatThrownBy(() -> rewrites.rebaseDraft(ADMIN, upper, onto, List.of(keep)))
        .isInstanceOfSatisfying(
            ConflictException.class,
            error ->
                assertThat(error)
                    .extracting(ConflictException::getDraft, ConflictException::getPaths)
                    .containsExactly(middle, toPaths("d/f")));

    ChangesetId top =
        rewrites.rebaseDraft(
            ADMIN,
            upper,
            onto,
            List.of(new Resolution(null, keep), new Resolution(middle, writeText("d/f", OUR_TEXT))),
            AuthorRights.DEFAULT);

    assertThat(readFiles(top)).isEqualTo(Map.of("d/keep", "both\n", "g", MERGED_TEXT));
    assertThat(showFiles(top).getLast())
        .extracting(ShowPage.File::mode, ShowPage.File::copyFrom)
        .containsExactly(FileMode.EXECUTABLE, RepositoryPath.of("d/f"));
    // The resolution discards the only edit of the middle draft.
    assertThat(getParent(getParent(top))).isEqualTo(tip.changeset());
    assertThat(readFiles(getParent(top))).isEqualTo(Map.of("d/keep", "both\n", "d/f", OUR_TEXT));
  }

  @Test
  void resolutionReplacesADirectoryButNotAFileThatMerged() {
    ChangesetId draft = createDraft(base, writeText("e", "file\n"), writeText("d/f", THEIR_TEXT));
    Revision onto =
        new Revision.Id(
            repository.landFiles(writeText("e/x", "1"), writeText("d/f", OUR_TEXT)).changeset());
    FileEdit file = writeText("e", "file\n");

    assertThat(readFiles(rewrites.rebaseDraft(ADMIN, draft, onto, List.of(file))))
        .containsOnlyKeys("d/f", "d/keep", "e");
    assertThat(
            readFiles(
                rewrites.rebaseDraft(
                    ADMIN, draft, onto, List.of(deleteFile("e"), writeText("e2", "file\n")))))
        .containsOnlyKeys("d/f", "d/keep", "e/x", "e2");
    for (FileEdit extra :
        List.of(
            writeText("d/f", THEIR_TEXT),
            deleteFile("d/keep"),
            writeText("d", ""),
            writeText("d/keep/x", ""),
            file)) {
      assertFailure(
          ErrorCode.INVALID_REQUEST,
          "resolutions has path",
          () -> rewrites.rebaseDraft(ADMIN, draft, onto, List.of(file, extra)));
    }
  }

  @Test
  void keepsCheckingFilesThatARebaseLeavesUnchanged() {
    ChangesetId lower =
        repository.createDraft(
            ADMIN,
            new Change(base, AUTHOR, "lower", List.of(writeText("same", "1")), toPaths("guard")));
    ChangesetId upper =
        createDraft(
            lower, writeText("d/keep", "keep\n"), writeText("d/f", OUR_TEXT), writeText("new", ""));
    repository.landFiles(writeText("same", "1"), writeText("d/f", OUR_TEXT));

    ChangesetId top = rewrites.rebaseDraft(ADMIN, upper, Revision.main());

    assertThat(queries.showChangeset(new Revision.Id(top), PageRequest.FIRST).requireUnchanged())
        .isEqualTo(toPaths("d/f", "d/keep", "guard", "same"));
  }

  @Test
  void doesNotFollowARenameIntoAReusedPath() {
    repository.landFiles(deleteFile("d/f"), copyFile("d/f", "g", TEXT));
    repository.landFiles(deleteFile("g"));
    repository.landFiles(writeText("g", "unrelated\n"));

    assertThat(findConflicts(writeBytes("d/f", TEXT.getBytes(UTF_8), FileMode.EXECUTABLE)))
        .containsExactly("d/f modify_delete");
  }

  @Test
  void doesNotTrustARecordThatCrossesIdenticalFiles() {
    ChangesetId twins = repository.landFiles(writeText("d/twin", TEXT)).changeset();
    repository.landFiles(
        deleteFile("d/f"),
        deleteFile("d/twin"),
        copyFile("d/f", "a/twin", TEXT),
        copyFile("d/twin", "b/f", TEXT));

    assertThat(
            readFiles(
                rewrites.rebaseDraft(
                    ADMIN, createDraft(twins, writeText("d/f", THEIR_TEXT)), Revision.main())))
        .containsEntry("b/f", THEIR_TEXT)
        .containsEntry("a/twin", TEXT);
  }

  @ParameterizedTest
  @CsvSource({
    "f merge=binary, '', true",
    "f -merge, '', true",
    "d/** binary, '', true",
    "'\"\\146\" binary', '', true",
    "[attr]lock -merge;* lock, '', true",
    "'', /f binary, true",
    "f binary, f merge, false",
    "f binary;f !merge, '', false",
    "f binary merge=text, '', false",
    "f -binary, '', false",
    "d binary;d/ binary;/f binary;#f binary, '', false",
    "'', [attr]lock -merge;* lock, false",
    "f merge=custom, '', false"
  })
  void readsTheMergeAttribute(String rootLines, String innerLines, boolean isConflict) {
    repository.landFiles(
        writeText(".gitattributes", rootLines.replace(";", "\r\n")),
        writeText("d/.gitattributes", innerLines.replace(';', '\n')),
        writeText("d/f", OUR_TEXT));

    assertThat(findConflicts(writeText("d/f", THEIR_TEXT)))
        .isEqualTo(isConflict ? List.of("d/f binary") : List.of());
  }

  @Test
  void unionKeepsTheLinesOfBothSides() {
    repository.landFiles(
        writeText(".gitattributes", "* merge=union"),
        writeText("d/keep", "keep\nsame\nours"),
        writeText("new", "ours\n"));

    assertThat(
            readFiles(
                rebaseEdits(
                    writeText("d/keep", "keep\nsame\ntheirs"), writeText("new", "theirs\n"))))
        .containsEntry("d/keep", "keep\nsame\nours\ntheirs")
        .containsEntry("new", "ours\ntheirs\n");
  }

  @Test
  void rebaseListsWholeStackOrNothing() {
    ChangesetId parent = repository.landFiles(writeText("x", "base\n")).changeset();
    ChangesetId lower = createDraft(parent, writeText("clean", "1"));
    ChangesetId upper = createDraft(lower, writeText("x", "draft\n"));
    Revision onto = new Revision.Id(repository.landFiles(writeText("x", "main\n")).changeset());
    long eventId = repository.getDrafts().readLastEventId();

    assertThatThrownBy(() -> rewrites.rebaseDraft(ADMIN, upper, onto))
        .isInstanceOf(ConflictException.class);
    assertThat(repository.getDrafts().readLastEventId()).isEqualTo(eventId);

    rewrites.rebaseDraft(ADMIN, upper, onto, List.of(writeText("x", "first\n")));
    ChangesetId rebased =
        rewrites.rebaseDraft(ADMIN, upper, onto, List.of(writeText("x", "second\n")));
    assertThat(repository.getDrafts().listDrafts(DraftQuery.of(DraftState.OPEN)).drafts())
        .extracting(DraftEntry::changeset, DraftEntry::change)
        .containsExactly(
            Tuple.tuple(rebased, upper),
            Tuple.tuple(repository.readChangeset(rebased).parent(), lower));
  }

  private ChangesetId getParent(ChangesetId id) {
    return requireNonNull(repository.readChangeset(id).parent());
  }

  /** Each file has its own lines, so a clean merge must keep what either side added, once. */
  @Property(tries = 300, seed = "41")
  void neverLosesOrDuplicatesALineOfACleanMerge(@ForAll long seed) {
    Random random = new Random(seed);
    Map<String, String> baseFiles = new TreeMap<>();
    IntStream.range(0, 5)
        .forEach(index ->
            baseFiles.put("d" + index % 2 + "/f" + index, createLines("file" + index, 20)));
    Map<String, String> ourFiles = mutateFiles(baseFiles, "ours", random);
    Map<String, String> theirFiles = mutateFiles(baseFiles, "theirs", random);
    ChangesetId common = createDraft(Changeset.GENESIS_ID, toEdits(Map.of(), baseFiles));
    ChangesetId ours = createDraft(common, toEdits(baseFiles, ourFiles));
    ChangesetId theirs = createDraft(common, toEdits(baseFiles, theirFiles));
    try {
      List<String> merged =
          splitLines(readFiles(rewrites.rebaseDraft(ADMIN, theirs, new Revision.Id(ours))));
      Set<String> expected = new HashSet<>(splitLines(ourFiles));
      expected.addAll(splitLines(theirFiles));
      splitLines(baseFiles).stream()
          .filter(line ->
              !splitLines(ourFiles).contains(line) || !splitLines(theirFiles).contains(line))
          .forEach(expected::remove);
      assertThat(merged).containsExactlyInAnyOrderElementsOf(expected);
    } catch (ConflictException e) {
      assertThatThrownBy(
              () -> rewrites.rebaseDraft(ADMIN, ours, new Revision.Id(theirs)),
              "the opposite of %s",
              e)
          .isInstanceOf(ConflictException.class);
    }
  }

  private static Map<String, String> mutateFiles(
      Map<String, String> baseFiles, String side, Random random) {
    Map<String, String> files = new TreeMap<>(Map.of(side, side + "\n"));
    baseFiles.forEach((path, text) -> {
      String newText =
          random.nextInt(3) == 0
              ? text.replace(" " + random.nextInt(20) + ";", " " + side + ";")
              : text;
      switch (random.nextInt(10)) {
        case 0 -> {}
        case 1 -> files.put(path + "-moved" + random.nextInt(2), newText);
        case 2 -> files.put(path + "/inner", newText);
        default -> files.put(path, newText);
      }
    });
    return files;
  }

  private static FileEdit[] toEdits(Map<String, String> oldFiles, Map<String, String> newFiles) {
    return Stream.concat(
            oldFiles.keySet().stream()
                .filter(path -> !newFiles.containsKey(path))
                .map(FileEdit::deleteFile),
            newFiles.entrySet().stream().map(file -> writeText(file.getKey(), file.getValue())))
        .toArray(FileEdit[]::new);
  }

  private static List<String> splitLines(Map<String, String> files) {
    return files.values().stream().flatMap(String::lines).toList();
  }

  private ChangesetId createDraft(ChangesetId parent, FileEdit... files) {
    return repository.createDraft(ADMIN, Change.of(parent, AUTHOR, "draft", List.of(files)));
  }

  private ChangesetId rebaseEdits(FileEdit... files) {
    return rewrites.rebaseDraft(ADMIN, createDraft(base, files), Revision.main());
  }

  private List<String> findConflicts(FileEdit... files) {
    try {
      rebaseEdits(files);
      return List.of();
    } catch (ConflictException e) {
      return e.getConflicts().stream()
          .map(conflict -> conflict.path() + " " + conflict.reason())
          .toList();
    }
  }

  private List<ShowPage.File> showFiles(ChangesetId id) {
    return queries.showChangeset(new Revision.Id(id), PageRequest.FIRST).files();
  }

  private Map<String, String> readFiles(ChangesetId id) {
    return queries
        .listFiles(new Revision.Id(id), RepositoryPath.ROOT, true, PageRequest.FIRST)
        .entries()
        .stream()
        .collect(
            Collectors.toMap(
                entry -> entry.path().toString(),
                entry ->
                    new String(repository.readObject(BlobId.parse(entry.id())).decode(), UTF_8)));
  }

  private static String computeId(String text) {
    return Digest.compute(text.getBytes(UTF_8)).toString();
  }
}
