package dev.piton.remote;

import static dev.piton.api.FileEdit.writeText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.LandRequest;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.RequestContext;
import dev.piton.api.Scope;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PushTest extends RemoteFixture {
  private static final String REVIEW = "HEAD:refs/for/main";
  private static final String LAND = "HEAD:refs/heads/main";

  private final Random random = new Random(1);

  @BeforeEach
  void landFiles() {
    repository.landFiles(writeText("d/a", "1\n"), writeText("d/e/b", "1\n"), writeText("x/c", "1"));
    repository.landFiles(writeText("d/a", "2\n"));
  }

  @Test
  void pushDoesNotWaitForTheIdsOfOtherDrafts() throws Exception {
    cloneRepository("", "repo.git");
    createDraft(repository.readMain().changeset(), writeText("other", "underived"));
    writeFile("pushed", "1");
    commitFiles("One");

    runGit("-C a push origin " + REVIEW);

    GitId blob = GitId.compute(GitType.BLOB, "underived".getBytes(UTF_8));
    assertThat(repository.getGitIndex().findObjects(List.of(blob), GitIndex.Absence.UNCERTAIN))
        .containsExactly(new GitObject.Missing(blob));
  }

  @Test
  void chargeOfPushInWideDirectoryDoesNotGrowWithItsTrees() throws Exception {
    repository.landFiles(
        IntStream.range(0, 1000).mapToObj(index -> writeText("wide/" + index, "")).toList());
    cloneRepository("", "repo.git");
    for (int index = 0; index < 20; index++) {
      commitFile("wide/" + index, "edit", "Edit " + index);
    }
    LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);
    requestContext =
        new RequestContext() {
          private final AtomicLong heldBytes = new AtomicLong();

          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void addParsedBytes(long sizeBytes) {
            peakBytes.accumulate(heldBytes.addAndGet(sizeBytes));
          }
        };

    assertThat(parseDrafts(push(REVIEW))).hasSize(20);

    assertThat(peakBytes.get()).as("a parsed tree takes 220 KB").isBetween(220_000L, 2_500_000L);
  }

  @Test
  void eachCommitBecomesOneDraftWithItsTree() throws Exception {
    cloneRepository("", "repo.git");
    writeFile("large", createText(1_500_000));
    writeFile("medium", createText(200_000));
    writeFile(".piton/caf", "");
    Files.createSymbolicLink(directory.resolve("a/link"), Path.of("d/a"));
    commitFiles("One\n\nBody\n");
    runGit("-C a mv d moved");
    runGit("-C a rm -qr x");
    writeFile("x", "a directory became a file");
    writeFile("large", Files.readString(directory.resolve("a/large")) + "a delta");
    commitFiles("Two\n");
    runGit("-C a rm -q medium");
    runGit("-C a update-index --chmod=+x x");
    runGit("-C a update-index --add --cacheinfo 160000," + "1".repeat(40) + ",medium/module");
    runGit("-C a commit -qm Three");

    List<ChangesetId> drafts = parseDrafts(push(REVIEW));

    assertThat(drafts).hasSize(3);
    ChangesetId parent = repository.resolveSequence(2);
    for (int index = 0; index < 3; index++) {
      assertThat(repository.readChangeset(drafts.get(index)).parent()).isEqualTo(parent);
      parent = drafts.get(index);
      assertThat(readTreeId(parent))
          .isEqualTo(runGit("-C a rev-parse HEAD~" + (2 - index) + "^{tree}"));
    }
    Changeset first = repository.readChangeset(drafts.getFirst());
    assertThat(first.description().author()).isEqualTo("A <a@example.com>");
    assertThat(Blobs.readText(repository, first.description().message()))
        .isEqualTo("One\n\nBody\n");
    assertThat(repository.readChangeset(drafts.get(1)).files().iterateFiles(repository::readObject))
        .toIterable()
        .anyMatch(file ->
            file.path().toString().equals("moved/a")
                && file.copySource() != null
                && file.copySource().path().toString().equals("d/a"));
    assertThat(parseDrafts(push(REVIEW))).isEqualTo(drafts);
    assertThat(listDrafts(DraftState.OPEN)).containsExactlyInAnyOrderElementsOf(drafts);

    push(LAND);

    assertThat(listDrafts(DraftState.LANDED)).containsExactlyInAnyOrderElementsOf(drafts);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "repo.git",
        "repo.git --depth 1",
        "repo.git --filter=blob:none",
        "paths/d.git --depth 1 --filter=blob:none",
        "view/d.git",
        "view/d.git --depth 1"
      })
  void landsOnceAfterMainHasMoved(String clone) throws Exception {
    String[] words = (clone + " -q").split(" ", 2);
    cloneRepository(words[1] + " ", words[0]);
    for (int commitCount = 1; commitCount <= 2; commitCount++) {
      for (int index = 0; index < commitCount; index++) {
        commitFile("d/a", createText(8), "Edit\n");
      }
      String expected = Files.readString(directory.resolve("a/d/a"));
      long sequence = repository.landFiles(writeText("d/e/b", expected)).sequence() + commitCount;
      if (commitCount == 2) {
        // A node that has served nothing gets the base in the pack.
        remote = new GitRemote(repository);
      }

      assertThat(push(LAND)).contains("Landed", "at sequence " + sequence);
      assertThat(push(LAND)).contains("Already landed", "at sequence " + sequence);
      runGit("-C a pull -q --rebase");

      assertThat(repository.readMain().sequence()).isEqualTo(sequence);
      assertThat(runGit("-C a rev-parse HEAD")).isEqualTo(runGit("-C a rev-parse origin/main"));
      assertThat(runGit("-C a show HEAD:d/a HEAD:d/e/b")).isEqualTo(expected + expected);
    }
    assertThat(repository.findValue(repository.readMain().root(), RepositoryPath.of("x/c")))
        .isNotNull();
    assertThat(listDrafts(DraftState.OPEN)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void conflictNamesItsPathsAndLeavesNoOpenDraft(int commitCount) throws Exception {
    cloneRepository("", "repo.git");
    for (int index = 0; index < commitCount; index++) {
      commitFile("d/a", "mine " + index, "Edit\n");
    }
    repository.landFiles(writeText("d/a", "theirs"));

    assertRefused("-f " + LAND, "conflict; run git pull --rebase");
    assertRefused(LAND, "\"d/a\"");
    assertThat(parseDrafts(push(REVIEW))).hasSize(commitCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void similarFileIsARenameUnlessTheComparisonLacksMemory(boolean hasMemory) throws Exception {
    String text = IntStream.range(0, 50).mapToObj(_ -> createText(20) + "\n").collect(joining());
    repository.landFiles(writeText("d/similar", text));
    cloneRepository("", "repo.git");
    runGit("-C a mv d moved");
    commitFile("moved/similar", text + "edit\n", "Move\n");
    requestContext =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public Reservation reserveComparisonMemory(long contentBytes) {
            if (!hasMemory) {
              throw PitonException.overloaded("the comparison memory is in use");
            }
            return () -> {};
          }
        };

    Changeset draft = repository.readChangeset(parseDrafts(push(REVIEW)).getFirst());

    assertThat(draft.files().iterateFiles(repository::readObject))
        .toIterable()
        .filteredOn(file -> file.copySource() != null)
        .hasSize(hasMemory ? 3 : 2);
  }

  @Test
  void faultAtAnyStepListsAllDraftsOfAStackOrNone() throws Exception {
    cloneRepository("", "repo.git");
    commitFile("one", "1", "One\n");
    commitFile("two", "1", "Two\n\nChange-Id: I2\n");
    commitFile("three", "1", "Three\n");
    int listedCount = 0;
    for (int faultStep = 1; listedCount == 0; faultStep++) {
      AtomicInteger remainingSteps = new AtomicInteger(faultStep);
      requestContext =
          new RequestContext() {
            @Override
            public Deadline getDeadline() {
              return Deadline.after(TIMEOUT);
            }

            @Override
            public void restartDeadline() {
              if (remainingSteps.decrementAndGet() == 0) {
                throw PitonException.unavailable("an injected fault");
              }
            }
          };
      try {
        push(REVIEW);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("an injected fault");
      }
      listedCount =
          repository
              .getDrafts()
              .listDrafts(new DraftQuery(DraftState.OPEN, null, null, List.of(), 10, null))
              .drafts()
              .size();
    }
    assertThat(listedCount).isEqualTo(3);
  }

  @Test
  void changeIdReplacesTheDraftsOfAStack() throws Exception {
    cloneRepository("", "repo.git");
    commitFile("d/a", "secret", "One\n\nChange-Id: I1\n");
    commitFile("top", "1", "Two\n\nChange-Id: I2\nSigned-off-by: A\n");
    List<ChangesetId> first = parseDrafts(push(REVIEW));
    assertThat(parseDrafts(push(REVIEW))).isEqualTo(first);
    String oldTip = runGit("-C a rev-parse HEAD");
    runGit("-C a reset -q --hard HEAD~2");
    commitFile("d/a", "public", "One\n\nChange-Id: I1\n");
    runGit("-C a cherry-pick " + oldTip);

    List<ChangesetId> second = parseDrafts(push(REVIEW));

    assertThat(parseDrafts(push(REVIEW))).isEqualTo(second);
    assertThat(listDrafts(DraftState.OPEN)).containsExactlyInAnyOrderElementsOf(second);
    assertThat(listDrafts(DraftState.SUPERSEDED)).containsExactlyInAnyOrderElementsOf(first);
    assertThat(repository.getDrafts().readStatuses(second))
        .extracting(status -> status.change())
        .isEqualTo(first);
    assertRefused(oldTip + ":refs/for/main", "replaced by " + second.getFirst());
    assertRefused(oldTip + ":refs/heads/main", "replaced by " + second.getFirst());

    push(LAND);
    runGit("-C a pull -q --rebase");
    commitFile("new", "1", "New\n");
    commitFile("top", "2", "Again\n\nChange-Id: I2\n");
    assertRefused(REVIEW, "has landed or was withdrawn");
  }

  @Test
  void repeatedPushDoesNotRestoreAnAbandonedDraft() throws Exception {
    cloneRepository("", "repo.git");
    commitFile("d/a", "3", "Edit\n");
    ChangesetId draft = parseDrafts(push(REVIEW)).getFirst();
    repository.getDrafts().updateDrafts(caller, new DraftUpdate.Abandon(draft));

    assertRefused(REVIEW, "was abandoned");
    assertRefused(LAND, "was abandoned");
  }

  @Test
  void commitOnAFetchedDraftJoinsItsStack() throws Exception {
    ChangesetId draft = createDraft(repository.resolveSequence(2), writeText("new", "1"));
    cloneRepository("", "repo.git");
    runGit("-C a pull -q --ff-only origin refs/drafts/" + draft);
    assertThat(parseDrafts(push(REVIEW))).containsExactly(draft);
    commitFile("new", "2", "Edit\n");

    ChangesetId top = parseDrafts(push(REVIEW)).getFirst();

    assertThat(repository.readChangeset(top).parent()).isEqualTo(draft);
    assertThat(push(LAND)).contains("at sequence 4");
  }

  @Test
  void scopeAppliesToEveryCommitBeforeAnyDraft() throws Exception {
    cloneRepository("", "repo.git");
    commitFile("d/a", "3", "Permitted\n");
    commitFile("x/c", "3", "Forbidden\n");
    List<RepositoryPath> paths = List.of(RepositoryPath.of("d"));

    caller = new Caller("reader", Scope.READ, "token");
    assertRefused(REVIEW, "may not write");
    caller = new Caller("lander", new Scope(paths, false), "token");
    assertRefused(LAND, "may not land path=\"x/c\"");
    caller = new Caller("proposer", new Scope(List.of(), paths, false), "token");
    assertRefused(REVIEW, "may not write path=\"x/c\"");
    assertRefused("HEAD~:refs/heads/main", "may not land");
    assertThat(parseDrafts(push("HEAD~:refs/for/main"))).hasSize(1);
  }

  @Test
  void refusesWhatIsNoLinearChangeOfMain() throws Exception {
    cloneRepository("", "repo.git");
    assertRefused(REVIEW, "already on main");
    assertRefused("-f HEAD~:refs/heads/main", "never moves back");
    assertThat(push(LAND)).contains("Nothing to land");
    commitFile("one", "1", "One\n");
    assertRefused("HEAD:refs/heads/topic", "only at a commit that has landed");
    assertRefused("HEAD:refs/tags/v1", "only at a commit that has landed");
    assertRefused("HEAD:refs/notes/topic", "other refs are tags");
    runGit("-C a tag v0 origin/main");
    push("v0");
    assertRefused(":v0", "a ref cannot be deleted");
    assertRefused("HEAD^{tree}:refs/for/main", "not a commit of main");
    String merge = runGit("-C a commit-tree -m Merge -p HEAD -p HEAD~2 HEAD~^{tree}");
    assertRefused(merge + ":refs/for/main", "is a merge");
    String root = runGit("-C a commit-tree -m Root HEAD^{tree}");
    assertRefused(root + ":refs/heads/main", "not a commit of main");
    runGit("-C a commit -q --allow-empty -m Empty");
    assertRefused(REVIEW, "changes no file");
  }

  @Test
  void refusesATreeThatTheMappingDoesNotReproduce() throws Exception {
    cloneRepository("", "repo.git");
    commitFile("one", "1", "A valid commit below\n");
    String blob = runGit("-C a rev-parse HEAD:one");
    String file = "100644 f\0" + toBinary(blob);
    String empty = runGit("-C a hash-object -w -t tree --stdin");

    assertTreeRefused("40000 e\0" + toBinary(empty), "empty directory");
    assertTreeRefused("100664 f\0" + toBinary(blob), "legacy mode");
    assertTreeRefused("100644 g\0" + toBinary(blob) + file, "unsorted");
    assertTreeRefused(file + file, "two entries");
    assertTreeRefused("100644 .git\0" + toBinary(blob), ".git");
    assertTreeRefused("100644 .GIT\0" + toBinary(blob), ".GIT");
    assertTreeRefused("100644 ..\0" + toBinary(blob), "..");
    assertTreeRefused("100644 a/b\0" + toBinary(blob), "a/b");
    assertTreeRefused("100644 %git%f\0" + toBinary(blob), "reserves");
    assertTreeRefused("120000 .gitmodules\0" + toBinary(blob), ".gitmodules");
    assertTreeRefused("160000 m\0" + "\0".repeat(20), "zero id");
  }

  @Test
  void viewCannotChangeAPathThatItHides() throws Exception {
    cloneRepository("", "view/d.git");
    commitFile("x/c", "overwritten", "Edit\n");

    assertRefused(LAND, "outside the view");
    runGit("-C a remote set-url origin " + getUrl());
    assertRefused(LAND, "not a commit of main");
  }

  @ParameterizedTest
  @ValueSource(strings = {"served", "sampled", "negotiated"})
  void pushFromACloneThatIsBehindIsSmall(String source) throws Exception {
    repository.landFiles(writeText("large", createText(100_000)));
    IntStream.range(0, 100).forEach(this::landCounter);
    cloneRepository(source.equals("sampled") ? "" : "--depth 1 ", "repo.git");
    IntStream.range(100, 170).forEach(this::landCounter);
    commitFile("d/a", "3", "Edit\n");
    if (!source.equals("served")) {
      remote = new GitRemote(repository);
    }

    runGit("-C a -c push.negotiate=%s push origin %s".formatted(source.equals("negotiated"), LAND));

    // The nearest sample below the base, sequence 103, is 64: the pack repeats 39 small commits.
    assertThat(receivedBytes.get()).isLessThan(source.equals("sampled") ? 20_000 : 1000);
    assertThat(repository.readMain().sequence()).isEqualTo(174);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedLandListsNoDraftAtAnyTime(boolean hasReviewedCommit) throws Exception {
    cloneRepository("", "repo.git");
    commitFile("one", "1", "One\n");
    if (hasReviewedCommit) {
      push(REVIEW);
    }
    commitFile("d/a", "mine", "Two\n");
    repository.landFiles(writeText("d/a", "theirs"));
    long eventId = repository.getDrafts().readLastEventId();
    assertRefused(LAND, "conflict");
    assertThat(repository.getDrafts().readLastEventId()).isEqualTo(eventId);
  }

  @ParameterizedTest
  @CsvSource({"view/d.git,-q", "view/d.git,--signoff", "repo.git,-q", "repo.git,--signoff"})
  void replayOfAParentlessCommitIsRefused(String name, String option) throws Exception {
    Change change =
        Change.of(
            repository.readMain().changeset(),
            "Example Inc. <e@example.com>",
            "Title",
            List.of(writeText("d/a", "3")));
    repository.land(InMemoryRepository.ADMIN, new LandRequest.OfChange("key", change));
    cloneRepository("--depth 1 ", name);
    commitFile("d/new", "1", "Mine\n");
    repository.landFiles(FileEdit.deleteFile("d/e/b"));
    runGit("-C a fetch -q --depth 1");
    runGit("-C a rebase " + option + " origin/main");
    assertRefused(LAND, "may restore deleted files");
    assertRefused(REVIEW, "may restore deleted files");
    runGit("-C a rebase -q --onto HEAD~2 HEAD~1");
    push(LAND);
    assertThat(repository.findValue(repository.readMain().root(), RepositoryPath.of("d/e/b")))
        .isNull();
  }

  @Test
  void viewTakesThePatchOfAChangesetThatItLacks() throws Exception {
    cloneRepository("", "view/d.git");
    ChangesetId draft = createDraft(repository.readMain().changeset(), writeText("d/fix", "1"));
    commitFile("d/fix", "1", "Fix\n\nPiton-Changeset: " + draft + "\n");
    assertThat(push(LAND)).contains("Landed");
  }

  @Test
  void viewOfABranchDoesNotPushToMain() throws Exception {
    RefService.CREATE.call(
        repository,
        InMemoryRepository.ADMIN,
        new RefService.Creation(RefName.ofBranch("release"), repository.readMain().changeset()));
    cloneRepository("", "view/d@branch:release.git");
    commitFile("d/a", "3", "Backport\n");
    // The in-memory repository refuses every land on a branch, and names it.
    assertRefused(LAND, "branch=\"release\"");
  }

  @Test
  void commitOfAnAbandonedDraftProposesNothing() throws Exception {
    ChangesetId draft = createDraft(repository.readMain().changeset(), writeText("f", "1"));
    cloneRepository("", "repo.git");
    runGit("-C a pull -q origin refs/drafts/" + draft);
    assertRefused("HEAD:refs/for/release", "which is for main");
    repository.getDrafts().updateDrafts(InMemoryRepository.ADMIN, new DraftUpdate.Abandon(draft));
    assertRefused(REVIEW, "was abandoned");
    commitFile("g", "1", "Upper\n");
    assertRefused(REVIEW, "was abandoned");
  }

  @ParameterizedTest
  @CsvSource({"false,1", "false,2", "true,1"})
  void commitThatLandedWithoutADraftGetsNone(boolean hasReviewedCommit, int commitCount)
      throws Exception {
    cloneRepository("", "repo.git");
    if (hasReviewedCommit) {
      commitFile("f0", "reviewed", "Reviewed\n");
      push(REVIEW);
    }
    for (int index = 0; index < commitCount; index++) {
      commitFile("f" + index, "1", "Landed\n");
    }
    push(LAND);
    repository.landFiles(FileEdit.deleteFile("f0"));
    runGit("-C a reset -q --hard HEAD~" + (commitCount - 1));
    commitFile("notes", "1", "Notes\n");
    assertRefused(REVIEW, "has already landed");
  }

  private void landCounter(int value) {
    repository.landFiles(List.<FileEdit>of(writeText("counter", Integer.toString(value))));
  }

  private void assertTreeRefused(String content, String reason) throws Exception {
    String tree = runGit("-C a hash-object -w -t tree --literally --stdin", content);
    assertRefused(runGit("-C a commit-tree -m Tree -p HEAD " + tree) + ":refs/for/main", reason);
  }

  private void assertRefused(String arguments, String reason) {
    long sequence = repository.readMain().sequence();
    List<ChangesetId> drafts = listDrafts(DraftState.OPEN);
    assertThatThrownBy(() -> push(arguments)).hasMessageContaining(reason);
    assertThat(repository.readMain().sequence()).isEqualTo(sequence);
    assertThat(listDrafts(DraftState.OPEN)).isEqualTo(drafts);
  }

  private void cloneRepository(String options, String name) throws Exception {
    runGit("clone -q " + options + getUrl(name) + " a");
  }

  private void writeFile(String path, String content) throws Exception {
    Files.createDirectories(directory.resolve("a/" + path).getParent());
    Files.writeString(directory.resolve("a/" + path), content);
  }

  private void commitFile(String path, String content, String message) throws Exception {
    writeFile(path, content);
    commitFiles(message);
  }

  private void commitFiles(String message) throws Exception {
    runGit("-C a add -A");
    runGit("-C a commit -q -F -", message);
  }

  private String push(String arguments) throws Exception {
    return runGit("-C a push origin " + arguments);
  }

  private List<ChangesetId> listDrafts(DraftState state) {
    return repository.getDrafts().listDrafts(DraftQuery.of(state)).drafts().stream()
        .map(DraftEntry::changeset)
        .toList();
  }

  private String readTreeId(ChangesetId changeset) {
    GitObject.Commit commit = (GitObject.Commit) repository.getGitIndex().readCommit(changeset);
    return GitCommitHeader.parse(commit.content()).tree().toString();
  }

  private String createText(int randomByteCount) {
    byte[] bytes = new byte[randomByteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static String toBinary(String id) {
    return new String(HexFormat.of().parseHex(id), ISO_8859_1);
  }

  private static List<ChangesetId> parseDrafts(String output) {
    return Pattern.compile("remote: Draft ([0-9a-f]{64})")
        .matcher(output)
        .results()
        .map(match -> ChangesetId.parse(match.group(1)))
        .toList();
  }
}
