package dev.piton.testing;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.Squash;
import dev.piton.api.StoredDraftKeys;
import dev.piton.api.Tip;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.Digest;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The lands of an {@link InMemoryRepository}: idempotency keys and the naive model of the conflict
 * rule. Callers hold the repository's lock, which also guards {@code tips}.
 */
final class InMemoryLands {
  private record KeyedLand(LandRequest request, LandResult.Landed result) {}

  private final Repository repository;
  private final InMemoryObjects objects;
  private final InMemoryDrafts drafts;
  private final InMemoryDraftBuilder draftBuilder;
  private final List<Tip> tips;
  private final Map<List<String>, KeyedLand> landsByKey = new HashMap<>();

  InMemoryLands(
      Repository repository,
      InMemoryObjects objects,
      InMemoryDrafts drafts,
      InMemoryDraftBuilder draftBuilder,
      List<Tip> tips) {
    this.repository = repository;
    this.objects = objects;
    this.drafts = drafts;
    this.draftBuilder = draftBuilder;
    this.tips = tips;
  }

  LandResult land(Caller caller, LandRequest request) {
    caller.checkCanLand();
    List<String> key = List.of(caller.subject(), request.idempotencyKey());
    KeyedLand previous = landsByKey.get(key);
    if (previous != null) {
      if (!describeRequest(previous.request()).equals(describeRequest(request))) {
        throw PitonException.invalidRequest(
            "idempotency_key=" + request.idempotencyKey() + " was used for another change");
      }
      return previous.result().toReplay();
    }
    LandResult result =
        switch (request) {
          case LandRequest.OfChange land ->
              landStack(
                  caller,
                  List.of(draftBuilder.buildDraft(caller, land.change())),
                  List.of(),
                  List.of());
          case LandRequest.OfDraft land ->
              drafts.readStatuses(land.requireOpen()).stream()
                      .allMatch(status -> status.state() == DraftState.OPEN)
                  ? landDraft(caller, land)
                  : new LandResult.Conflict(List.of());
          case LandRequest.OnBranch land ->
              throw RefService.createAbsenceError(RefName.ofBranch(land.branch()));
          case LandRequest.OfImport land ->
              land.expectedTip().equals(tips.getLast().changeset())
                  ? appendCommits(land.commits())
                  : new LandResult.Conflict(List.of());
        };
    if (result instanceof LandResult.Landed landed) {
      landsByKey.put(key, new KeyedLand(request, landed));
    }
    return result;
  }

  Optional<LandResult.Landed> findLand(Caller caller, String key) {
    return Optional.ofNullable(landsByKey.get(List.of(caller.subject(), key)))
        .map(land -> land.result().toReplay());
  }

  private LandResult landDraft(Caller caller, LandRequest.OfDraft request) {
    ChangesetId top = request.draft();
    List<Changeset> stack = new ArrayList<>();
    List<ChangesetId> ids = new ArrayList<>();
    for (ChangesetId id = top;
        objects.getChangeset(id).isDraft();
        id = requireNonNull(objects.getChangeset(id).parent())) {
      stack.addFirst(objects.getChangeset(id));
      ids.addFirst(id);
    }
    if (stack.isEmpty()) {
      throw PitonException.invalidRequest("draft=" + top + " is not a draft");
    }
    // Land-only drafts are the top of a stack, and land as changes do.
    ids.removeIf(id -> StoredDraftKeys.isLandOnly(objects.getChangeset(id)));
    ids.forEach(drafts::checkNotAbandoned);
    String message = request.squashMessage();
    LandResult result =
        message == null
            ? landStack(caller, stack, ids, request.requireUnchanged())
            : landSquash(caller, stack, request, message);
    for (int index = 0; result instanceof LandResult.Landed && index < ids.size(); index++) {
      drafts.setState(
          ids.get(index),
          DraftState.LANDED,
          tips.get(tips.size() - (message == null ? stack.size() - index : 1)).changeset());
    }
    if (result instanceof LandResult.Landed) {
      ids.forEach(id -> drafts.supersedeOpenDrafts(id, _ -> true));
    }
    return result;
  }

  private LandResult landSquash(
      Caller caller, List<Changeset> stack, LandRequest.OfDraft request, String message) {
    ChangesetId base = requireNonNull(stack.getFirst().parent());
    TreeSource trees = objects::getTree;
    Squash squash = new Squash(path -> trees.findValue(objects.getChangeset(base).root(), path));
    List<RepositoryPath> paths = new ArrayList<>(request.requireUnchanged());
    for (Changeset draft : stack) {
      squash.addDraft(draft, repository::readObject);
      objects.getFiles(draft.files()).forEach(file -> paths.add(file.path()));
      paths.addAll(
          Text.parsePaths(Blobs.readText(repository, draft.description().requireUnchanged())));
    }
    String author = stack.getLast().description().author();
    Changeset draft =
        draftBuilder.buildDraft(caller, Change.of(base, author, message, squash.listEdits()));
    return landStack(caller, List.of(draft), List.of(request.draft()), paths);
  }

