package dev.piton.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A name for a changeset: main, an id, a sequence number, a Git commit, a tag or a branch. */
public sealed interface Revision {
  static Revision main() {
    return new Main();
  }

  /** Returns the tip of {@code branch}, or of main for null. */
  static Revision ofTip(@Nullable String branch) {
    return branch == null ? main() : new Branch(branch, null);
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

  record Tag(String name) implements Revision {
    private static final String PREFIX = "tag:";

    @Override
    public String toString() {
      return PREFIX + name;
    }
  }

  /**
   * The tip of a release branch.
   *
   * @param pinnedTip the result of an earlier read, which replaces another
   */
  record Branch(String name, @Nullable ChangesetId pinnedTip) implements Revision {
    private static final String PREFIX = "branch:";

    private static Revision parse(String text) {
      String[] parts = text.split(":", 2);
      Revision tip = ofTip(RefName.parseBranch(parts[0]));
      return parts.length == 1 ? tip : tip.pinTo(ChangesetId.parse(parts[1]));
    }

    @Override
    public String toString() {
      return PREFIX + name + (pinnedTip == null ? "" : ":" + pinnedTip);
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
      ChangesetId cached = id == null ? null : index.findCachedChangeset(repository, id);
      if (cached != null) {
        return cached;
      }
      try {
        return repository.resolveGitCommit(commit);
      } catch (PitonException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND || id == null) {
          throw e;
        }
      }
      Optional<ChangesetId> found;
      try {
        found = GitIndexService.findChangeset(index, id);
      } catch (PitonException e) {
        if (e.getCode() != ErrorCode.REDACTED) {
          throw e;
        }
        found = GitIndexService.FIND_CHANGESET.call(repository, id);
      }
      if (found.isPresent()) {
        return found.get();
      }
      throw PitonException.notFound(
          "rev=%s is not the commit of a changeset or a draft; one of a side branch has none"
              .formatted(this));
    }
  }

  /** The start of a changeset id, with a letter in it: digits alone are a sequence number. */
  record IdPrefix(String digits) implements Revision {
    private static final Pattern SYNTAX = Pattern.compile("(?=.*[a-f])[0-9a-f]{4,63}");

    public IdPrefix {
      if (!SYNTAX.matcher(digits).matches()) {
        throw PitonException.invalidRequest(
            "rev=" + PitonException.quoteValue(digits) + " is not the start of an id");
      }
    }

    @Override
    public String toString() {
      return digits;
    }
  }

  /** Git's {@code REV~N}. {@code base} is no ancestor itself. */
  record Ancestor(Revision base, long distance) implements Revision {
    private static final Pattern STEP = Pattern.compile("~([0-9]{1,15})?|\\^([01])?");
    private static final int MAX_STEP_COUNT = 100;

    private static Revision parse(String text, int suffixIndex) {
      long distance = 0;
      Matcher step = STEP.matcher(text);
      for (int index = suffixIndex, count = 0; index < text.length(); index = step.end(), count++) {
        if (count == MAX_STEP_COUNT || !step.region(index, text.length()).lookingAt()) {
          throw PitonException.invalidRequest(
              "rev="
                  + PitonException.quoteValue(text)
                  + " has an unsupported suffix; a changeset has one parent, so use ~N or ^");
        }
        distance +=
            Long.parseLong(
                requireNonNullElse(step.group(1), requireNonNullElse(step.group(2), "1")));
      }
      return new Ancestor(Revision.parse(text.substring(0, suffixIndex)), distance);
    }

    private ChangesetId resolveAncestor(Repository repository) {
      ChangesetId id = base.resolveId(repository);
      for (long remaining = distance; remaining > 0; remaining--) {
        RequestContext.getCurrent().checkDeadline();
        Changeset changeset = repository.readChangeset(id);
        if (changeset.isOnMain()) {
          if (remaining > changeset.getLandedSequence()) {
            throw PitonException.notFound("rev=" + this + " precedes the first changeset");
          }
          return repository.resolveSequence(changeset.getLandedSequence() - remaining);
        }
        id = requireNonNull(changeset.parent());
      }
      return id;
    }

    @Override
    public String toString() {
      return base + "~" + distance;
    }
  }

  /** Throws INVALID_REQUEST for any other text. */
  static Revision parse(String text) {
    if (text.equals("main")) {
      return main();
    }
    // No name of a tag or a branch has either character.
    int suffixIndex = text.replace('^', '~').indexOf('~');
    if (suffixIndex > 0) {
      return Ancestor.parse(text, suffixIndex);
    }
    if (text.startsWith(Tag.PREFIX)) {
      return new Tag(RefName.ofTag(text.substring(Tag.PREFIX.length())).name());
    }
    if (text.startsWith(Branch.PREFIX)) {
      return Branch.parse(text.substring(Branch.PREFIX.length()));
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
    if (IdPrefix.SYNTAX.matcher(text).matches()) {
      return new IdPrefix(text);
    }
    throw PitonException.invalidRequest(
        "rev="
            + PitonException.quoteValue(text)
            + " is not main, a changeset id or its start, a sequence number, git:COMMIT, tag:NAME or branch:NAME");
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
      case IdPrefix prefix -> IdPrefixes.resolvePrefix(repository, prefix);
      case Ancestor ancestor -> ancestor.resolveAncestor(repository);
      case Sequence sequence -> repository.resolveSequence(sequence.sequence());
      case GitCommit commit -> commit.resolveCommit(repository);
      case Tag tag -> RefService.readRef(repository, RefName.ofTag(tag.name())).changeset();
      case Branch(String name, ChangesetId pinnedTip) ->
          pinnedTip != null
              ? pinnedTip
              : RefService.readRef(repository, RefName.ofBranch(name)).changeset();
    };
  }

  /** Returns the release branch that this names or goes back from, or null. */
  default @Nullable String findBranch() {
    return switch (this) {
      case Branch branch -> branch.name();
      case Ancestor ancestor -> ancestor.base().findBranch();
      default -> null;
    };
  }

  /** Returns whether a land can change the result of {@link #resolveId}. */
  default boolean isMoving() {
    return this instanceof Main
        || (this instanceof Ancestor ancestor && ancestor.base().isMoving())
        || (this instanceof Branch branch && branch.pinnedTip() == null);
  }

  /** Returns a revision that resolves to {@code id}, and names the same branch. */
  default Revision pinTo(ChangesetId id) {
    String branch = findBranch();
    return branch != null ? new Branch(branch, id) : new Id(id);
  }

  /** Resolves this once, for a request that may be repeated. */
  default Revision pinIn(Repository repository) {
    return pinTo(resolveId(repository));
  }
}
