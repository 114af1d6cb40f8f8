package dev.piton.remote.push;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pushed commits that Piton lacks, lowest first.
 *
 * @param commits empty if the pushed commit is that of {@code base}
 */
public record PushedStack(GitId tip, PushBase base, List<Commit> commits) {
  /** A commit of the pack. */
  public record Commit(GitId id, GitCommitHeader header, byte[] content) {}

  /** Finds the commits that a URL knows. */
  public interface BaseFinder {
    /**
     * Returns the first of {@code ids} that is known, or null. Throws if that cannot be a base.
     * {@code commits} has the content of a prefix of {@code ids}.
     */
    @Nullable PushBase findBase(List<GitId> ids, List<Commit> commits);
  }

  /** Follows first parents from {@code tip} to the nearest known commit, or to genesis. */
  public static PushedStack findStack(GitId tip, ReceivedPack pack, BaseFinder finder) {
    List<GitId> ids = new ArrayList<>();
    List<Commit> commits = new ArrayList<>();
    for (GitId id = tip; id != null && ids.size() <= Limits.MAX_STACK_DRAFT_COUNT; ) {
      ids.add(id);
      byte[] content = pack.findContent(id, GitType.COMMIT);
      if (content == null) {
        break;
      }
      GitCommitHeader header = parseHeader(id, content);
      commits.add(new Commit(id, header, content));
      id = header.parents().isEmpty() ? null : header.parents().getFirst();
    }
    PushBase base = finder.findBase(ids, commits);
    for (int index = 0; index < ids.size(); index++) {
      if (base != null && base.commit().equals(ids.get(index))) {
        return new PushedStack(tip, base, commits.subList(0, index).reversed());
      }
      if (index == commits.size()) {
        throw createUnknownBaseError(ids.get(index));
      }
      if (commits.get(index).header.parents().size() > 1) {
        throw PitonException.invalidRequest(
            "commit %s is a merge, and main is linear; run git pull --rebase"
                .formatted(ids.get(index)));
      }
    }
    Limits.checkLimit("pushed commit count", commits.size(), Limits.MAX_STACK_DRAFT_COUNT);
    return new PushedStack(tip, PushBase.GENESIS, commits.reversed());
  }

  private static GitCommitHeader parseHeader(GitId id, byte[] content) {
    try {
      return GitCommitHeader.parse(content);
    } catch (CorruptDataException _) {
      throw PitonException.invalidRequest("commit " + id + " is malformed");
    }
  }

  static PitonException createUnknownBaseError(GitId id) {
    return PitonException.notFound(
        ("the push builds on commit %s, which is not a commit of main or of a draft at this URL;"
                + " rebase onto main")
            .formatted(id));
  }
}