  private LandResult landStack(
      Caller caller,
      List<Changeset> stack,
      List<ChangesetId> draftIds,
      List<RepositoryPath> requiredPaths) {
    Changeset base = objects.getChangeset(requireNonNull(stack.getFirst().parent()));
    if (base.isDraft()) {
      throw PitonException.invalidRequest("base=" + stack.getFirst().parent() + " is a draft");
    }
    Set<RepositoryPath> paths = new TreeSet<>(requiredPaths);
    List<ImportedCommit> commits = new ArrayList<>();
    for (Changeset draft : stack) {
      Description source = draft.description();
      objects.getFiles(draft.files()).forEach(file -> caller.checkCanLand(file.path()));
      objects.getFiles(draft.files()).forEach(file -> paths.add(file.path()));
      paths.addAll(Text.parsePaths(Blobs.readText(repository, source.requireUnchanged())));
      ChangesetId draftId = commits.size() < draftIds.size() ? draftIds.get(commits.size()) : null;
      commits.add(
          new ImportedCommit(
              new Description(
                  source.author(),
                  caller.subject(),
                  OffsetDateTime.now(ZoneOffset.UTC),
                  source.message(),
                  null,
                  draftId,
                  Text.empty(),
                  draftId == null ? Map.of() : createLandExtensions(draftId, draft)),
              draft.files()));
    }
    List<RepositoryPath> touchedPaths =
        tips.stream()
            .skip(base.getLandedSequence() + 1)
            .flatMap(
                tip -> objects.getFiles(objects.getChangeset(tip.changeset()).files()).stream())
            .map(FileChange::path)
            .toList();
    List<RepositoryPath> conflicts =
        paths.stream()
            .filter(path ->
                touchedPaths.stream()
                    .anyMatch(touched -> touched.isWithin(path) || path.isWithin(touched)))
            .toList();
    if (!conflicts.isEmpty()) {
      return new LandResult.Conflict(conflicts);
    }
    if (drafts.readStatuses(draftIds).stream()
        .flatMap(status -> status.landings().stream())
        .anyMatch(landing -> landing.position() > base.getLandedSequence())) {
      throw PitonException.invalidRequest("a change of the stack has already landed");
    }
    return appendCommits(commits);
  }

  private LandResult appendCommits(List<ImportedCommit> commits) {
    for (ImportedCommit commit : commits) {
      Tip parent = tips.getLast();
      Changeset changeset =
          new Changeset(
              parent.changeset(),
              parent.sequence() + 1,
              objects.editTree(parent.root(), objects.getFiles(commit.files())),
              commit.description(),
              commit.files());
      tips.add(Tip.of((ChangesetId) objects.storeObject(changeset.toObject()), changeset));
    }
    return new LandResult.Landed(tips.getLast().changeset(), tips.getLast().sequence());
  }

  private Map<String, String> createLandExtensions(ChangesetId id, Changeset draft) {
    List<Changeset> stack = new ArrayList<>(List.of(objects.getChangeset(id)));
    while (!Objects.equals(stack.getFirst().parent(), draft.parent())) {
      stack.addFirst(objects.getChangeset(requireNonNull(stack.getFirst().parent())));
    }
    TreeSource trees = objects::getTree;
    TreeId root = objects.getChangeset(requireNonNull(draft.parent())).root();
    Squash squash = new Squash(path -> trees.findValue(root, path));
    stack.forEach(each -> squash.addDraft(each, repository::readObject));
    return Lineage.createLandExtensions(
        draftBuilder.readProposer(id), stack, squash.hasCollision());
  }

  /**
   * Returns a value that is equal for equal requests; inline content is an array, which compares by
   * reference.
   */
  private static Object describeRequest(LandRequest request) {
    if (!(request instanceof LandRequest.OfChange land)) {
      return request;
    }
    Change change = land.change();
    List<Object> files =
        change.files().stream()
            .<Object>map(edit ->
                edit instanceof FileEdit.Write write
                        && write.content() instanceof FileEdit.Inline inline
                    ? new FileEdit.Write(
                        write.path(),
                        new FileEdit.Uploaded(new BlobId(Digest.compute(inline.bytes()))),
                        write.mode(),
                        write.copyFrom())
                    : edit)
            .toList();
    return List.of(
        change.base(), change.author(), change.message(), files, change.requireUnchanged());
  }
}
