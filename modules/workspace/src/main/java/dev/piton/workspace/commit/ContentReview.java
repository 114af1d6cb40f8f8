package dev.piton.workspace.commit;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.MaskedPaths;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.WorkspaceException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Stops a commit of what the user did not intend. Each refusal records the paths that it names. */
final class ContentReview {
  private ContentReview() {}

  /** Throws if a file within the request's paths, or a {@code .gitignore} above them, is masked. */
  static void checkNoMasks(Workspace workspace, WorkspaceStatus status, CommitRequest request) {
    Map<RepositoryPath, MaskedPaths.Mask> masks =
        MaskedPaths.selectMasks(status.masks(), request.paths());
    if (masks.isEmpty()) {
      return;
    }
    workspace.getMarks().markReported(masks.keySet());
    Set<RepositoryPath> maskPaths = new TreeSet<>();
    masks.values().forEach(mask -> maskPaths.add(mask.path()));
    boolean hasMount = masks.values().stream().anyMatch(mask -> !mask.isSpecial());
    throw new WorkspaceException(
        "the files %s are masked by a special file or a mount point at %s; nothing was committed. Remove that, or name the PATHs to commit%s"
            .formatted(
                WorkspaceException.describePaths(masks.keySet()),
                WorkspaceException.describePaths(maskPaths),
                hasMount
                    ? "; if you changed a mounted file, piton add --force PATH confirms it, and once the mount is gone, piton discard PATH restores the files"
                    : ""));
  }

  /** The request's confirmation covers only the moves that a command has reported. */
  static void checkMoves(Workspace workspace, WorkspaceStatus status, CommitRequest request) {
    Map<RepositoryPath, RepositoryPath> moves = status.uncertainMoves();
    if (moves.isEmpty()
        || (request.isResolved() && workspace.getMarks().areReported(moves.keySet()))) {
      return;
    }
    workspace.getMarks().markReported(moves.keySet());
    throw new PitonException(
        ErrorCode.CONFLICT,
        ("the missing files %s may have moved to %s, which would be left out; nothing was committed."
                + " To keep them, use piton add --force PATH if it is ignored, piton update --add PATH if it is not checked out,"
                + " or name both paths. To commit their deletion alone, pass --resolved")
            .formatted(
                WorkspaceException.describePaths(moves.keySet()),
                WorkspaceException.describePaths(
                    moves.values().stream().map(WorkspaceStatus::formatMoveTarget).toList())));
  }

  /** Throws if Git would convert one of {@code changes}, and the user has not confirmed it. */
  static void checkNoConversions(
      Workspace workspace, WorkspaceStatus status, List<LocalChange> changes) {
    Map<RepositoryPath, String> conversions = workspace.findConversions(status, changes);
    if (conversions.isEmpty()) {
      return;
    }
    workspace.getMarks().markReported(conversions.keySet());
    throw new WorkspaceException(
        ("Git would convert %s by %s, and Piton stores a file as it is; nothing was committed."
                + " Convert or remove each file, or commit it unconverted with piton add --force PATH")
            .formatted(
                WorkspaceException.describePaths(conversions.keySet()),
                WorkspaceException.describePaths(new TreeSet<>(conversions.values()))));
  }
}
