package dev.piton.store.land;

import dev.piton.api.HistoryQuery;
import dev.piton.api.Tip;
import dev.piton.model.BlobRef;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.GitContentRule;
import dev.piton.model.GitPathRule;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.SymlinkTargets;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.store.storage.Storage;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What a change or a draft must satisfy so that main can be checked out, archived and exported, and
 * so that its guards are effective. Imports and deletions are exempt. Thread-safe.
 */
final class WriteRules {
  /** The syntax of globs, of Git's pathspecs, and of recursive targets in Bazel and Go. */
  private static final Pattern PATTERN_SYNTAX =
      Pattern.compile("[*?]|\\[[^\\[\\]]+]|\\{[^{},]*,|^[:!^]|(?:^|/)\\.\\.\\.\\z");

  private static final Pattern EXPORTABLE_COMMIT = Pattern.compile("(?!0{40})[0-9a-f]{40}");

  private final Storage storage;

  WriteRules(Storage storage) {
    this.storage = storage;
  }

  /**
   * Throws INVALID_REQUEST or REDACTED. {@code pendingObjects} is the file's content, unless that
   * is stored.
   */
  void checkFile(FileChange file, List<StoredObject> pendingObjects) {
    if (file.value() == null) {
      return;
    }
    // First, since the rejections below may quote the content.
    storage
        .getPolicies()
        .getApplied()
        .getPolicy()
        .redactions()
        .checkFile(file.path(), file.value());
    GitPathRule.checkPath(file.path(), file.value().mode());
    String violation =
        GitContentRule.findViolation(
            file.path().getName(),
            file.value(),
            id -> storage.getObjects().createReader(pendingObjects).apply(id));
    if (violation != null) {
      throw PitonException.invalidRequest(
          "path=%s has content that Git rejects: %s"
              .formatted(PitonException.quoteValue(file.path().toString()), violation));
    }
    if (file.value() instanceof TreeValue.File(FileMode mode, BlobRef blob)
        && mode == FileMode.SYMLINK) {
      SymlinkTargets.checkSize(file.path(), blob.sizeBytes());
      SymlinkTargets.checkTarget(
          file.path(), storage.getObjects().createReader(pendingObjects).apply(blob.id()).decode());
    } else if (file.value() instanceof TreeValue.Submodule(GitCommitId commit)
        && !EXPORTABLE_COMMIT.matcher(commit.toString()).matches()) {
      throw PitonException.invalidRequest(
          "the submodule at path=%s has blob=%s, which is not the SHA-1 id of a Git commit"
              .formatted(PitonException.quoteValue(file.path().toString()), commit));
    }
  }

  /**
   * Throws INVALID_REQUEST for a required path that looks like a pattern, unless it is known to be
   * literal: it is in {@code root}, overlaps the sorted {@code ownPaths}, or was on main through
   * {@code tip}.
   */
  void checkRequiredPaths(
      List<RepositoryPath> requiredPaths, TreeId root, List<RepositoryPath> ownPaths, Tip tip) {
    for (RepositoryPath path : requiredPaths) {
      if (hasPatternSyntax(path)
          && storage.getObjects().findValue(root, path) == null
          && !SortedPaths.hasOverlap(ownPaths, path)
          && storage
              .getHistory()
              .readHistory(HistoryQuery.ofLastChange(path, tip.sequence()))
              .isEmpty()) {
        throw PitonException.invalidRequest(
            "require_unchanged="
                + PitonException.quoteValue(path.toString())
                + " does not exist and looks like a pattern; name a file or a directory exactly");
      }
    }
  }

  static boolean hasPatternSyntax(RepositoryPath path) {
    return PATTERN_SYNTAX.matcher(path.toString()).find();
  }
}
