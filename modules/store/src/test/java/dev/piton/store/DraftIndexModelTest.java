package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.Repository;
import dev.piton.api.Scope;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.StorageVerifier;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random writes across leaders and restarts give the lists and events of the naive model. */
class DraftIndexModelTest extends ClusterTestBase {
  private static final long SEED = Long.getLong("piton.seed", 1);

  /** More than a block of states, and than a batch of postings. */
  private static final int STEP_COUNT = 1200;

  private final Random random = new Random(SEED);
  private final InMemoryRepository model = new InMemoryRepository();

  /** Ids depend on the time, so drafts are compared by their messages, which are unique. */
  private final List<Map<Repository, ChangesetId>> drafts = new ArrayList<>();

  private final Map<ChangesetId, String> messages = new HashMap<>();

  @Test
  void matchesModel() throws IOException {
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep("step " + step);
      if (step % 400 == 399) {
        cluster.changeLeader(1 + step / 400 % 2, 0);
      }
    }
    cluster.stopStore(2);
    cluster.startStore(2);

    for (int index = 0; index < 150; index++) {
      Repository replica = cluster.getStore(random.nextInt(3));
      DraftState state = DraftState.fromCode(random.nextInt(1, 5));
      String subject = random.nextBoolean() ? null : generateCaller().subject();
      Map<Repository, ChangesetId> change = random.nextInt(8) == 0 ? pickDraft() : Map.of();
      List<RepositoryPath> paths =
          Stream.generate(() -> RepositoryPath.of(generatePath()))
              .limit(random.nextInt(3))
              .toList();
      int limit = random.nextBoolean() ? 7 : 1000;
      assertThat(
              listAll(
                  replica, new DraftQuery(state, subject, change.get(store), paths, limit, null)))
          .as("seed=%s query=%s", SEED, index)
          .isEqualTo(
              listAll(model, new DraftQuery(state, subject, change.get(model), paths, 1000, null)));
      if (index < 15) {
        assertThat(readAllEvents(replica, paths))
            .as("seed=%s paths=%s", SEED, paths)
            .isEqualTo(readAllEvents(model, paths));
      }
    }
    assertThat(DraftState.values())
        .allSatisfy(
            state -> assertThat(listAll(model, DraftQuery.of(state))).hasSizeGreaterThan(20));

    Path workDirectory = Files.createDirectory(directory.resolve("work"));
    cluster.getLeader().saveCheckpoint(StorageVerifier.getCheckpointDirectory(workDirectory));
    assertThat(RecordingListener.listProblems(workDirectory)).isEmpty();
  }

  private void runStep(String name) {
    int action = drafts.isEmpty() ? 0 : random.nextInt(10);
    Map<Repository, ChangesetId> target = drafts.isEmpty() ? Map.of() : pickDraft();
    Caller caller = generateCaller();
    String prefix = generatePath() + "/" + name;
    List<FileEdit> files =
        IntStream.range(0, random.nextInt(150) == 0 ? 1100 : 1)
            .mapToObj(index -> writeText(prefix + "-" + index, name))
            .toList();
    Map<Repository, ChangesetId> created = new HashMap<>();
    List<String> outcomes = new ArrayList<>();
    for (Repository repository : List.of(store, model)) {
      ChangesetId draft = target.getOrDefault(repository, GENESIS);
      Change change = Change.of(action == 4 ? draft : GENESIS, "author", name, files);
      try {
        switch (action) {
          case 5, 6 -> {
            ChangesetId staged = repository.getDrafts().stageDraft(caller, change);
            DraftStatus status = repository.getDrafts().readStatuses(List.of(draft)).getFirst();
            DraftUpdate.Publish publish = DraftUpdate.Publish.ofReplacement(status, staged);

            repository
                .getDrafts()
                .updateDrafts(caller, action == 6 ? publish.withExpectations(List.of()) : publish);
            created.put(repository, staged);
          }
          case 7 -> repository.getDrafts().updateDrafts(caller, new DraftUpdate.Abandon(draft));
          case 8, 9 ->
              outcomes.add(
                  repository
                      .land(caller, new LandRequest.OfDraft(name, draft))
                      .getClass()
                      .getSimpleName());
          default -> created.put(repository, repository.createDraft(caller, change));
        }
        outcomes.add("done");
      } catch (PitonException e) {
        outcomes.add(e.getCode().name());
      }
    }
    assertThat(outcomes.subList(0, outcomes.size() / 2))
        .as("seed=%s %s", SEED, name)
        .isEqualTo(outcomes.subList(outcomes.size() / 2, outcomes.size()));
    if (!created.isEmpty()) {
      drafts.add(created);
      created.values().forEach(id -> messages.put(id, name));
    }
  }

  private List<String> listAll(Repository repository, DraftQuery query) {
    List<String> entries = new ArrayList<>();
    DraftPage page = null;
    do {
      page = repository.getDrafts().listDrafts(query.withCursor(page == null ? null : page.next()));
      page.drafts().forEach(entry -> entries.add(describeEntry(repository, entry)));
    } while (page.next() != null);
    return entries;
  }

  private List<String> readAllEvents(Repository repository, List<RepositoryPath> paths) {
    List<String> entries = new ArrayList<>();
    for (long afterId = 0; afterId < repository.getDrafts().readLastEventId(); ) {
      DraftEvents events =
          repository
              .getDrafts()
              .readEvents(new DraftEvents.Query(afterId, paths, DraftEvents.Mode.BULK));
      events.events().forEach(event -> entries.add(describeEntry(repository, event.draft())));
      afterId = events.throughId();
    }
    return entries;
  }

  private String describeEntry(Repository repository, DraftEntry entry) {
    return Arrays.asList(
            entry.message(),
            messages.get(entry.change()),
            messages.get(entry.parent()),
            entry.subject(),
            entry.state(),
            entry.landedAs() == null ? null : repository.readChangeset(entry.landedAs()).sequence())
        .toString();
  }

  private Map<Repository, ChangesetId> pickDraft() {
    return drafts.get(random.nextInt(drafts.size()));
  }

  private Caller generateCaller() {
    return random.nextInt(3) == 0
        ? ADMIN
        : new Caller(
            "s".repeat(random.nextInt(1, 4)), new Scope(List.of(RepositoryPath.ROOT), false), "");
  }

  private String generatePath() {
    return Stream.generate(() -> List.of("a", "ab", "a-b").get(random.nextInt(3)))
        .limit(random.nextInt(1, 4))
        .collect(Collectors.joining("/"));
  }
}
