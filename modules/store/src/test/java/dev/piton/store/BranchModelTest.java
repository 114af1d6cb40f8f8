package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createConflict;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.landOnTip;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Revision;
import dev.piton.api.query.PageRequest;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.query.RepositoryQueries;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random writes to main and to branches, across failovers, against a model of each history.
 */
class BranchModelTest extends ClusterTestBase {
  private static final String MAIN = "main";
  private static final List<String> PATHS =
      List.of("a", "b", "d", "d/a", "d/b", "d/e/a", "e/a", "f", "g", "h");

  /** A landed changeset of the model. */
  private record Step(ChangesetId id, Set<String> touchedPaths, Map<String, String> files) {}

  private record Edit(String path, @Nullable String content) {
    FileEdit toFileEdit() {
      return content == null
          ? new FileEdit.Delete(RepositoryPath.of(path))
          : writeText(path, content);
    }
  }

  private record Receipt(LandRequest request, LandResult.Landed landed) {}

  private final Map<String, List<Step>> histories = new TreeMap<>();
  private final Map<String, ChangesetId> tags = new TreeMap<>();
  private final List<Receipt> receipts = new ArrayList<>();
  private Random random;
  private int contentCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesModel(long seed) throws IOException {
    random = new Random(seed);
    histories.put(
        MAIN,
        new ArrayList<>(
            List.of(
                new Step(landOnTip(store, writeText("z", "0")), Set.of("z"), Map.of("z", "0")))));
    for (int step = 0; step < 250; step++) {
      store = cluster.getStore(random.nextInt(3));
      int choice = random.nextInt(100);
      if (choice < 4) {
        createBranch();
      } else if (choice < 10) {
        createTag();
      } else if (choice < 12) {
        cluster.changeLeader(random.nextInt(3), 0);
      } else if (choice < 18 && !receipts.isEmpty()) {
        Receipt receipt = pickItem(receipts);
        assertThat(store.land(ADMIN, receipt.request)).isEqualTo(receipt.landed.toReplay());
      } else {
        landStack();
      }
    }
    assertThat(histories.size()).isGreaterThan(3);
    histories.forEach(this::checkHistory);
    tags.forEach((name, id) -> assertThat(new Revision.Tag(name).resolveId(store)).isEqualTo(id));
    assertThat(RefService.listRefs(store, "")).hasSize(histories.size() - 1 + tags.size());
    Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
    store.saveCheckpoint(StorageVerifier.getCheckpointDirectory(checkpoint));
    assertThat(RecordingListener.listProblems(checkpoint)).isEmpty();
  }

  private void createBranch() {
    List<Step> source = pickItem(List.copyOf(histories.values()));
    List<Step> history = new ArrayList<>(source.subList(0, pickRecentIndex(source) + 1));
    String name = "release/" + histories.size();
    RefService.CREATE.call(
        store, ADMIN, new RefService.Creation(RefName.ofBranch(name), history.getLast().id));
    histories.put(name, history);
  }

  private void createTag() {
    ChangesetId id = pickItem(pickItem(List.copyOf(histories.values()))).id;
    String name = "v" + random.nextInt(10);
    RefService.Creation creation = new RefService.Creation(RefName.ofTag(name), id);
    if (tags.computeIfAbsent(name, _ -> id).equals(id)) {
      assertThat(RefService.CREATE.call(store, ADMIN, creation).changeset()).isEqualTo(id);
    } else {
      assertFailsWith(ErrorCode.CONFLICT, () -> RefService.CREATE.call(store, ADMIN, creation));
    }
  }

