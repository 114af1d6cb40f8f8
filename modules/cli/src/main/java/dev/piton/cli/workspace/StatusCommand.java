package dev.piton.cli.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Repository;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.cli.read.ChangesetText;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.EarlierLands;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.WorkspaceState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "List the workspace's local changes.")
public final class StatusCommand implements Subcommand {
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);

  /**
   * {@code mode} is null for a deletion, {@code oldMode} for an addition, and {@code from} unless
   * renamed.
   */
  record File(
      RepositoryPath path,
      String status,
      @Nullable String mode,
      @Nullable String oldMode,
      @Nullable RepositoryPath from) {}

  record Move(RepositoryPath from, String to) {}

  record Report(
      ChangesetId changeset,
      @Nullable Long sequence,
      @Nullable String branch,
      @Nullable ChangesetId landedAs,
      List<RepositoryPath> paths,
      List<File> files,
      List<RepositoryPath> unresolved,
      List<Move> possibleMoves,
      List<RepositoryPath> masked,
      List<RepositoryPath> outside,
      List<RepositoryPath> nested,
      List<RepositoryPath> exposed,
      List<String> unsupported,
      boolean pendingLand) {}

  @Option(
      names = {"-s", "--short", "--porcelain"},
      description = "Print only the changes, as Git prints staged ones.")
  private boolean isShort;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    Workspaces.runInWorkspace(
        invocation,
        workspace -> {
          WorkspaceState state = workspace.getState();
          WorkspaceStatus status = workspace.getStatus();
          Report report =
              new Report(
                  state.base().changeset(),
                  state.base().sequence(),
                  state.base().branch(),
                  state.base().isDraft() ? findLanding(workspace) : null,
                  state.paths(),
                  listFiles(status),
                  status.unresolvedPaths(),
                  status.uncertainMoves().entrySet().stream()
                      .map(move ->
                          new Move(
                              move.getKey(), WorkspaceStatus.formatMoveTarget(move.getValue())))
                      .toList(),
                  List.copyOf(status.masks().keySet()),
                  status.scan().outsidePaths(),
                  status.scan().nestedPaths(),
                  status.scan().exposedPaths(),
                  // Such a name has unpaired surrogates, which JSON cannot hold.
                  status.scan().unsupportedPaths().stream()
                      .map(path -> new String(path.getBytes(UTF_8), UTF_8))
                      .toList(),
                  state.pendingLand() != null);
          if (json.isEnabled()) {
            invocation.getStdout().printJson(report);
          } else if (isShort) {
            printShort(invocation.getStdout(), report);
          } else {
            printText(invocation.getStdout(), report, state.base());
          }
          workspace.getRebootReview().markRebootReported();
          workspace.getMarks().markReported(status.uncertainMoves().keySet());
        });
  }

  /** Returns null if the server does not answer soon, since a status needs none. */
  private static @Nullable ChangesetId findLanding(Workspace workspace) {
    ChangesetId draft = workspace.getState().base().changeset();
    Repository repository;
    try {
      repository = workspace.getRepository();
    } catch (CommandException | PitonException _) {
      return null;
    }
    FutureTask<@Nullable ChangesetId> lookup =
        new FutureTask<>(() -> EarlierLands.findLanding(repository, draft));
    Thread.ofVirtual().start(lookup);
    try {
      return lookup.get(LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      return null;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return null;
    } finally {
      lookup.cancel(true);
    }
  }

  static List<File> listFiles(WorkspaceStatus status) {
    Set<LocalChange> renamed = Set.copyOf(status.renameSources().values());
    List<File> files = new ArrayList<>();
    for (LocalChange change : status.scan().changes()) {
      LocalChange source = status.renameSources().get(change.path());
      FileVersion base = source == null ? change.base() : source.base();
      if (!renamed.contains(change)) {
        files.add(
            new File(
                change.path(),
                source != null
                    ? "renamed"
                    : base == null ? "added" : change.mode() == null ? "deleted" : "modified",
                change.mode() == null ? null : change.mode().getWireName(),
                base == null ? null : base.mode().getWireName(),
                source == null ? null : source.path()));
      }
    }
    return files;
  }

  static String formatFile(File file) {
    boolean isModeChanged =
        file.mode() != null && file.oldMode() != null && !file.mode().equals(file.oldMode());
    return ChangesetText.formatStatus(file.status(), file.path(), file.from())
        + (isModeChanged ? " (" + file.oldMode() + " -> " + file.mode() + ")" : "");
  }

  static String formatLine(String status, Object path) {
    return ChangesetText.formatStatus(status, path, null);
  }

  /** Files that a commit leaves out are untracked, in Git's terms. */
  private static void printShort(Output output, Report report) {
    Set<RepositoryPath> unresolved = new TreeSet<>(report.unresolved());
    for (File file : report.files()) {
      String code =
          unresolved.remove(file.path())
              ? "UU"
              : Character.toUpperCase(file.status().charAt(0)) + " ";
      output.printLine(
          code
              + " "
              + (file.from() == null ? "" : TerminalText.quotePath(file.from()) + " -> ")
              + TerminalText.quotePath(file.path()));
    }
    unresolved.forEach(path -> output.printLine("UU " + TerminalText.quotePath(path)));
    Stream.of(report.outside(), report.nested(), report.exposed(), report.unsupported())
        .flatMap(List::stream)
        .forEach(path -> output.printLine("?? " + TerminalText.quotePath(path)));
  }

  private static void printText(Output output, Report report, Base base) {
    output.printLine(
        (base.isDraft() ? "At draft " : "At changeset ")
            + report.changeset()
            + (report.sequence() == null ? "" : " (sequence " + report.sequence() + ")")
            + (base.branch() == null
                ? ""
                : " on branch " + TerminalText.escapeLine(base.branch())));
    if (report.landedAs() != null) {
      output.printLine(
          "It has landed as "
              + report.landedAs()
              + "; piton update moves to "
              + TerminalText.escapeLine(base.describeBranch())
              + ".");
    }
    if (report.pendingLand()) {
      output.printLine("A land is not settled; run piton land again.");
    }
    report.files().forEach(file -> output.printLine(formatFile(file)));
    report.unresolved().forEach(path -> output.printLine(formatLine("unresolved", path)));
    report.masked().forEach(path -> output.printLine(formatLine("masked", path)));
    report.outside().forEach(path -> output.printLine(formatLine("outside", path)));
    report.nested().forEach(path -> output.printLine(formatLine("nested", path)));
    report.exposed().forEach(path -> output.printLine(formatLine("exposed", path)));
    report.unsupported().forEach(path -> output.printLine(formatLine("unsupported", path)));
  }
}
