package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Files that an atomic exchange took out of a workspace. They wait in {@code .piton/displaced},
 * with the list of what they were expected to be. Anything else was written during the checkout,
 * and is moved to {@link Layout#SAVED}.
 */
public final class DisplacedTree {
  public static final String NAME = "displaced";

  /** Below the tree's metadata directory, where no process has its working directory. */
  private static final String DETACHED = "detached";

  private static final String DEFERRED_LIST = "deferred-list";

  private DisplacedTree() {}

  /** Records that the root of {@code workspace} holds {@code entries}, before it is exchanged. */
  public static void recordEntries(LockedWorkspace workspace, Iterable<IndexEntry> entries) {
    recordEntries(workspace.getMetadata(), writer -> entries.forEach(writer::appendEntry));
  }

  /** As above, for the root that holds {@code metadata}. */
  public static void recordEntries(Directory metadata, Consumer<IndexWriter> entries) {
    metadata.removeFile(Transaction.OUTGOING);
    try (IndexWriter writer = Transaction.createOutgoing(metadata)) {
      entries.accept(writer);
      writer.finishIndex();
    }
  }

  /**
   * Records that a substitute holds the files of its own index, which is rarely needed as a list.
   */
  public static void deferList(Directory metadata) {
    metadata.createFile(DEFERRED_LIST, false).close();
  }

  /** Precedes the removal of {@code formerRoot}. */
  static void completeDeferredList(LockedWorkspace formerRoot) {
    if (formerRoot.hasMetadata() && formerRoot.getMetadata().findStatus(DEFERRED_LIST) != null) {
      try (IndexReader index = IndexReader.openCurrent(formerRoot.getMetadata())) {
        recordEntries(formerRoot, index::iterateEntries);
      } catch (CorruptDataException | SystemCallException _) {
        // Without a list, every file is saved.
      }
    }
  }

  /**
   * Removes a former root that had no index: everything with {@code discardsAll}, or else nothing.
   */
  public static void removeUntracked(LockedWorkspace workspace, boolean discardsAll) {
    if (discardsAll) {
      Transaction.discardPhase(workspace.getMetadata(), NAME);
    } else {
      removeFiles(workspace);
    }
  }

  /** Idempotent. */
  public static void removeFiles(LockedWorkspace workspace) {
    try (var _ = MemoryCharge.openScope();
        Directory displaced = workspace.getMetadata().findDirectory(NAME)) {
      if (displaced == null) {
        return;
      }
      removeExpectedFiles(displaced, workspace.getExecutableBit());
      try (Directory metadata = displaced.findDirectory(Layout.METADATA);
          Directory detached = metadata == null ? null : metadata.findDirectory(DETACHED)) {
        if (detached != null) {
          detached
              .listNames()
              .forEach(name -> workspace.saveFile(detached, RepositoryPath.ROOT, name));
        }
      }
      // A process whose working directory is here may add files until the directory is gone.
      while (!workspace.getMetadata().removeEmptyDirectory(NAME)) {
        List<String> names = displaced.listNames();
        if (names.isEmpty()) {
          return;
        }
        for (String name : names) {
          if (!name.equals(Layout.METADATA) && !WriteAccess.removeEmptyTree(displaced, name)) {
            workspace.saveFile(displaced, RepositoryPath.ROOT, name);
          }
        }
        displaced.removeTree(Layout.METADATA);
      }
    }
  }

  /**
   * Removes the expected files of {@code formerRoot}, whose workspace may be gone. Returns false if
   * others remain for that workspace to save.
   */
  public static boolean tryEmptyRoot(Directory formerRoot) {
    try (var _ = MemoryCharge.openScope();
        Directory metadata = formerRoot.findDirectory(Layout.METADATA)) {
      if (metadata != null) {
        removeExpectedFiles(formerRoot, new ExecutableBit(() -> metadata));
        if (metadata.findStatus(DETACHED) != null) {
          return false;
        }
      }
      return formerRoot.listNames().stream()
          .allMatch(name ->
              name.equals(Layout.METADATA) || WriteAccess.removeEmptyTree(formerRoot, name));
    }
  }

  /** Leaves the unexpected files in {@code displaced} or in its {@link #DETACHED} directory. */
  private static void removeExpectedFiles(Directory displaced, ExecutableBit executableBit) {
    try {
      removeListedFiles(displaced, executableBit);
    } catch (SystemCallException e) {
      if (e.getErrno() != Errno.EACCES) {
        throw e;
      }
      WriteAccess.makeTreeWritable(displaced);
      removeListedFiles(displaced, executableBit);
    }
  }

  private static void removeListedFiles(Directory displaced, ExecutableBit executableBit) {
    try (Directory metadata = displaced.findDirectory(Layout.METADATA)) {
      if (metadata == null || metadata.findStatus(Transaction.OUTGOING) == null) {
        return;
      }
      detachFiles(displaced, metadata);
      try (Directory detached = metadata.findDirectory(DETACHED)) {
        if (detached != null) {
          removeUnchangedFiles(detached, executableBit, metadata);
          metadata.removeEmptyTree(DETACHED);
        }
      }
      removeUnchangedFiles(displaced, executableBit, metadata);
    } catch (CorruptDataException _) {
      // Without a readable list, every remaining file is saved.
    }
  }

  /** A process whose working directory is in the tree could write a file after its verification. */
  private static void detachFiles(Directory displaced, Directory metadata) {
    try (IndexReader entries = Transaction.openOutgoing(metadata);
        Directory detached = metadata.ensureDirectory(DETACHED);
        DirectoryCursor source = new DirectoryCursor(displaced);
        DirectoryCursor destination = new DirectoryCursor(detached)) {
      for (IndexEntry entry = entries.readEntry(); entry != null; entry = entries.readEntry()) {
        Directory parent = source.findParent(entry.path());
        if (parent != null && entry.version().mode() != FileMode.SUBMODULE) {
          parent.tryMoveChild(entry.path().getName(), destination.ensureParent(entry.path()));
        }
      }
      // A job reports a failure to create a directory with its next reply.
      var _ = detached.getStatus();
    } catch (SystemCallException _) {
      // On a full disk, the remaining files are verified where they are.
    }
  }

  private static void removeUnchangedFiles(
      Directory root, ExecutableBit executableBit, Directory metadata) {
    try (IndexReader entries = Transaction.openOutgoing(metadata);
        FilePipeline pipeline = root.openPipeline()) {
      TreeListing.visitFiles(
          root,
          executableBit,
          entries.iterateEntries(),
          file -> {
            if (file.isUnchanged()) {
              pipeline.removeFile(file.getEntry().path());
            }
          });
      pipeline.flush();
    }
  }
}
