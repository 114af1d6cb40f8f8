package dev.piton.workspace.state;

import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The top of the stack that a workspace has committed on its pending land, while it could not move
 * there. It is stored as {@link WorkspaceState#landedMessage}, which keeps the state's format.
 *
 * @param paths the files of every draft of the stack
 */
public record UnmovedDraft(ChangesetId id, List<RepositoryPath> paths) {
  private static final String PREFIX = "unmoved-draft:";
  private static final Pattern FORMAT =
      Pattern.compile(PREFIX + "([0-9a-f]{64})\0(.*)", Pattern.DOTALL);

  public static @Nullable UnmovedDraft findDraft(WorkspaceState state) {
    Matcher matcher = FORMAT.matcher(String.valueOf(state.landedMessage()));
    return matcher.matches()
        ? new UnmovedDraft(ChangesetId.parse(matcher.group(1)), Text.parsePaths(matcher.group(2)))
        : null;
  }

  public String encode() {
    return PREFIX + id + paths.stream().map(path -> "\0" + path).collect(Collectors.joining());
  }
}
