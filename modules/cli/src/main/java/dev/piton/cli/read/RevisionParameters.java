package dev.piton.cli.read;

import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.RevisionPair;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.PathArguments;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.LogEntries;
import dev.piton.query.read.OffMainHistory;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Separates the revisions with which Git's parameters may start from the paths. As in Git, all
 * after {@code --} are paths. A name such as {@code main} is a path if there has ever been one.
 *
 * @param revisions ids or tips; both ends of a range
 * @param isRange whether they were written as {@code A..B}; for {@code A...B} the first is the
 *     common ancestor
 */
public record RevisionParameters(List<Revision> revisions, boolean isRange, List<String> rest) {
  private static final Pattern RANGE = Pattern.compile("(.*?)(\\.\\.\\.?)(.*)");

  /**
   * {@code parameters} are the last of {@code command}'s, and {@code maxCount} bounds the
   * revisions.
   */
  public static RevisionParameters parse(
      Invocation invocation, CommandSpec command, List<String> parameters, int maxCount) {
    List<String> arguments = command.commandLine().getParseResult().originalArgs();
    int separatorIndex = arguments.indexOf("--");
    int pathCount = separatorIndex < 0 ? 0 : arguments.size() - separatorIndex - 1;
    List<Revision> revisions = new ArrayList<>();
    while (revisions.size() < Math.min(maxCount, parameters.size() - pathCount)) {
      String text = parameters.get(revisions.size());
      Matcher range = RANGE.matcher(text);
      boolean isRange =
          revisions.isEmpty() && maxCount > 1 && range.matches() && !text.equals("..");
      Revision first = tryParse(invocation, isRange ? range.group(1) : text, isRange);
      Revision second = isRange ? tryParse(invocation, range.group(3), true) : first;
      if (first == null
          || second == null
          || (separatorIndex < 0 && !text.startsWith("HEAD") && isPath(invocation, text))) {
        break;
      }
      if (isRange) {
        RevisionPair pair =
            new RevisionPair(invocation.pinRevision(first), invocation.pinRevision(second))
                .pinSharedTip(invocation.getRepository());
        ChangesetId to = pair.to().resolveId(invocation.getRepository());
        Revision from = pair.from();
        if (range.group(2).length() == 3) {
          if (!command.name().equals("diff")) {
            throw new CommandException(
                ExitCode.USAGE, "A...B is supported only by diff; use A..B and B..A");
          }
          from =
              new Revision.Id(
                  findCommonAncestor(
                          invocation.getRepository(),
                          from.resolveId(invocation.getRepository()),
                          to)
                      .id());
        }
        return new RevisionParameters(
            List.of(from, new Revision.Id(to)), true, parameters.subList(1, parameters.size()));
      }
      revisions.add(first);
    }
    return new RevisionParameters(
        revisions, false, parameters.subList(revisions.size(), parameters.size()));
  }

  private static @Nullable Revision tryParse(
      Invocation invocation, String text, boolean isRangeEnd) {
    try {
      return invocation.parseRevision(text.isEmpty() && isRangeEnd ? "HEAD" : text);
    } catch (PitonException _) {
      return null;
    }
  }

  private static boolean isPath(Invocation invocation, String text) {
    Path root = invocation.findWorkspaceRoot();
    return (root != null && Files.exists(root.resolve(text), LinkOption.NOFOLLOW_LINKS))
        || new AbsentPaths(invocation, List.of(parsePath(text)))
            .removePresentUpTo(Revision.main())
            .isEmpty();
  }

  static LogEntries.Header findCommonAncestor(
      Repository repository, ChangesetId first, ChangesetId second) {
    OffMainHistory left = OffMainHistory.readHistory(repository, first);
    OffMainHistory right = OffMainHistory.readHistory(repository, second);
    int count = left.countCommon(right);
    return count > 0
        ? left.changesets().get(count - 1)
        : left.getForkSequence() < right.getForkSequence() ? left.fork() : right.fork();
  }

  public List<RepositoryPath> getPaths() {
    return rest.stream().map(RevisionParameters::parsePath).toList();
  }

  private static RepositoryPath parsePath(String text) {
    try {
      return PathArguments.parsePath(text);
    } catch (PitonException e) {
      throw new CommandException(ExitCode.USAGE, "PATH is invalid: " + e.getMessage(), e);
    }
  }
}
