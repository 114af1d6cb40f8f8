package dev.piton.model.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Description;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.GitPathRule;
import dev.piton.model.TreeValue;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a changeset's description and entries are spelled in Git, for the Git remote and for export.
 * Frozen, together with {@link GitPathRule} and {@link dev.piton.model.GitContentRule}: {@code
 * GitMappingTest} pins the results.
 */
public final class GitMapping {
  /** The extension that keeps an {@code encoding} header which names UTF-8. */
  public static final String ENCODING_EXTENSION = "git.encoding";

  /** Starts the substitute of a name that Git rejects. */
  public static final String SUBSTITUTE_PREFIX = "%git%";

  private GitMapping() {}

  /** Returns a commit's bytes. Only a commit that was imported has a message without a trailer. */
  public static byte[] formatCommit(
      GitId tree, @Nullable GitId parent, Description description, String message) {
    return ("tree " + tree + "\n" + (parent == null ? "" : "parent " + parent + "\n"))
        .concat(formatHeaders(description) + "\n" + formatMessage(message))
        .getBytes(UTF_8);
  }

  /** Returns the lines that follow a commit's parent. */
  public static String formatHeaders(Description description) {
    Map<String, String> extensions = description.extensions();
    String author =
        extensions.getOrDefault(
            GitIdentity.AUTHOR_EXTENSION,
            new GitIdentity(description.author(), description.time()).formatHeader());
    String committer = extensions.getOrDefault(GitIdentity.COMMITTER_EXTENSION, author);
    String encoding = extensions.get(ENCODING_EXTENSION);
    return ("author " + GitIdentity.repairHeader(author) + "\n")
        + ("committer " + GitIdentity.repairHeader(committer) + "\n")
        + (encoding == null ? "" : "encoding " + encoding + "\n");
  }

  /** Git's tools end a message at NUL, and its object check rejects one. */
  public static String formatMessage(String message) {
    return message.replace('\0', '\ufffd');
  }

  /** Returns the mode in Git: a submodule without a valid commit is a file. */
  public static FileMode getMode(TreeValue value) {
    return value instanceof TreeValue.Submodule(GitCommitId commit)
            && GitId.findValid(commit) == null
        ? FileMode.FILE
        : value.mode();
  }

  public static String formatMode(FileMode mode) {
    return switch (mode) {
      case FILE -> "100644";
      case EXECUTABLE -> "100755";
      case SYMLINK -> "120000";
      case SUBMODULE -> "160000";
      case DIRECTORY -> "40000";
    };
  }

  /** Returns the content of the file that stands for a submodule without a valid commit. */
  public static String formatInvalidSubmodule(GitCommitId commit) {
    return "Subproject commit " + commit + "\n";
  }

  /**
   * Returns the name in a Git tree. It depends on no other object, so a hashed name is substituted.
   *
   * @param mode that of {@link #getMode}; DIRECTORY for a file whose content Git rejects
   */
  public static byte[] formatName(String name, FileMode mode) {
    char first = name.charAt(0);
    if (first < 0x80
        && first != '.'
        && first != '%'
        && name.indexOf('~') < 0
        && name.indexOf('\\') < 0) {
      return name.getBytes(UTF_8);
    }
    String gitName = new String(GitNames.unescapeName(name), ISO_8859_1);
    boolean isSubstituted = GitNames.isHashedName(name) || needsSubstitute(gitName, mode);
    return (isSubstituted ? formatSubstitute(gitName) : gitName).getBytes(ISO_8859_1);
  }

  /**
   * A name that has the prefix already gets it again, so that no two names collide. Each char of
   * {@code gitName} is one byte.
   */
  public static boolean needsSubstitute(String gitName, FileMode mode) {
    String text = new String(gitName.getBytes(ISO_8859_1), UTF_8);
    // Git's HFS+ comparison takes malformed UTF-8 for the end of the name.
    int malformedIndex = text.indexOf('\ufffd');
    return gitName.startsWith(SUBSTITUTE_PREFIX)
        || gitName.equals(".")
        || gitName.equals("..")
        || GitPathRule.isRejectedName(text, mode)
        || (malformedIndex > 0
            && !gitName.equals(new String(text.getBytes(UTF_8), ISO_8859_1))
            && GitPathRule.isRejectedName(text.substring(0, malformedIndex), mode));
  }

  public static String formatSubstitute(String gitName) {
    return SUBSTITUTE_PREFIX + gitName.replace("%", "%25").replace("\\", "%5C");
  }
}
