package dev.piton.store;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landOnTip;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.api.query.AuthorRights;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileListWriter;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random rebases, moves, amendments, squashes, reverts, imports, abandons and racing lands.
 * The model knows only what the authors decided, and checks every file that reaches a target.
 */
class DraftTargetModelTest extends ClusterTestBase {
  private static final String MAIN = "main";
  private static final List<String> TARGETS = List.of(MAIN, MAIN, "release-1", "release-2");
  private static final Scope SCOPE = new Scope(List.of(RepositoryPath.ROOT), false);
  private static final Caller AUTHOR = new Caller("author", SCOPE, "");
  private static final Caller QUEUE = new Caller("queue", SCOPE, "");

  private final List<ChangesetId> drafts = new ArrayList<>();
  private final List<ChangesetId> landedIds = new ArrayList<>();

  /** By change: where its author last asked for it. */
  private final Map<ChangesetId, String> targets = new HashMap<>();

  private final Set<ChangesetId> withdrawnDrafts = new HashSet<>();
  private final Set<RepositoryPath> landedPaths = new HashSet<>();

  /** The files that an amendment or a squash removed before they had landed. */
  private final Set<RepositoryPath> removedPaths = new HashSet<>();

  private final Map<String, Integer> successCounts = new TreeMap<>();
  private Random random;
  private int step;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void targetsGetOnlyWhatWasMeantForThem(long seed) {
    random = new Random(Long.getLong("piton.seed", 0) + seed);
    ChangesetId fork = landOnTip(store, writeText("first", "1"));
    for (String name : TARGETS.subList(2, TARGETS.size())) {
      RefService.CREATE.call(store, ADMIN, new RefService.Creation(RefName.ofBranch(name), fork));
    }
    List<Map.Entry<String, Runnable>> actions =
        List.of(
            Map.entry("create", this::createStack),
            Map.entry("amend", this::amendDraft),
            Map.entry("rebase", this::rebaseDraft),
            Map.entry("rebase", this::rebaseDraft),
            Map.entry("move", this::moveDraft),
            Map.entry("land", this::raceLands),
            Map.entry("land", this::raceLands),
            Map.entry("revert", this::revertChangeset),
            Map.entry("abandon", this::abandonDraft),
            Map.entry("import", this::importCommit));
    createStack();
    for (step = 1; step <= 600; step++) {
      Map.Entry<String, Runnable> action = pickItem(actions);
      try {
        action.getValue().run();
        successCounts.merge(action.getKey(), 1, Integer::sum);
      } catch (PitonException e) {
        checkRefusal(e);
      }
      List<DraftEntry> open =
          store
              .getDrafts()
              .listDrafts(new DraftQuery(DraftState.OPEN, null, null, List.of(), 1000, null))
              .drafts();
      assertThat(open).as("step=%s", step).extracting(DraftEntry::change).doesNotHaveDuplicates();
      for (DraftEntry entry : open.subList(0, Math.min(8, open.size()))) {
        assertThat(readTarget(entry.changeset()))
            .as("step=%s", step)
            .isEqualTo(targets.get(entry.change()));
      }
    }
    assertThat(successCounts)
        .hasSize(8)
        .allSatisfy((_, count) -> assertThat(count).isGreaterThan(3));
    assertThat(removedPaths).hasSizeGreaterThan(5);
    assertThat(landedIds).hasSizeGreaterThan(20);
  }

  /** The lower draft adds a secret. One draft above it deletes that, and another does not. */
  private void createStack() {
    String target = pickItem(TARGETS);
    String secret = "secret-" + step;
    ChangesetId lower =
        createDraft(
            target,
            readTip(target),
            writeText(secret, secret),
            writeText("lower-" + step, "l" + step));
    createDraft(target, lower, deleteFile(secret), writeText("upper-" + step, "u" + step));
    createDraft(target, lower, writeText("sibling-" + step, "s" + step));
  }

  private ChangesetId createDraft(String target, ChangesetId parent, FileEdit... files) {
    ChangesetId draft =
        store.createDraft(
            AUTHOR, createChange(parent, files).withBranch(RefName.parseBranch(target)));
    drafts.add(draft);
    targets.put(draft, target);
    return draft;
  }

  private void amendDraft() {
    DraftStatus status = readStatus(pickDraft());
    ChangesetId open = status.openDraft();
    List<FileChange> files = open == null ? List.of() : Lands.readFiles(store, open);
    List<RepositoryPath> secrets =
        files.stream().filter(DraftTargetModelTest::addsSecret).map(FileChange::path).toList();
    if (open == null || secrets.isEmpty()) {
      throw PitonException.invalidRequest("there is nothing to amend");
    }
    Change change =
        createChange(
                requireNonNull(store.readChangeset(open).parent()),
                writeText("amended-" + step, "a" + step))
            .withLineage(Lineage.ofRewrite(store, Lineage.Kind.AMENDMENT, open));
    ChangesetId amended = store.getDrafts().stageDraft(AUTHOR, change);
    store.getDrafts().updateDrafts(AUTHOR, DraftUpdate.Publish.ofReplacement(status, amended));
    drafts.add(amended);
    secrets.stream().filter(path -> !landedPaths.contains(path)).forEach(removedPaths::add);
  }

  /** A queue rebases any draft onto any target, and must never move it. */
  private void rebaseDraft() {
    ChangesetId draft = pickDraft();
    String target = random.nextInt(4) == 0 ? pickItem(TARGETS) : readTarget(draft);
    drafts.add(
        new DraftRewriter(store)
            .rebaseDraft(
                QUEUE, draft, Revision.parse("branch:" + target), List.of(), AuthorRights.NONE));
  }

