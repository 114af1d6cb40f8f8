package dev.piton.remote;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.RequestContext;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.remote.push.PushedStack;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A view and the boundary of a shallow clone have no parent in the client. A rebase onto a later
 * one replays such a commit as an addition of all its files, which restores those that were
 * deleted.
 */
final class ReplayedSnapshots {
  private ReplayedSnapshots() {}

  /**
   * Throws INVALID_REQUEST for a commit with a trailer, which in a view's clone only views have.
   */
  static void checkView(PushedStack stack) {
    for (PushedStack.Commit commit : stack.commits()) {
      if (RepositoryBases.findTrailer(commit) != null) {
        throw createError(commit, "an earlier view");
      }
    }
  }

  /** Throws INVALID_REQUEST for a commit with the author, date and message of a boundary. */
  static void checkShallow(PushedStack stack, List<GitId> shallowCommits, GitIndex index) {
    if (shallowCommits.isEmpty() || stack.commits().isEmpty()) {
      return;
    }
    Map<Digest, PushedStack.Commit> commits = new HashMap<>();
    stack.commits().forEach(commit -> commits.put(computeAuthorship(commit.content()), commit));
    for (GitObject object :
        RequestContext.getCurrent()
            .computeWithMemory(
                () -> index.findAllObjects(shallowCommits, GitIndex.Absence.NO_COMMIT_OF_MAIN))) {
      if (object instanceof GitObject.Commit boundary) {
        PushedStack.Commit commit = commits.get(computeAuthorship(boundary.content()));
        if (commit != null) {
          throw createError(commit, "the shallow commit " + boundary.id());
        }
      }
    }
  }

  /** Digests what a rebase keeps of a commit. It may strip whitespace from the message. */
  private static Digest computeAuthorship(byte[] content) {
    String[] parts = new String(content, ISO_8859_1).split("\n\n", 2);
    String author =
        Stream.of(parts[0].split("\n", -1))
            .filter(line -> line.startsWith("author "))
            .findFirst()
            .orElse("");
    String message = parts.length == 1 ? "" : parts[1].replaceAll("\\s", "");
    return Digest.compute((author + message).getBytes(ISO_8859_1));
  }

  private static PitonException createError(PushedStack.Commit commit, String snapshot) {
    return PitonException.invalidRequest(
        ("commit %s replays %s, and so may restore deleted files; drop it with git rebase --onto"
                + " %1$s~1 %1$s, or give it a message of its own")
            .formatted(commit.id(), snapshot));
  }
}
