package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import java.util.List;
import java.util.Map;

/**
 * Files that an atomic exchange took out of a workspace. They wait in {@code .piton/displaced},
 * with the list of what they were expected to be. Anything else was written during the checkout,
 * and is moved to {@link Layout#SAVED}.
 */
public final class DisplacedTree {
  static final String NAME = "displaced";

  private DisplacedTree() {}

  /** Records that the root of {@code workspace} holds {@code entries}, before it is exchanged. */
  public static void recordEntries(LockedWorkspace workspace, List<IndexEntry> entries) {
    workspace.getMetadata().removeFile(Transaction.OUTGOING);
    try (IndexWriter writer = Transaction.createOutgoing(workspace.getMetadata())) {
      entries.forEach(writer::appendEntry);
      writer.finishIndex();
    }
  }

  /**
   * Removes a former root that had no index: everything with {@code discardsAll}, or else nothing.
   */
  public static void removeUntracked(LockedWorkspace workspace, boolean discardsAll) {
    if (discardsAll) {
      Transaction.discardPhase(workspace.getMetadata(), NAME);
    } else {
      removeFiles(workspace, Map.of());
    }
  }

  /** For {@code verifiedStatuses}, see {@link TreeListing#scanFiles}. Idempotent. */
  public static void removeFiles(
      LockedWorkspace workspace, Map<RepositoryPath, FileStatus> verifiedStatuses) {
    try (var _ = MemoryCharge.openScope();
        Directory displaced = workspace.getMetadata().findDirectory(NAME)) {
      if (displaced == null) {
        return;
      }
      removeExpectedFiles(displaced, workspace.getExecutableBit(), verifiedStatuses);
      // A process whose working directory is here may add files until the directory is gone.
      while (!workspace.getMetadata().removeEmptyDirectory(NAME)) {
        List<String> names = displaced.listNames();
        if (names.isEmpty()) {
          return;
        }
        for (String name : names) {
          if (!name.equals(Layout.METADATA) && !displaced.removeEmptyTree(name)) {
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
        removeExpectedFiles(formerRoot, new ExecutableBit(() -> metadata), Map.of());
      }
      return formerRoot.listNames().stream()
          .allMatch(name -> name.equals(Layout.METADATA) || formerRoot.removeEmptyTree(name));
    }
  }

  private static void removeExpectedFiles(
      Directory displaced,
      ExecutableBit executableBit,
      Map<RepositoryPath, FileStatus> verifiedStatuses) {
    TreeListing listing =
        TreeListing.scanFiles(displaced, executableBit, readEntries(displaced), verifiedStatuses);
    try (FilePipeline pipeline = displaced.openPipeline()) {
      for (TreeListing.Tracked file : listing.getTrackedFiles()) {
        if (file.isUnchanged()) {
          pipeline.removeFile(file.getEntry().path());
        }
      }
      pipeline.flush();
    }
  }

  /** Without a readable list, every file is saved. */
  private static List<IndexEntry> readEntries(Directory displaced) {
    try (Directory metadata = displaced.findDirectory(Layout.METADATA)) {
      if (metadata == null || metadata.findStatus(Transaction.OUTGOING) == null) {
        return List.of();
      }
      try (IndexReader reader = Transaction.openOutgoing(metadata)) {
        return reader.readRemainingEntries();
      }
    } catch (CorruptDataException _) {
      return List.of();
    }
  }
}