  private void moveDraft() {
    ChangesetId moved =
        new DraftRewriter(store)
            .rebaseDraft(AUTHOR, pickDraft(), Revision.parse("branch:" + pickItem(TARGETS)));
    drafts.add(moved);
    listStack(moved).forEach(id -> targets.put(readStatus(id).change(), readTarget(moved)));
  }

  private void abandonDraft() {
    ChangesetId draft = readStatus(pickDraft()).change();
    store.getDrafts().updateDrafts(AUTHOR, new DraftUpdate.Abandon(draft));
    DraftStatus status = readStatus(draft);
    if (status.landings().isEmpty()) {
      drafts.stream()
          .filter(id -> readStatus(id).change().equals(draft))
          .forEach(withdrawnDrafts::add);
    }
  }

  private void importCommit() {
    String target = TARGETS.getLast();
    ImportedCommit commit =
        new ImportedCommit(
            Changeset.GENESIS.description(), FileListWriter.writeFiles(List.of(), _ -> {}));
    RefService.IMPORT.call(
        store, ADMIN, new RefService.Import(readTip(target), List.of(commit), target));
  }

  private void revertChangeset() {
    ChangesetId id =
        landedIds.isEmpty() || random.nextBoolean() ? pickDraft() : pickRecentItem(landedIds);
    String target = readTarget(id);
    ChangesetId revert =
        new DraftRewriter(store)
            .revertChangeset(AUTHOR, id, Revision.parse("branch:" + target), null);
    targets.put(revert, target);
    runLands(List.of(createLand(revert, false)));
  }

  private void raceLands() {
    runLands(
        Stream.generate(() -> createLand(pickDraft(), random.nextBoolean()))
            .limit(random.nextInt(1, 4))
            .toList());
  }

  private LandRequest createLand(ChangesetId draft, boolean isSquash) {
    String target = random.nextInt(5) == 0 ? MAIN : readTarget(draft);
    return new LandRequest.OfDraft(
            "key " + random.nextLong(), draft, List.of(), List.of(), isSquash ? "Squash" : null)
        .withBranch(RefName.parseBranch(target));
  }

  private void runLands(List<LandRequest> requests) {
    Map<String, ChangesetId> oldTips =
        TARGETS.stream().distinct().collect(Collectors.toMap(name -> name, this::readTip));
    List<CompletableFuture<LandResult>> results =
        requests.stream().map(request -> Lands.startLand(store, request)).toList();
    for (int index = 0; index < requests.size(); index++) {
      try {
        if (results.get(index).join() instanceof LandResult.Landed landed) {
          recordLand(requests.get(index), landed.changeset());
        }
      } catch (CompletionException e) {
        checkRefusal((PitonException) requireNonNull(e.getCause()));
      }
    }
    oldTips.forEach((target, oldTip) -> {
      for (ChangesetId id = readTip(target);
          !id.equals(oldTip);
          id = requireNonNull(store.readChangeset(id).parent())) {
        List<RepositoryPath> paths =
            Lands.readFiles(store, id).stream()
                .filter(DraftTargetModelTest::addsSecret)
                .map(FileChange::path)
                .toList();
        assertThat(paths).as("step=%s target=%s", step, target).noneMatch(removedPaths::contains);
        landedPaths.addAll(paths);
      }
    });
  }

  private void recordLand(LandRequest request, ChangesetId landed) {
    LandRequest.OfDraft land = (LandRequest.OfDraft) request.withoutBranch();
    landedIds.add(landed);
    for (ChangesetId draft : listStack(land.draft())) {
      assertThat(withdrawnDrafts).as("step=%s", step).doesNotContain(draft);
      assertThat(requireNonNullElse(request.findBranch(), MAIN))
          .as("step=%s", step)
          .isEqualTo(targets.get(readStatus(draft).change()));
      if (land.squashMessage() != null) {
        Lands.readFiles(store, draft).stream()
            .filter(DraftTargetModelTest::addsSecret)
            .map(FileChange::path)
            .filter(path ->
                !landedPaths.contains(path)
                    && store.findValue(store.readChangeset(landed).root(), path) == null)
            .forEach(removedPaths::add);
      }
    }
  }

  private static boolean addsSecret(FileChange file) {
    return !file.isDeletion() && file.path().toString().startsWith("secret-");
  }

  private static void checkRefusal(PitonException error) {
    assertThat(error.getCode())
        .as(error.getMessage())
        .isIn(ErrorCode.INVALID_REQUEST, ErrorCode.CONFLICT, ErrorCode.FORBIDDEN);
  }

  private List<ChangesetId> listStack(ChangesetId top) {
    return DraftStack.readStack(store, top).drafts().stream().map(header -> header.id()).toList();
  }

  private DraftStatus readStatus(ChangesetId draft) {
    return store.getDrafts().readStatuses(List.of(draft)).getFirst();
  }

  private String readTarget(ChangesetId id) {
    return requireNonNullElse(store.readChangeset(id).findBranch(), MAIN);
  }

  private ChangesetId readTip(String target) {
    return Revision.ofTip(RefName.parseBranch(target)).resolveId(store);
  }

  private ChangesetId pickDraft() {
    return pickRecentItem(drafts);
  }

  private <T> T pickRecentItem(List<T> items) {
    return pickItem(items.subList(Math.max(0, items.size() - 7), items.size()));
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
