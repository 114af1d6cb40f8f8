package dev.piton.query;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blame;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftService;
import dev.piton.api.DraftUpdate;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.api.query.BlameResult;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ProposerTest {
  private static final Caller AGENT = new Caller("agent", Scope.ADMIN, "");
  private static final Caller QUEUE = new Caller("queue", Scope.ADMIN, "");

  private volatile boolean isOutage;
  private final InMemoryRepository repository =
      new InMemoryRepository() {
        @Override
        public DraftService getDrafts() {
          if (isOutage) {
            throw PitonException.unavailable("the stores are down");
          }
          return super.getDrafts();
        }

        @Override
        public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
          Blame.Origin origin = Blame.Origin.of(changeset, readChangeset(changeset));
          return new Blame(origin.point(), List.of(new Blame.Range(1, origin)));
        }
      };
  private final Queries queries = new RepositoryQueries(repository, "epoch");

  @Test
  void directLandNamesItsLander() {
    repository.land(QUEUE, new LandRequest.OfChange("key", createChange()));

    assertProposer(Revision.main(), "queue");
  }

  @Test
  void rebaseAndLandOfAnEarlierReleaseNameTheSubjectThatStartedTheChange() {
    Change change = createChange().withLineage(null);
    ChangesetId first = repository.createDraft(AGENT, change);
    ChangesetId rebased = repository.getDrafts().stageDraft(QUEUE, change);
    repository
        .getDrafts()
        .updateDrafts(
            QUEUE, new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(first, rebased))));
    Changeset draft = repository.readChangeset(rebased);
    Description source = draft.description();
    Description landed =
        new Description(
            source.author(),
            "queue",
            source.time(),
            source.message(),
            null,
            rebased,
            Text.empty(),
            Map.of());
    repository.land(
        QUEUE,
        new LandRequest.OfImport(
            "key", Changeset.GENESIS_ID, List.of(new ImportedCommit(landed, draft.files()))));

    isOutage = true;
    assertProposer(new Revision.Id(rebased), null);
    assertProposer(Revision.main(), null);

    isOutage = false;
    waitUntil(() -> queries.showChangeset(Revision.main(), PageRequest.FIRST).proposer() != null);
    isOutage = true;
    assertProposer(new Revision.Id(rebased), "agent");
    assertProposer(Revision.main(), "agent");
  }

  private static Change createChange() {
    return Change.of(Changeset.GENESIS_ID, "Forged", "Add f", List.of(writeText("f", "text\n")));
  }

  private void assertProposer(Revision revision, @Nullable String expected) {
    assertThat(queries.showChangeset(revision, PageRequest.FIRST).proposer()).isEqualTo(expected);
    assertThat(
            queries
                .readLog(revision, List.of(), PageRequest.FIRST)
                .changesets()
                .getFirst()
                .proposer())
        .isEqualTo(expected);
    assertThat(queries.blameFile(revision, RepositoryPath.of("f")).ranges())
        .extracting(BlameResult.Range::proposer)
        .containsExactly(expected);
  }
}
