package dev.piton.merge;

import static dev.piton.merge.Fixtures.assertFailure;
import static dev.piton.merge.Fixtures.createLines;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Change;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.api.query.Resolution;
import dev.piton.api.query.ShowPage;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.RepositoryPath;
import dev.piton.query.RepositoryQueries;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A repository, and the steps that tests of rebases share. */
abstract class MergeTestBase {
  static final String TEXT = createLines("line", 30);

  final InMemoryRepository repository = new InMemoryRepository();
  final Queries queries = new RepositoryQueries(repository, "epoch");
  final DraftRewriter rewrites = new DraftRewriter(repository);

  /**
   * Returns {@link #TEXT} with the given lines, each of which starts with its index and a space.
   */
  static String editText(String... lines) {
    String text = TEXT;
    for (String line : lines) {
      text = text.replace("line " + line.substring(0, line.indexOf(' ')) + ";", line);
    }
    return text;
  }

  static String formatRevertMessage(ChangesetId reverted) {
    return "Revert \"title\"\n\nThis reverts changeset " + reverted + ".\n";
  }

  ChangesetId landFiles(FileEdit... files) {
    return repository.landFiles(files).changeset();
  }

  ChangesetId readTip() {
    return repository.readMain().changeset();
  }

  ChangesetId createDraft(ChangesetId parent, FileEdit... files) {
    return repository.createDraft(
        ADMIN, Change.of(parent, AUTHOR, UUID.randomUUID().toString(), List.of(files)));
  }

  /** Replaces {@code draft} with a newer version. */
  ChangesetId amendDraft(ChangesetId draft, FileEdit... files) {
    ChangesetId amended =
        repository
            .getDrafts()
            .stageDraft(
                ADMIN,
                Change.of(getParent(draft), AUTHOR, "Amend", List.of(files))
                    .withLineage(Lineage.ofRewrite(repository, Lineage.Kind.AMENDMENT, draft)));
    repository
        .getDrafts()
        .updateDrafts(
            ADMIN, new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(draft, amended))));
    return amended;
  }

  ChangesetId landDraft(ChangesetId draft) {
    return ((LandResult.Landed)
            repository.land(ADMIN, new LandRequest.OfDraft(draft.toString(), draft)))
        .changeset();
  }

  ChangesetId landRevert(ChangesetId changeset) {
    return landDraft(rewrites.revertChangeset(ADMIN, changeset, Revision.main(), null));
  }

  ChangesetId rebaseDraft(ChangesetId draft, FileEdit... resolutions) {
    return rebaseOnto(draft, readTip(), resolutions);
  }

  ChangesetId rebaseOnto(ChangesetId draft, ChangesetId onto, FileEdit... resolutions) {
    return rewrites.rebaseDraft(ADMIN, draft, new Revision.Id(onto), List.of(resolutions));
  }

  ChangesetId resolveStack(ChangesetId draft, ChangesetId onto, List<Resolution> resolutions) {
    return rewrites.rebaseDraft(
        ADMIN, draft, new Revision.Id(onto), resolutions, AuthorRights.DEFAULT);
  }

  ChangesetId restoreDraft(ChangesetId draft) {
    return rewrites.rebaseDraft(ADMIN, draft, Revision.main(), List.of(), AuthorRights.RESTORE);
  }

  void assertEmptyRebase(ChangesetId draft) {
    assertFailure(ErrorCode.INVALID_REQUEST, "changes nothing", () -> rebaseDraft(draft));
  }

  List<ConflictException.Conflict> readConflicts(ChangesetId draft) {
    try {
      rebaseDraft(draft);
      return List.of();
    } catch (ConflictException e) {
      return e.getConflicts();
    }
  }

  List<String> listConflicts(ChangesetId draft) {
    return readConflicts(draft).stream()
        .map(conflict -> conflict.path() + " " + conflict.reason())
        .toList();
  }

  ChangesetId getParent(ChangesetId id) {
    return requireNonNull(repository.readChangeset(id).parent());
  }

  List<ShowPage.File> showFiles(ChangesetId id) {
    return queries.showChangeset(new Revision.Id(id), PageRequest.FIRST).files();
  }

  Map<String, String> readCopySources(ChangesetId id) {
    return showFiles(id).stream()
        .filter(file -> file.copyFrom() != null)
        .collect(
            Collectors.toMap(
                file -> file.path().toString(), file -> String.valueOf(file.copyFrom())));
  }

  Map<String, String> readFiles(ChangesetId id) {
    return queries
        .listFiles(new Revision.Id(id), RepositoryPath.ROOT, true, PageRequest.FIRST)
        .entries()
        .stream()
        .collect(Collectors.toMap(entry -> entry.path().toString(), entry -> readBlob(entry.id())));
  }

  String readBlob(@Nullable String id) {
    return new String(repository.readObject(BlobId.parse(requireNonNull(id))).decode(), UTF_8);
  }
}
