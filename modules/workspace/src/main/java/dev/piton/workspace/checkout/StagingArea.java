package dev.piton.workspace.checkout;

import dev.piton.model.PitonException;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.DisplacedTree;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.RootExchange;
import dev.piton.workspace.state.WorkspaceException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A locked staging directory beside a checkout's target. The staging directories of one user share
 * one container, so finding stale ones never lists the target's parent: a directory in the
 * container whose lock is free has lost its process. The last user removes the container.
 */
final class StagingArea implements AutoCloseable {
  private static final String CONTAINER_PREFIX = Layout.STAGING_PREFIX;
  private static final int MAX_ATTEMPT_COUNT = 100;

  /**
   * Bounds each job's work when hundreds share a parent; random choice finds every stale one in
   * time.
   */
  private static final int MAX_INSPECTED_COUNT = 16;

  private final Directory parent;
  private final String containerName;
  private final Directory container;
  private Directory directory;
  private String name;
  private boolean hasNewContainer;
  private boolean keepsSpare;
  private boolean hasAdoptedSpare;
  private @Nullable SpareStamp retiredStamp;

  /** Whether {@code name} may no longer be the staged directory. */
  private boolean isPublished;

  private StagingArea(
      Directory parent,
      String containerName,
      Directory container,
      String name,
      Directory directory) {
    this.parent = parent;
    this.containerName = containerName;
    this.container = container;
    this.name = name;
    this.directory = directory;
  }

  static StagingArea create(Directory parent) {
    return create(parent, true);
  }

