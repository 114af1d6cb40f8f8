package dev.piton.remote;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.model.git.GitId;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.query.read.OffMainHistory;
import dev.piton.remote.pack.CommitNode;
import dev.piton.remote.push.PushBase;
import dev.piton.remote.push.PushedStack;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The real commits as bases of a push.
 *
 * @param branch the target of the push; null for main
 */
record RepositoryBases(Repository repository, GitIndex index, @Nullable String branch)
    implements PushedStack.BaseFinder {
  private static final int NEWEST_COMMIT_COUNT = 32;

  /**
   * Returns the newest commits of main, and older ones at about doubling distances. A clone that is
   * n commits behind has one of them within 2n commits of its base.
   */
  List<GitId> sampleMain() {
    long tip = repository.readRecentTip().sequence();
    if (tip == 0) {
      return List.of();
    }
    TreeSet<Long> sequences = new TreeSet<>(List.of(1L));
    for (long step = NEWEST_COMMIT_COUNT; step <= tip; step *= 2) {
      sequences.addAll(List.of(tip / step * step, (tip / step - 1) * step));
    }
    List<Future<List<GitObject>>> pages = new ArrayList<>();
    pages.add(startRead(tip, (int) Math.min(tip, NEWEST_COMMIT_COUNT)));
    for (long sequence : sequences.subSet(1L, Math.max(1, tip - NEWEST_COMMIT_COUNT + 1))) {
      pages.add(startRead(sequence, 1));
    }
    return pages.stream()
        .flatMap(
            page -> RequestContext.getCurrent().getDeadline().awaitResult(page, "Git ids").stream())
        .map(GitObject::id)
        .toList();
  }

  /**
   * A commit of a draft or a branch has a trailer or is in the archive, so a push usually need not
   * wait until the stores have derived every draft.
   */
  @Override
  public @Nullable PushBase findBase(List<GitId> ids, List<PushedStack.Commit> commits) {
    GitObject.Commit base = findFirstKnown(ids, commits, GitIndex.Absence.NO_COMMIT_OF_MAIN);
    if (base == null || base.changeset() == null) {
      base = findFirstKnown(ids, commits, GitIndex.Absence.NO_COMMIT);
    }
    if (base == null) {
      return null;
    }
    GitObject.Commit onBranch = findOnBranch(base);
    return toBase(onBranch != null ? onBranch : preferMain(base));
  }

  RepositoryBases withBranch(@Nullable String newBranch) {
    return new RepositoryBases(repository, index, newBranch);
  }

  /**
   * An imported commit may have a changeset on main and another on the branch, or one that this
   * node's cached record lacks.
   */
  private GitObject.@Nullable Commit findOnBranch(GitObject.Commit commit) {
    if (branch == null
        || (commit.changeset() != null
            && repository.readChangeset(commit.changeset()).description().gitCommit() == null)) {
      return null;
    }
    GitCommitId id = new GitCommitId(commit.id().toString());
    ChangesetId tip = Revision.ofTip(branch).resolveId(repository);
    for (Header header : OffMainHistory.readHistory(repository, tip).changesets()) {
      if (id.equals(header.changeset().description().gitCommit())
          && index.readCommit(header.id()) instanceof GitObject.Commit found
          && found.id().equals(commit.id())) {
        return found;
      }
    }
    return null;
  }

  private GitObject.@Nullable Commit findFirstKnown(
      List<GitId> ids, List<PushedStack.Commit> commits, GitIndex.Absence absence) {
    List<GitObject> objects =
        RequestContext.getCurrent().computeWithMemory(() -> index.findAllObjects(ids, absence));
    for (int position = 0; position < ids.size(); position++) {
      GitObject object = objects.get(position);
      if (object instanceof GitObject.Missing && position < commits.size()) {
        object = findByTrailer(commits.get(position));
      }
      if (object instanceof GitObject.Commit commit && commit.id().equals(ids.get(position))) {
        return commit;
      }
    }
    return null;
  }

  /** Main may have imported a commit since this node cached it as that of a branch or a tag. */
  GitObject.Commit preferMain(GitObject.Commit commit) {
    if (!commit.isImportedOffMain(repository)) {
      return commit;
    }
    try {
      return index.readCommit(repository.resolveGitCommit(new GitCommitId(commit.id().toString())))
                  instanceof GitObject.Commit onMain
              && onMain.id().equals(commit.id())
          ? onMain
          : commit;
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return commit;
    }
  }

  /** A store knows the id of a draft only once it has derived it. */
  private @Nullable GitObject findByTrailer(PushedStack.Commit commit) {
    ChangesetId changeset = findTrailer(commit);
    try {
      return changeset == null ? null : index.readCommit(changeset);
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  static @Nullable ChangesetId findTrailer(PushedStack.Commit commit) {
    byte[] content = commit.content();
    int length = Math.min(content.length, 128);
    ChangesetId changeset =
        ChangesetTrailer.findChangeset(
            new String(content, content.length - length, length, ISO_8859_1));
    return Changeset.GENESIS_ID.equals(changeset) ? null : changeset;
  }

  private static PushBase toBase(GitObject.Commit commit) {
    if (commit.changeset() == null) {
      throw PitonException.invalidRequest(
          "the push builds on commit %s of an imported side branch; rebase onto main"
              .formatted(commit.id()));
    }
    if (commit.root() == null) {
      throw PitonException.invalidRequest(
          ("the push builds on the imported commit %s, whose tree has entries that Piton stores"
                  + " differently; rebase onto a commit that was landed in Piton")
              .formatted(commit.id()));
    }
    return new PushBase(
        commit.id(),
        commit.changeset(),
        CommitNode.of(commit).tree(),
        List.of(RepositoryPath.ROOT));
  }

  private Future<List<GitObject>> startRead(long last, int count) {
    return CompletableFuture.supplyAsync(
        () -> index.readCommits(last, count), Thread::startVirtualThread);
  }
}