  /** Lands one edit directly, or up to three as drafts, mostly where their base is. */
  private void landStack() {
    String name = pickItem(List.copyOf(histories.keySet()));
    List<Step> history = requireNonNull(histories.get(name));
    List<Step> source =
        random.nextInt(8) == 0 ? pickItem(List.copyOf(histories.values())) : history;
    Step base = source.get(pickRecentIndex(source));
    boolean isDirect = random.nextBoolean();
    List<Edit> edits = new ArrayList<>();
    Map<String, String> files = base.files;
    ChangesetId top = base.id;
    for (int count = isDirect ? 1 : 1 + random.nextInt(3); count > 0; count--) {
      edits.add(pickEdit(files));
      files = applyEdit(files, edits.getLast());
      top =
          isDirect
              ? top
              : store.createDraft(ADMIN, createChange(top, edits.getLast().toFileEdit()));
    }
    LandRequest request =
        (isDirect
                ? createRequest(top, edits.getFirst().toFileEdit())
                : new LandRequest.OfDraft("key " + top, top))
            .withBranch(RefName.parseBranch(name));
    if (!history.contains(base)) {
      assertFailsWith(ErrorCode.INVALID_REQUEST, () -> store.land(ADMIN, request));
      return;
    }
    String[] conflicts =
        edits.stream()
            .map(Edit::path)
            .distinct()
            .filter(path ->
                history.stream()
                    .skip(history.indexOf(base) + 1L)
                    .flatMap(step -> step.touchedPaths.stream())
                    .anyMatch(touched -> hasOverlap(path, touched)))
            .sorted(Comparator.comparing(RepositoryPath::of))
            .toArray(String[]::new);
    LandResult result = store.land(ADMIN, request);
    if (conflicts.length > 0) {
      assertThat(result).isEqualTo(createConflict(conflicts));
      return;
    }
    LandResult.Landed landed = (LandResult.Landed) result;
    receipts.add(new Receipt(request, landed));
    Deque<ChangesetId> ids = new ArrayDeque<>(List.of(landed.changeset()));
    while (ids.size() < edits.size()) {
      ids.addFirst(requireNonNull(store.readChangeset(ids.getFirst()).parent()));
    }
    edits.forEach(edit ->
        history.add(
            new Step(
                ids.removeFirst(), Set.of(edit.path), applyEdit(history.getLast().files, edit))));
    assertThat(landed.findSequence())
        .isEqualTo(name.equals(MAIN) ? Long.valueOf(history.size()) : null);
    assertThat(Revision.parse("branch:" + name).resolveId(cluster.getStore(random.nextInt(3))))
        .isEqualTo(landed.changeset());
  }

  private void checkHistory(String name, List<Step> history) {
    RepositoryQueries queries = new RepositoryQueries(store, "epoch");
    Revision tip = Revision.parse("branch:" + name);
    for (String path : PATHS) {
      assertThat(
              queries
                  .readLog(tip, List.of(RepositoryPath.of(path)), new PageRequest(1000, null))
                  .changesets())
          .extracting(entry -> entry.changeset())
          .isEqualTo(
              history.reversed().stream()
                  .filter(step ->
                      step.touchedPaths.stream()
                          .anyMatch(touched -> (touched + "/").startsWith(path + "/")))
                  .map(Step::id)
                  .toList());
    }
    for (Step step : history) {
      Map<String, BlobId> actual = new TreeMap<>();
      TreeDiff.visitDifferences(
          store,
          Tree.EMPTY_ID,
          store.readChangeset(step.id).root(),
          PathSelection.ALL,
          null,
          file -> {
            actual.put(
                file.path().toString(),
                ((TreeValue.File) requireNonNull(file.newValue())).blob().id());
            return true;
          });
      Map<String, BlobId> expected = new TreeMap<>();
      step.files.forEach(
          (path, text) -> expected.put(path, new BlobId(Digest.compute(text.getBytes(UTF_8)))));
      assertThat(actual).isEqualTo(expected);
    }
    for (String path : history.getLast().files.keySet()) {
      assertThat(queries.blameFile(tip, RepositoryPath.of(path)).ranges().getFirst().changeset())
          .isEqualTo(
              history.reversed().stream()
                  .filter(step -> step.touchedPaths.contains(path))
                  .findFirst()
                  .orElseThrow()
                  .id);
    }
  }

  private Edit pickEdit(Map<String, String> files) {
    String path = pickItem(PATHS);
    String obstacle =
        files.keySet().stream()
            .filter(file -> hasOverlap(file, path))
            .sorted()
            .findFirst()
            .orElse(null);
    return obstacle == null || (obstacle.equals(path) && random.nextInt(4) > 0)
        ? new Edit(path, "content " + contentCount++)
        : new Edit(obstacle, null);
  }

  private static Map<String, String> applyEdit(Map<String, String> files, Edit edit) {
    Map<String, String> result = new TreeMap<>(files);
    result.compute(edit.path, (_, _) -> edit.content);
    return result;
  }

  private static boolean hasOverlap(String path, String other) {
    return (path + "/").startsWith(other + "/") || (other + "/").startsWith(path + "/");
  }

  private int pickRecentIndex(List<Step> history) {
    return history.size() - 1 - random.nextInt(Math.min(history.size(), 5));
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
