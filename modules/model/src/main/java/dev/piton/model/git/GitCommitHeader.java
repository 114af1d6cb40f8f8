package dev.piton.model.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.model.Decoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The lines of a commit that its ancestry needs. */
public record GitCommitHeader(GitId tree, List<GitId> parents) {
  private static final int HEX_LENGTH = 2 * GitId.SIZE_BYTES;

  public static GitCommitHeader parse(byte[] content) {
    Decoder.check(hasIdLine(content, 0, "tree "), "a Git commit does not start with its tree");
    int offset = "tree ".length();
    GitId tree = parseId(content, offset);
    List<GitId> parents = new ArrayList<>(1);
    while (hasIdLine(content, offset + HEX_LENGTH + 1, "parent ")) {
      offset += HEX_LENGTH + 1 + "parent ".length();
      parents.add(parseId(content, offset));
    }
    return new GitCommitHeader(tree, List.copyOf(parents));
  }

  /** Returns the committer's time in seconds since the Unix epoch; 0 if it is malformed. */
  public static long parseCommitTime(byte[] content) {
    // Only LF ends a header: an identity may contain CR.
    return Arrays.stream(new String(content, ISO_8859_1).split("\n", -1))
        .takeWhile(line -> !line.isEmpty())
        .filter(line -> line.startsWith("committer "))
        .mapToLong(line -> GitIdentity.parse(line).time().toEpochSecond())
        .findFirst()
        .orElse(0);
  }

  private static boolean hasIdLine(byte[] content, int offset, String prefix) {
    return offset + prefix.length() + HEX_LENGTH < content.length
        && new String(content, offset, prefix.length(), ISO_8859_1).equals(prefix);
  }

  private static GitId parseId(byte[] content, int offset) {
    return GitId.parse(new String(content, offset, HEX_LENGTH, ISO_8859_1));
  }
}
