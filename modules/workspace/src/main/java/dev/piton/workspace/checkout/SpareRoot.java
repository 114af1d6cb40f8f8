package dev.piton.workspace.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Digest;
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
   * Returns whether {@code directory}, a container's child {@code name}, is a spare still in use.
   */
  static boolean isRetained(String name, Directory directory) {
    try (Directory metadata =
        name.startsWith(NAME_PREFIX) ? directory.findDirectory(Layout.METADATA) : null) {
      FileStatus owner = metadata == null ? null : metadata.findStatus(OWNER);
      FileStatus retired = metadata == null ? null : metadata.findStatus(RETIRED);
      return owner != null
          && retired != null
          && owner.changedNanos() <= retired.changedNanos()
          && Instant.EPOCH
              .plusNanos(retired.changedNanos())
              .plus(MAX_IDLE_TIME)
              .isAfter(Instant.now());
    }
  }

  /** Lets the next cleanup remove the spare of {@code owner}, if it has one. */
  static void disownSpare(LockedWorkspace owner) {
    owner.getMetadata().removeFile(OWNER);
    owner.getMetadata().removeFile(SpareStamp.FILE_NAME);
  }

  /**
   * Replaces the metadata of {@code spare}, which was a workspace's, with the marks of its owner.
   */
  static void markRetired(Directory spare, LockedWorkspace owner) {
    spare.removeTree(Layout.METADATA);
    disownSpare(owner);
    owner.getMetadata().createFile(OWNER, false).close();
    try (Directory metadata = spare.ensureDirectory(Layout.METADATA);
        FilePipeline pipeline = metadata.openPipeline()) {
      pipeline.linkFiles(owner.getMetadata(), RepositoryPath.ROOT, List.of(OWNER));
      pipeline.flush();
      metadata.createFile(RETIRED, false).close();
    }
  }

  /**
   * Removes from {@code spare} whatever is not a link to one of {@link ReusePlan#linked}, and adds
   * the others of those to {@code missing}.
   */
  static void removeStaleFiles(
      Directory spare, LockedWorkspace workspace, ReusePlan plan, EntrySpool missing) {
    try (var _ = MemoryCharge.openScope();
        FilePipeline pipeline = spare.openPipeline();
        DirectoryCursor cursor = new DirectoryCursor(spare)) {
      TreeListing listing =
          TreeListing.scanFiles(
              spare,
              workspace.getExecutableBit(),
              plan.linked.iterator(),
              plan::isListed,
              file -> {
                IndexEntry entry = file.getEntry();
                FileStatus status = file.getStatus();
                if (status == null && entry.version().isSubtree()) {
                  throw new WorkspaceException(
                      spare.describeChild("") + " changed during its scan");
                } else if (status == null) {
                  missing.appendEntry(entry);
                } else if (!status.isDirectory()
                    && !entry.withContentStatus(status).equals(entry)) {
                  pipeline.removeFile(entry.path());
                  missing.appendEntry(entry);
                }
              },
              (_, _) -> {});
      pipeline.flush();
      for (TreeListing.Untracked file : listing.getUntrackedFiles()) {
        Directory parent = cursor.findDirectory(file.parent());
        if (parent != null && !(file.parent().isRoot() && file.name().equals(Layout.METADATA))) {
          parent.removeTree(file.name());
        }
      }
      // The scan has not seen those of a directory that it did not list.
      plan.outgoing.forEach(entry -> pipeline.removeFile(entry.path()));
      pipeline.flush();
      cursor.close();
      EntryCursor incoming = new EntryCursor(plan.incoming);
      for (IndexEntry entry : plan.outgoing) {
        if (incoming.advanceTo(entry.path(), _ -> {}) == null) {
          cursor.removeEmptyParents(entry.path(), RepositoryPath.ROOT);
        }
      }
    }
  }
}
