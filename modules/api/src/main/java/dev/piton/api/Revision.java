package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import java.util.List;

/** A name for a changeset: main, an id, a sequence number or a Git commit. */
public sealed interface Revision {
  static Revision main() {
    return new Main();
  }

  record Main() implements Revision {
    @Override
    public String toString() {
      return "main";
    }
  }

  record Id(ChangesetId id) implements Revision {
    @Override
    public String toString() {
      return id.toString();
    }
  }

  record Sequence(long sequence) implements Revision {
    @Override
    public String toString() {
      return Long.toString(sequence);
    }
  }

  record GitCommit(GitCommitId commit) implements Revision {
    private static final String PREFIX = "git:";

    @Override
    public String toString() {
      return PREFIX + commit;
    }

    /** An imported commit resolves without the Git index, which may lag or not exist yet. */
    private ChangesetId resolveCommit(Repository repository) {
      GitId id = GitId.findValid(commit);
      GitIndex index = repository.getGitIndex();
      GitObject object = id == null ? null : index.peekObject(id);
      if (object instanceof GitObject.Commit cached && cached.changeset() != null) {
        return cached.changeset();
      }
      try {
        return repository.resolveGitCommit(commit);
      } catch (PitonException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND || id == null) {
          throw e;
        }
      }
      if (index.findObjects(List.of(id), GitIndex.Absence.NO_COMMIT).getFirst()
              instanceof GitObject.Commit found
          && found.changeset() != null) {
        return found.changeset();
      }
      throw PitonException.notFound(
          "rev=%s is not the commit of a changeset or a draft; one of a side branch has none"
              .formatted(this));
    }
  }

  /** Throws INVALID_REQUEST for any other text. */
  static Revision parse(String text) {
    if (text.equals("main")) {
      return main();
    }
    if (text.startsWith(GitCommit.PREFIX)) {
      try {
        return new GitCommit(new GitCommitId(text.substring(GitCommit.PREFIX.length())));
      } catch (PitonException _) {
        throw PitonException.invalidRequest(
            "rev=%s is not git: and a full commit id in lowercase; `git rev-parse` expands a short one"
                .formatted(PitonException.quoteValue(text)));
      }
    }
    if (text.length() == 2 * Digest.SIZE_BYTES) {
      return new Id(ChangesetId.parse(text));
    }
    if (!text.isEmpty()
        && text.length() <= 18
        && text.chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
      return new Sequence(Long.parseLong(text));
    }
    throw PitonException.invalidRequest(
        "rev="
            + PitonException.quoteValue(text)
            + " is not main, a changeset id, a sequence number or git:COMMIT");
  }

  /** As {@link #resolveId(Repository)}, letting a cache prefetch during a read of main. */
  default ChangesetId resolveId(Repository repository, MainRequest request) {
    return this instanceof Main
        ? repository.readMain(request).tip().changeset()
        : resolveId(repository);
  }

  /** Returns the id, without checking that a given id exists. */
  default ChangesetId resolveId(Repository repository) {
    return switch (this) {
      case Main _ -> repository.readMain().changeset();
      case Id id -> id.id();
      case Sequence sequence -> repository.resolveSequence(sequence.sequence());
      case GitCommit commit -> commit.resolveCommit(repository);
    };
  }
}
