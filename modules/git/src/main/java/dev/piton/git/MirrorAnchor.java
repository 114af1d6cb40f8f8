package dev.piton.git;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.git.GitArchive;
import dev.piton.git.GitArchiver.Target;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitId;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Makes the Git remote continue a mirror whose ids differ from the derived ones. */
public final class MirrorAnchor {
  private static final int PAGE_SIZE = 1000;

  /** The mirror's tip, and the changeset that has its id. */
  public record Result(String commit, ChangesetId changeset, long sequence) {}

  private final GitSource git;
  private final Repository repository;
  private final Caller caller;

  private MirrorAnchor(GitSource git, Repository repository, Caller caller) {
    this.git = git;
    this.repository = repository;
    this.caller = caller;
  }

  /**
   * Archives the branch, and gives each changeset the id of its commit there. It may be repeated.
   *
   * @throws PitonException CONFLICT if other ids have been served
   */
  public static Result setAnchor(
      Path gitDirectory, String branch, Repository repository, Caller caller)
      throws IOException, InterruptedException {
    try (GitSource git = GitSource.open(gitDirectory, 2 * GitImporter.THREAD_COUNT)) {
      return new MirrorAnchor(git, repository, caller).anchorAt(git.resolveBranch(branch).tip());
    }
  }

  private Result anchorAt(ObjectId tip) throws IOException, InterruptedException {
    ResumePoint main = ResumePoint.read(repository, Retries.sendRequest(repository::readMain));
    long sequence = main.readOriginalSequence(repository);
    try (GitArchiver archiver = new GitArchiver(git, repository, caller, main.tip().sequence())) {
      archiver.archiveImports(sequence, _ -> {});
      archiver.awaitDerivation();
      List<Target> targets = matchCommits(tip, sequence, main.tip().sequence());
      if (!targets.isEmpty()) {
        for (List<Target> page :
            targets.stream().gather(Gatherers.windowFixed(PAGE_SIZE)).toList()) {
          archiver.archiveCommits(page, false);
        }
        GitArchive.Anchor anchor = uploadAnchor(targets);
        Retries.sendRequest(() -> GitArchive.SET_ANCHOR.call(repository, caller, anchor));
        archiver.awaitDerivation();
        sequence = anchor.getLastSequence();
      }
    }
    ChangesetId changeset = readHeader(sequence).id();
    GitId served = Retries.sendRequest(() -> repository.getGitIndex().readCommit(changeset)).id();
    if (!served.equals(toGitId(tip))) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          ("sequence %d is commit %s in the mirror, but Piton has already served ids by which it is"
                  + " %s, and those never change; reset the mirror with `git fetch --force` from Piton")
              .formatted(sequence, tip.name(), served));
    }
    return new Result(tip.name(), changeset, sequence);
  }

  /** Returns the commits that have the files of a changeset, one for each, in ascending order. */
  private List<Target> matchCommits(ObjectId tip, long originalSequence, long tipSequence)
      throws IOException, InterruptedException {
    List<ObjectId> commits = git.listCommits(null, tip);
    int originalIndex =
        originalSequence == 0
            ? -1
            : commits.indexOf(
                ObjectId.fromString(
                    requireNonNull(
                            readHeader(originalSequence).changeset().description().gitCommit())
                        .hex()));
    long sequence = originalIndex < 0 ? 0 : originalSequence;
    List<Target> targets = new ArrayList<>();
    for (ObjectId commit : commits.subList(originalIndex + 1, commits.size())) {
      // A commit of a full export has only its position.
      Changesets.Header header = findSource(commit);
      header = header != null ? header : readHeader(Math.min(sequence + 1, tipSequence));
      long matchedSequence = header.changeset().getLandedSequence();
      if (matchedSequence >= Math.max(1, sequence) && hasSameTree(commit, header.id())) {
        if (!targets.isEmpty() && targets.getLast().mainSequence() == matchedSequence) {
          targets.removeLast();
        }
        targets.add(new Target(toGitId(commit), matchedSequence));
        sequence = matchedSequence;
      } else if (commit.equals(tip)) {
        throw PitonException.invalidRequest(
            "commit %s does not have the tree of sequence %d; update the mirror with `piton export` first"
                .formatted(commit.name(), matchedSequence));
      }
    }
    return targets;
  }

  /** Returns the landed changeset that the commit's trailer names, or that it was imported as. */
  private Changesets.@Nullable Header findSource(ObjectId commit) throws IOException {
    ChangesetId named = git.readTrailer(commit);
    Changeset changeset =
        named == null ? null : Changesets.findIfPresent(() -> repository.readChangeset(named));
    if (named != null && changeset != null && changeset.isOnMain()) {
      return new Changesets.Header(named, changeset);
    }
    ChangesetId imported =
        Changesets.findIfPresent(() -> repository.resolveGitCommit(new GitCommitId(commit.name())));
    return imported == null
        ? null
        : new Changesets.Header(
            imported, Retries.sendRequest(() -> repository.readChangeset(imported)));
  }

  private boolean hasSameTree(ObjectId commit, ChangesetId changeset) throws IOException {
    return Retries.sendRequest(() -> GitArchive.READ_TREE_ID.call(repository, changeset))
        .equals(toGitId(git.readTreeId(commit)));
  }

  private GitArchive.Anchor uploadAnchor(List<Target> targets) throws IOException {
    long first = targets.getFirst().mainSequence();
    int count = Math.toIntExact(targets.getLast().mainSequence() - first + 1);
    ByteBuffer ids = ByteBuffer.allocate(Math.multiplyExact(count, GitId.SIZE_BYTES));
    for (Target target : targets) {
      target.id().writeTo(ids.position((int) (target.mainSequence() - first) * GitId.SIZE_BYTES));
    }
    BlobId id = new BlobId(Digest.compute(ids.array()));
    BlobRef blob =
        Retries.sendRequest(
            () -> repository.putBlob(caller, id, new ByteArrayInputStream(ids.array())));
    return new GitArchive.Anchor(first, blob);
  }

  private Changesets.Header readHeader(long sequence) throws IOException {
    if (sequence == 0) {
      throw PitonException.invalidRequest("main is empty, so no branch mirrors it");
    }
    return Changesets.readHistory(
            repository, HistoryQuery.ofLastChange(RepositoryPath.ROOT, sequence))
        .getFirst();
  }

  private static GitId toGitId(ObjectId id) {
    return GitId.parse(id.name());
  }
}