  /** Without {@code isCancellable}, the area is part of a publication that has begun. */
  private static StagingArea create(Directory parent, boolean isCancellable) {
    int userId = parent.getEffectiveUserId();
    String containerName = getContainerName(parent);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try {
        StagingArea area = tryCreate(parent, containerName, userId, isCancellable);
        if (area != null) {
          return area;
        }
      } catch (SystemCallException e) {
        // Another checkout removed the empty container, or the directory before it was locked.
        if (e.getErrno() != Errno.ENOENT) {
          throw e;
        }
      }
    }
    throw new SystemCallException("create", parent.describeChild(containerName), Errno.ENOENT);
  }

  private static @Nullable StagingArea tryCreate(
      Directory parent, String containerName, int userId, boolean isCancellable) {
    String name = Long.toHexString(ThreadLocalRandom.current().nextLong());
    if (isCancellable) {
      parent.setCleanup(containerName, name);
    }
    boolean isNew = parent.createDirectory(containerName, 0700);
    Directory container = parent.openDirectory(containerName);
    Directory directory = null;
    StagingArea area = null;
    try {
      if (isNew) {
        // Without a journal, ext4 scans a block group's recently deleted inodes for each new file.
        container.markTopDirectory();
      } else {
        // In a shared parent such as /tmp, the owner of the container could replace staged files.
        if (container.getStatus().ownerId() != userId
            && parent.getStatus().ownerId() != container.getStatus().ownerId()) {
          throw new WorkspaceException(
              parent.describeChild(containerName) + " belongs to another user");
        }
        removeStaleDirectories(parent, container);
      }
      directory = container.ensureDirectory(name);
      if (container.tryLockChild(name, directory)) {
        area = new StagingArea(parent, containerName, container, name, directory);
        area.hasNewContainer = isNew;
      }
      return area;
    } finally {
      if (area == null) {
        if (directory != null) {
          directory.close();
        }
        container.close();
      }
    }
  }

  /** Removes what killed checkouts left in {@code parent}, as {@link #create} does. */
  static void removeStaleAreas(Directory parent) {
    if (parent.findStatus(getContainerName(parent)) != null) {
      try {
        create(parent).close();
      } catch (SystemCallException | WorkspaceException _) {
        // What another job left behind must not fail this one.
      }
    }
  }

  private static String getContainerName(Directory parent) {
    return CONTAINER_PREFIX + Integer.toUnsignedString(parent.getEffectiveUserId());
  }

  private static void removeStaleDirectories(Directory parent, Directory container) {
    List<String> names = container.listNames();
    Collections.shuffle(names, ThreadLocalRandom.current());
    for (String name : names.subList(0, Math.min(names.size(), MAX_INSPECTED_COUNT))) {
      try (Directory candidate = container.findDirectory(name)) {
        if (candidate == null || !container.tryLockChild(name, candidate)) {
          continue;
        }
        if (!RootExchange.isFormerRoot(name, candidate)) {
          if (!SpareRoot.isRetained(name, candidate)) {
            container.removeTree(name);
          }
          continue;
        }
        if (RootExchange.isRetained(parent, name, candidate)) {
          continue;
        }
        RootExchange.abandonOriginal(container, name);
        if (DisplacedTree.tryEmptyRoot(candidate)) {
          candidate.removeTree(Layout.METADATA);
          container.discardEmptyDirectory(name);
        }
      } catch (SystemCallException | PitonException _) {
        // What another job left behind must not fail this one.
      }
    }
  }

  Directory getDirectory() {
    return directory;
  }

  /** Returns false if {@code targetName} appeared in the meantime. */
  boolean publishAs(String targetName) {
    isPublished = container.renameChild(name, parent, targetName, Directory.RenameMode.NO_REPLACE);
    if (isPublished && !hasNewContainer) {
      removeSpare(SpareRoot.getName(targetName));
    }
    return isPublished;
  }

  /** The spare of a deleted workspace has nothing to save into the next one at that path. */
  private void removeSpare(String spareName) {
    try (Directory spare = container.findDirectory(spareName)) {
      if (spare != null && container.tryLockChild(spareName, spare)) {
        container.removeTree(spareName);
      }
    } catch (SystemCallException _) {
      // What another job left behind must not fail this one.
    }
  }

  /**
   * Atomically replaces the root of {@code workspace}, which is {@code targetName}, by a directory
   * that {@code stageFiles} fills unless it returns false. {@code finishExchange} then gets the new
   * workspace, which holds the old root as a {@link DisplacedTree}. Returns false if the root must
   * keep its inode.
   */
  static boolean tryReplace(
      Directory parent,
      String targetName,
      LockedWorkspace workspace,
      Predicate<Directory> stageFiles,
      Consumer<LockedWorkspace> finishExchange) {
    FileStatus status = workspace.getRoot().getStatus();
    if (workspace.holdsWorkingDirectory("") || status.isMountRoot()) {
      return false;
    }
    boolean isExchanged = false;
    try (StagingArea area = create(parent)) {
      if (!area.tryCopyAccess(workspace.getRoot(), status) || !stageFiles.test(area.directory)) {
        return false;
      }
      String exchangeName =
          RootExchange.recordIntent(area.containerName, area.name, area.directory);
      parent.beginCommit();
      area.exchangeWith(targetName, exchangeName);
      isExchanged = true;
      try (LockedWorkspace published = workspace.createSuccessor(area.directory)) {
        if (RootExchange.adoptRoot(published, area.container, area.name)) {
          finishExchange.accept(published);
        }
      }
      return true;
    } catch (SystemCallException e) {
      if (!isExchanged && e.isUnsupported()) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Returns an area that can take the path of {@code workspace}, which is {@code targetName}, or
   * null. With {@code usesSpare} it is the workspace's {@link SpareRoot}, if that exists.
   */
  static @Nullable StagingArea tryOpenSubstitute(
      Directory parent, String targetName, LockedWorkspace workspace, boolean usesSpare) {
    FileStatus status = workspace.getRoot().getStatus();
    if (status.isMountRoot()) {
      return null;
    }
    StagingArea area = null;
    boolean isUsable = false;
    try {
      area = create(parent, false);
      if (usesSpare) {
        area.adoptSpare(SpareRoot.getName(targetName));
      }
      area.keepsSpare = usesSpare;
      isUsable = area.tryCopyAccess(workspace.getRoot(), status);
    } catch (SystemCallException | PitonException | WorkspaceException _) {
      // The caller publishes in another way.
    } finally {
      if (area != null && !isUsable) {
        area.close();
      }
    }
    return isUsable ? area : null;
  }

  /** Under this area's name, a kill leaves an ordinary stale directory. */
  private void adoptSpare(String spareName) {
    Directory spare = container.findDirectory(spareName);
    if (spare != null) {
      Directory unused = spare;
      try {
        if (container.tryLockChild(spareName, spare)
            && container.renameChild(spareName, container, name, Directory.RenameMode.REPLACE)) {
          unused = directory;
          directory = spare;
          hasAdoptedSpare = true;
          try (Directory metadata = spare.ensureDirectory(Layout.METADATA)) {
            SpareRecord.removeOtherFiles(metadata);
          }
        }
      } finally {
        unused.close();
      }
    }
  }

  /**
   * Runs {@code changeRoot} while the path of {@code workspace} leads to this area, which {@code
   * stageFiles} fills unless it returns false. The area ends as a {@link SpareRoot} or a {@link
   * DisplacedTree}. Returns false, without running {@code changeRoot}, if it cannot take that path.
   */
  boolean trySubstitute(
      String targetName,
      LockedWorkspace workspace,
      Predicate<Directory> stageFiles,
      Runnable changeRoot) {
    SpareStamp stamp;
    try {
      if (!stageFiles.test(directory)) {
        return false;
      }
      stamp = keepsSpare ? SpareStamp.create(directory, workspace) : null;
      exchangeWith(
          targetName,
          RootExchange.recordSubstitution(
              containerName, name, directory, workspace.getRoot(), targetName));
    } catch (SystemCallException | PitonException | WorkspaceException _) {
      RootExchange.removeRecords(workspace);
      return false;
    }
    // A failure leaves the complete substitute at the path, as a kill does.
    changeRoot.run();
    container.renameChild(name, parent, targetName, Directory.RenameMode.EXCHANGE);
    // A file that was written by its path meanwhile must be saved.
    if (stamp != null
        && isUnchanged(stamp)
        && container.renameChild(
            name, container, SpareRoot.getName(targetName), Directory.RenameMode.NO_REPLACE)) {
      RootExchange.removeRecords(workspace);
      try {
        SpareRoot.markRetired(directory, stamp, workspace);
        retiredStamp = stamp;
      } catch (SystemCallException _) {
        // The next checkout removes a spare without marks.
      }
    } else {
      RootExchange.adoptRoot(workspace, container, name);
    }
    return true;
  }

  /** Returns null unless {@link #trySubstitute} has kept this area as a spare. */
  @Nullable SpareStamp findRetiredStamp() {
    return retiredStamp;
  }

  boolean hasAdoptedSpare() {
    return hasAdoptedSpare;
  }

  /** Moves the files that another process wrote into an unused spare to {@link Layout#SAVED}. */
  void saveForeignFiles(LockedWorkspace workspace) {
    if (hasAdoptedSpare && !isPublished && SpareRecord.tryRecordExpectedFiles(directory)) {
      isPublished = true;
      container.renameChild(
          name, workspace.getMetadata(), DisplacedTree.NAME, Directory.RenameMode.REPLACE);
      DisplacedTree.removeFiles(workspace);
    }
  }

  boolean keepsSpare() {
    return keepsSpare;
  }

  private boolean isUnchanged(SpareStamp stamp) {
    try (Directory metadata = directory.openDirectory(Layout.METADATA);
        IndexReader index = IndexReader.openCurrent(metadata)) {
      return stamp.matchesTree(directory, index);
    } catch (SystemCallException | PitonException | WorkspaceException _) {
      return false; // The checkout is published, and must not fail for a cache.
    }
  }

  /**
   * Returns whether the staged directory can have the access of {@code root}, which has {@code
   * status}.
   */
  private boolean tryCopyAccess(Directory root, FileStatus status) {
    directory.setPermissions(status.getPermissions());
    return directory.readAccess().equals(root.readAccess());
  }

  private void exchangeWith(String targetName, String exchangeName) {
    container.renameChild(name, container, exchangeName, Directory.RenameMode.REPLACE);
    name = exchangeName;
    // A job may perform the exchange and fail to report it.
    isPublished = true;
    try {
      container.renameChild(name, parent, targetName, Directory.RenameMode.EXCHANGE);
    } catch (SystemCallException e) {
      isPublished = false;
      throw e;
    }
  }

  /** Removes the unpublished files. */
  @Override
  public void close() {
    try (container;
        Directory _ = directory) {
      if (!isPublished) {
        container.removeTree(name);
      }
      parent.discardEmptyDirectory(containerName);
    } catch (SystemCallException _) {
      // The checkout's outcome stands, and a later one retries the removal.
    }
  }
}
