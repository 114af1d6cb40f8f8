package dev.piton.api;

import dev.piton.model.Description;
import dev.piton.model.git.GitIdentity;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The committer that a changeset keeps of the Git commit from which it was imported. */
public final class GitCommitter {
  private static final Pattern HEADER_END = Pattern.compile("> ([0-9]{1,14}) [+-][0-9]{4}$");

  private GitCommitter() {}

  /**
   * Returns when a changeset entered history. An imported commit's own time is its author's, which
   * can be long before its parent's.
   */
  public static Instant getCommitTime(Description description) {
    Matcher header =
        HEADER_END.matcher(
            description.extensions().getOrDefault(GitIdentity.COMMITTER_EXTENSION, ""));
    return header.find()
        ? Instant.ofEpochSecond(Long.parseLong(header.group(1)))
        : description.time().toInstant();
  }
}
