package dev.piton.workspace.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Caller;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.WorkspaceException;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Describes the changeset to make of a workspace's local changes.
 *
 * @param message null only to land a draft with no further changes
 * @param isResolved confirms that the unresolved paths were reviewed
 * @param paths only the local changes at or below these are committed; empty for all
 * @param isSquash whether a land combines the stack into one changeset with {@code message}
 * @param branch where a land goes instead of the workspace's own branch; null for that
 */
public record CommitRequest(
    Caller caller,
    String author,
    @Nullable String message,
    List<RepositoryPath> requireUnchanged,
    boolean isResolved,
    List<RepositoryPath> paths,
    boolean isSquash,
    @Nullable String branch) {
  private static final Pattern JWT =
      Pattern.compile("[^.]+\\.((?:[\\w-]{4})*+(?:[\\w-]{2,3})?)\\.[^.]+");

  public CommitRequest {
    paths = paths.isEmpty() ? List.of(RepositoryPath.ROOT) : List.copyOf(paths);
  }

  public CommitRequest(
      Caller caller,
      String author,
      @Nullable String message,
      List<RepositoryPath> requireUnchanged,
      boolean isResolved,
      List<RepositoryPath> paths) {
    this(caller, author, message, requireUnchanged, isResolved, paths, false, null);
  }

  /** Commits every local change. */
  public CommitRequest(
      Caller caller,
      String author,
      @Nullable String message,
      List<RepositoryPath> requireUnchanged,
      boolean isResolved) {
    this(caller, author, message, requireUnchanged, isResolved, List.of());
  }

  CommitRequest withCaller(Caller newCaller) {
    return new CommitRequest(
        newCaller, author, message, requireUnchanged, isResolved, paths, isSquash, branch);
  }

  public CommitRequest withSquash(boolean newIsSquash) {
    return new CommitRequest(
        caller, author, message, requireUnchanged, isResolved, paths, newIsSquash, branch);
  }

  public CommitRequest withBranch(@Nullable String newBranch) {
    return new CommitRequest(
        caller, author, message, requireUnchanged, isResolved, paths, isSquash, newBranch);
  }

  /** Equal for a command and its rerun. */
  String computeCommandDigest() {
    Encoder encoder =
        new Encoder().writeString(author).writeString(requireNonNullElse(message, ""));
    for (List<RepositoryPath> list : List.of(paths, requireUnchanged)) {
      encoder.writeList(
          list.stream().sorted().distinct().toList(), (path, output) -> output.writePath(path));
    }
    if (isSquash) {
      encoder.writeBoolean(true);
    }
    if (branch != null) {
      encoder.writeByte(2).writeString(branch);
    }
    return Digest.compute(encoder.toByteArray()).toString();
  }

  /** Equal only for tokens with one subject and scope, whatever their expiry. */
  String computeClaimsDigest() {
    Matcher jwt = JWT.matcher(caller.token());
    String claims =
        jwt.matches()
            ? new String(Base64.getUrlDecoder().decode(jwt.group(1)), UTF_8)
            : caller.token();
    return Digest.compute(claims.replaceFirst("\"exp\":[0-9]+", "").getBytes(UTF_8)).toString();
  }

  boolean isPartial() {
    return !paths.contains(RepositoryPath.ROOT);
  }

  WorkspaceException createNoChangesError() {
    return new WorkspaceException(describeScope() + " has no changes to commit");
  }

  String describeScope() {
    return isPartial()
        ? "the selection " + WorkspaceException.describePaths(paths)
        : "the workspace";
  }
}
