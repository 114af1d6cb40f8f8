package dev.piton.git;

import dev.piton.model.PitonException;
import dev.piton.model.git.GitIdentity;
import java.util.List;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.ObjectChecker;
import org.eclipse.jgit.lib.ObjectId;

/** The author and the message of a pushed commit, decoded as an import decodes them. */
public record CommitText(String author, String message) {
  /** Throws INVALID_REQUEST if {@code content} is not a well-formed commit. */
  public static CommitText parse(byte[] content) {
    try {
      new ObjectChecker().checkCommit(content);
      GitCommit commit = GitCommit.parse(ObjectId.zeroId(), content, List.of());
      return new CommitText(
          GitIdentity.parse(commit.authorHeader().strip()).person(), commit.message());
    } catch (CorruptObjectException | IndexOutOfBoundsException e) {
      throw PitonException.invalidRequest("its headers are malformed: " + e.getMessage());
    }
  }
}
