package dev.piton.workspace.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.EntryCursor;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * A large workspace's substitute, which is kept in the staging container for its next checkout.
 * That then links only what has changed. Unless its {@link SpareStamp} holds, it is compared like
 * the workspace.
 */
final class SpareRoot {
  private static final String NAME_PREFIX = "spare-";

  /**
   * One file with a link in the workspace and one in its spare. Removing the workspace changes its
   * status, which a job can see although it may not reach that workspace.
   */
  private static final String OWNER = "spare-owner";

  /** Created after the links of {@link #OWNER}. */
  private static final String RETIRED = "retired";

  private static final Duration MAX_IDLE_TIME = Duration.ofDays(7);

  private SpareRoot() {}

  static String getName(String targetName) {
    return NAME_PREFIX + Digest.compute(targetName.getBytes(UTF_8)).toString().substring(0, 16);
  }

  /**
   * Returns whether {@code directory}, a container's child {@code name}, is a spare that is still
   * in use, or that may have files for its workspace's next checkout to save.
   */
  static boolean isRetained(String name, Directory directory) {
    try (Directory metadata = directory.findDirectory(Layout.METADATA)) {
      if (metadata == null
          || Instant.EPOCH
              .plusNanos(metadata.getStatus().changedNanos())
              .plus(MAX_IDLE_TIME)
              .isBefore(Instant.now())) {
        return false;
      }
      FileStatus owner = name.startsWith(NAME_PREFIX) ? metadata.findStatus(OWNER) : null;
      FileStatus retired = owner == null ? null : metadata.findStatus(RETIRED);
      return (owner != null && retired != null && owner.changedNanos() <= retired.changedNanos())
          || SpareRecord.hasForeignFiles(directory);
    }
  }

  /** Lets the next cleanup remove the spare of {@code owner}, if it has one. */
  static void disownSpare(LockedWorkspace owner) {
    owner.getMetadata().removeFile(OWNER);
    owner.getMetadata().removeFile(SpareStamp.FILE_NAME);
  }

  /**
   * Replaces the metadata of {@code spare}, which was a workspace's, with its {@link SpareRecord}
   * and the marks of its owner.
   */
  static void markRetired(Directory spare, SpareStamp stamp, LockedWorkspace owner) {
    try (Directory metadata = spare.openDirectory(Layout.METADATA);
        FilePipeline pipeline = metadata.openPipeline()) {
      SpareRecord.writeRecord(metadata, stamp);
      disownSpare(owner);
      owner.getMetadata().createFile(OWNER, false).close();
      pipeline.linkFiles(owner.getMetadata(), RepositoryPath.ROOT, List.of(OWNER));
      pipeline.flush();
      metadata.createFile(RETIRED, false).close();
    }
  }

  /**
   * Removes from {@code spare} whatever is not a link to one of {@link ReusePlan#linked}, and adds
   * the others of those to {@code missing}. Returns false, having removed nothing, if that could
   * lose a file that the checkout may not discard.
   */
  static boolean tryRemoveStaleFiles(
      Directory spare, LockedWorkspace workspace, ReusePlan plan, EntrySpool missing) {
    try (var _ = MemoryCharge.openScope();
        EntrySpool stale = new EntrySpool(workspace, "stale");
        Directory metadata = spare.openDirectory(Layout.METADATA)) {
      List<TreeListing.Untracked> untracked =
          findStaleFiles(spare, plan, missing, stale).getUntrackedFiles().stream()
              .filter(file -> !file.getPathText().equals(Layout.METADATA))
              .toList();
      // This follows the scan, so it covers every file that the scan has found.
      if (!plan.discardsLocalData() && SpareRecord.hasForeignFiles(spare)) {
        return false;
      }
      SpareRecord.removeRecord(metadata);
      removeFiles(spare, untracked, stale, new EntryCursor(plan.incoming));
      return true;
    }
  }

  /** The scan follows the old index, so it also enters the directories that keep no file. */
  private static TreeListing findStaleFiles(
      Directory spare, ReusePlan plan, EntrySpool missing, EntrySpool stale) {
    EntryCursor linked = new EntryCursor(plan.linked);
    return TreeListing.scanStatuses(
        spare,
        plan.target.getUncorrectedEntries().iterator(),
        plan::isListed,
        file -> {
          IndexEntry kept = linked.advanceTo(file.getEntry().path(), _ -> {});
          FileStatus status = file.getStatus();
          if (kept == null) {
            stale.appendEntry(file.getEntry());
          } else if (status == null && kept.version().isSubtree()) {
            throw new WorkspaceException(spare.describeChild("") + " changed during its scan");
          } else if (status == null) {
            missing.appendEntry(kept);
          } else if (!status.isDirectory() && !kept.withContentStatus(status).equals(kept)) {
            stale.appendEntry(kept);
            missing.appendEntry(kept);
          }
        });
  }

  private static void removeFiles(
      Directory spare,
      List<TreeListing.Untracked> untracked,
      EntrySpool stale,
      EntryCursor incoming) {
    try (FilePipeline pipeline = spare.openPipeline();
        DirectoryCursor cursor = new DirectoryCursor(spare)) {
      for (TreeListing.Untracked file : untracked) {
        Directory parent = cursor.findDirectory(file.parent());
        if (parent != null) {
          parent.removeTree(file.name());
        }
      }
      stale.forEach(entry -> pipeline.removeFile(entry.path()));
      pipeline.flush();
      cursor.close();
      for (IndexEntry entry : stale) {
        Directory parent =
            entry.version().mode() == FileMode.SUBMODULE ? cursor.findParent(entry.path()) : null;
        if (parent != null) {
          parent.removeTree(entry.path().getName());
        }
        if (incoming.advanceTo(entry.path(), _ -> {}) == null) {
          cursor.removeEmptyParents(entry.path(), RepositoryPath.ROOT);
        }
      }
    }
  }
}
