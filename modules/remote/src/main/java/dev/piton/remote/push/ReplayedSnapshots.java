package dev.piton.remote.push;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.api.DraftStatus;
import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.merge.PathValues;
import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitId;
import dev.piton.query.read.DraftStack;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view and the boundary of a shallow clone have no parent in the client. A rebase onto a later
 * one replays such a snapshot as an addition of all its files, which restores those that were
 * deleted. Not thread-safe.
 */
public final class ReplayedSnapshots {
  /** Matches on any line, since {@code git rebase --signoff} appends another trailer. */
  private static final Pattern TRAILER = Pattern.compile("(?md)^Piton-Changeset: ([0-9a-f]{64})$");

  private final Repository repository;
  private final ChangesetId base;
  private final boolean isView;
  private final List<GitId> shallowCommits;

  /** The changesets of the client's parentless commits, by {@link #parseAuthorship}. */
  private @Nullable Map<String, List<ChangesetId>> boundaries;

  public ReplayedSnapshots(
      Repository repository, PushBase base, boolean isView, List<GitId> shallowCommits) {
    this.repository = repository;
    this.base = base.changeset();
    this.isView = isView;
    this.shallowCommits = shallowCommits;
  }

  /** Throws INVALID_REQUEST if {@code commit} copies a snapshot, and restores a file of it. */
  void checkCommit(PushedStack.Commit commit, List<RepositoryPath> addedPaths) {
    if (addedPaths.isEmpty()) {
      return;
    }
    for (ChangesetId snapshot : listSnapshots(new String(commit.content(), ISO_8859_1))) {
      RepositoryPath path = findRestoredPath(snapshot, addedPaths);
      if (path != null) {
        throw PitonException.invalidRequest(
            ("it replays %s changeset=%s, and so may restore deleted files, such as %s; drop it with"
                    + " git rebase --onto %4$s~1 %4$s, or if it is meant, %5$s")
                .formatted(
                    isView ? "the view of" : "the shallow commit of",
                    snapshot,
                    PitonException.quoteValue(path.toString()),
                    commit.id(),
                    isView ? "remove its Piton-Changeset line" : "amend it with --reset-author"));
      }
    }
  }

  private List<ChangesetId> listSnapshots(String commit) {
    if (isView) {
      return TRAILER
          .matcher(commit)
          .results()
          .map(match -> ChangesetId.parse(match.group(1)))
          .toList()
          .reversed()
          .stream()
          .limit(1)
          .toList();
    }
    return shallowCommits.isEmpty()
        ? List.of()
        : getBoundaries().getOrDefault(parseAuthorship(commit), List.of());
  }

  /** A backport also copies a changeset, but one that the base lacks, and only its own files. */
  private @Nullable RepositoryPath findRestoredPath(
      ChangesetId id, List<RepositoryPath> addedPaths) {
    Changeset snapshot;
    try {
      snapshot = repository.readChangeset(id);
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return null;
    }
    Set<RepositoryPath> paths = new TreeSet<>(addedPaths);
    if (!isInBase(id, snapshot)) {
      snapshot
          .files()
          .iterateFiles(repository::readObject)
          .forEachRemaining(file -> paths.remove(file.path()));
    }
    PathValues values = new PathValues(repository, snapshot.root());
    values.loadPaths(paths);
    return paths.stream().filter(path -> values.getFile(path) != null).findFirst().orElse(null);
  }

  private boolean isInBase(ChangesetId id, Changeset snapshot) {
    DraftStack stack = DraftStack.readStack(repository, base);
    Stream<ChangesetId> lands =
        snapshot.isDraft()
            ? repository.getDrafts().readStatuses(List.of(id)).stream()
                .flatMap(status -> status.landings().stream())
                .map(DraftStatus.Landing::changeset)
            : Stream.of(id);
    return stack.drafts().stream().anyMatch(draft -> draft.id().equals(id))
        || lands.anyMatch(
            land -> BranchLink.isAncestor(land, stack.base().id(), repository::readChangeset));
  }

  /** Git does not call main's first commit shallow, though a rebase replays that too. */
  private Map<String, List<ChangesetId>> getBoundaries() {
    if (boundaries == null) {
      GitIndex index = repository.getGitIndex();
      Map<String, List<ChangesetId>> result = new HashMap<>();
      List<GitObject> commits =
          new ArrayList<>(index.findAllObjects(shallowCommits, GitIndex.Absence.NO_COMMIT_OF_MAIN));
      if (!base.equals(Changeset.GENESIS_ID)) {
        commits.addAll(index.readCommits(1, 1));
      }
      for (GitObject object : commits) {
        if (object instanceof GitObject.Commit commit && commit.changeset() != null) {
          result
              .computeIfAbsent(
                  parseAuthorship(new String(commit.content(), ISO_8859_1)), _ -> new ArrayList<>())
              .add(commit.changeset());
        }
      }
      boundaries = result;
    }
    return boundaries;
  }

  /**
   * Returns what every rebase keeps: the author and the date, less the punctuation that Git strips.
   */
  private static String parseAuthorship(String commit) {
    int start = commit.indexOf("\nauthor ") + 1;
    return commit.substring(start, commit.indexOf('\n', start)).replaceAll("[^\\p{Alnum}]", "");
  }
}
