package dev.piton.cli.read;

import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.PageRequest;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Warns of the paths of a query that do not exist, since an empty result for a mistyped path reads
 * as "nothing affected". A path that the result shows to exist costs no request. Not thread-safe.
 */
public final class AbsentPaths {
  private static final int MAX_NAMED_PATH_COUNT = 100;

  /** Brackets are omitted, since they are common in file names. */
  private static final Pattern PATHSPEC_SYNTAX = Pattern.compile("[*?]|^:[(!^]");

  private static final Pattern REVISION_SYNTAX =
      Pattern.compile(
          "^(?:master|@|(?:[A-Z]+_)?HEAD)$|^(?:origin|refs)/|@\\{|[~^][0-9!@]*$|^\\^|\\.\\.");

  private final Invocation invocation;
  private final Set<RepositoryPath> paths;
  private boolean isOnServer;

  public AbsentPaths(Invocation invocation, List<RepositoryPath> paths) {
    this.invocation = invocation;
    this.paths = new LinkedHashSet<>(paths);
    this.paths.remove(RepositoryPath.ROOT);
  }

  boolean isEmpty() {
    return paths.isEmpty();
  }

  /** Records that {@code file} and its ancestors exist. */
  public void removeFile(RepositoryPath file) {
    for (RepositoryPath path = file; !paths.isEmpty() && !path.isRoot(); path = path.getParent()) {
      paths.remove(path);
    }
  }

  public AbsentPaths removeIf(Predicate<RepositoryPath> exists) {
    paths.removeIf(exists);
    return this;
  }

  public AbsentPaths removePresentAt(Revision revision) {
    if (paths.isEmpty()) {
      return this;
    }
    isOnServer = true;
    Repository repository = invocation.getRepository();
    ChangesetId changeset = revision.resolveId(repository);
    PrefetchedTrees trees = PrefetchedTrees.fetchPaths(repository, changeset, List.copyOf(paths));
    TreeId root = trees.readChangeset(changeset).root();
    return removeIf(path -> trees.findValue(root, path) != null);
  }

  /** Throws the usage error of {@link #printWarnings} before a search prints anything. */
  public void rejectPatternsAt(Revision revision, String scope) {
    List<RepositoryPath> patterns = paths.stream().filter(AbsentPaths::isPattern).toList();
    new AbsentPaths(invocation, patterns).removePresentAt(revision).printWarnings(scope);
  }

  private static boolean isPattern(RepositoryPath path) {
    return PATHSPEC_SYNTAX.matcher(path.toString()).find();
  }

  /** Also removes the paths that an ancestor of {@code revision} had. */
  AbsentPaths removePresentUpTo(Revision revision) {
    removePresentAt(revision);
    // One query settles the usual case, in which none of the paths ever existed.
    boolean isSingle = paths.size() == 1;
    return paths.isEmpty() || !hasHistory(revision, List.copyOf(paths))
        ? this
        : removeIf(path -> isSingle || hasHistory(revision, List.of(path)));
  }

  private boolean hasHistory(Revision revision, List<RepositoryPath> selected) {
    return !RequestContext.getCurrent()
        .computeWithMemory(
            () -> invocation.getQueries().readLog(revision, selected, new PageRequest(1, null)))
        .changesets()
        .isEmpty();
  }

  /**
   * {@code scope} completes "does not exist". Throws a usage error for what Git would read as a
   * pattern, since the result then lacks what its user asked for.
   */
  public void printWarnings(String scope) {
    for (RepositoryPath path : paths) {
      if (isPattern(path)) {
        throw new CommandException(
            ExitCode.USAGE,
            "path=%s does not exist %s, and a path is not a pattern; name directories or files, and filter the output"
                .formatted(PitonException.quoteValue(path.toString()), scope));
      }
    }
    paths.stream().findFirst().ifPresent(path -> rejectRevision(path.toString(), scope));
    for (RepositoryPath path : paths.stream().limit(MAX_NAMED_PATH_COUNT).toList()) {
      invocation.printWarning(
          "path="
              + PitonException.quoteValue(path.toString())
              + " does not exist "
              + scope
              + "; a path starts at the repository root and is not a pattern");
    }
    if (paths.size() > MAX_NAMED_PATH_COUNT) {
      invocation.printWarning(
          (paths.size() - MAX_NAMED_PATH_COUNT) + " more paths do not exist " + scope);
    }
  }

  /** Git would take {@code text} for a revision, so an empty result would mislead. */
  private void rejectRevision(String text, String scope) {
    String advice =
        REVISION_SYNTAX.matcher(text).find()
            ? RevisionOption.FORMS
            : Stream.of("tag:" + text, "branch:" + text)
                .filter(this::isRef)
                .map(name -> "For that revision, write " + name + ".")
                .findFirst()
                .orElse(null);
    if (advice != null) {
      throw new CommandException(
          ExitCode.USAGE,
          "path=%s does not exist %s, and is not supported as a revision here. %s"
              .formatted(PitonException.quoteValue(text), scope, advice));
    }
  }

  private boolean isRef(String name) {
    // A workspace's own diff needs no server.
    if (!isOnServer) {
      return false;
    }
    try {
      Revision.parse(name).resolveId(invocation.getRepository());
      return true;
    } catch (PitonException _) {
      return false;
    }
  }
}
