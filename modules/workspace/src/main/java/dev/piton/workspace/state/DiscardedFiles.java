package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileNames;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.OpenFile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The untracked files that a clean checkout discards. They are listed with the staged state and
 * removed as part of the publication, so a checkout that fails earlier has changed nothing.
 */
public final class DiscardedFiles {
  static final String FILE_NAME = "discarded";

  private static final int OWNER_LIST = 0500;

  private record Entry(RepositoryPath parent, String name, long inode, long fingerprint) {
    static Entry readFrom(Decoder decoder) {
      RepositoryPath parent = decoder.readPath();
      byte[] name = decoder.readBytes();
      return new Entry(
          parent,
          FileNames.decodeName(name, 0, name.length),
          decoder.readSignedVarint(),
          decoder.readVarint());
    }
  }

  private DiscardedFiles() {}

  /** Throws, having changed nothing, if one of {@code files} is certain to resist its removal. */
  public static void recordFiles(
      LockedWorkspace workspace, Directory staging, List<TreeListing.Untracked> files) {
    checkTrees(workspace.getRoot(), files);
    FileStatus saved = workspace.getMetadata().findStatus(Layout.SAVED);
    if (saved != null) {
      checkTrees(
          workspace.getMetadata(),
          List.of(new TreeListing.Untracked(RepositoryPath.ROOT, Layout.SAVED, saved)));
    }
    Encoder encoder = new Encoder();
    Set<RepositoryPath> checkedPaths = new HashSet<>();
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      for (TreeListing.Untracked file : files) {

        Directory parent =
            checkedPaths.add(file.parent()) ? cursor.findDirectory(file.parent()) : null;
        if (parent != null) {
          WriteAccess.checkWritable(parent);
        }
        encoder
            .writePath(file.parent())
            .writeBytes(FileNames.encodeName(file.name()))
            .writeSignedVarint(Inode.of(file.status()).number())
            .writeVarint(IndexEntry.computeFingerprint(file.status()));
      }
    }
    // A host must fail before the publication, which reads the list again.
    try (var _ = MemoryCharge.openScope()) {
      MemoryCharge.addParsedBytes(encoder.getSizeBytes());
    }
    try (Directory intent = staging.openDirectory(Layout.METADATA);
        OpenFile file = intent.createFile(FILE_NAME, false)) {
      file.writeBytes(encoder.toByteArray());
    }
  }

  /** Throws for a mount point, or for another user's directory that cannot be emptied. */
  private static void checkTrees(Directory root, List<TreeListing.Untracked> files) {
    Deque<TreeListing.Untracked> remaining = new ArrayDeque<>(files);
    long queuedBytes = 0;
    try (var _ = MemoryCharge.openScope();
        DirectoryCursor cursor = new DirectoryCursor(root)) {
      while (!remaining.isEmpty()) {
        WorkspaceException.checkNotInterrupted();
        TreeListing.Untracked file = remaining.removeFirst();
        long earlierBytes = queuedBytes;
        queuedBytes = Math.max(0, queuedBytes - MemoryCharge.estimateNameBytes(file.name()));
        for (TreeListing.Untracked child : checkEntry(root, cursor, file)) {
          remaining.addFirst(child);
          queuedBytes += MemoryCharge.estimateNameBytes(child.name());
        }
        MemoryCharge.addBytes(queuedBytes - earlierBytes);
      }
    }
  }

  /** Returns the children of {@code file} that need the same check. */
  private static List<TreeListing.Untracked> checkEntry(
      Directory root, DirectoryCursor cursor, TreeListing.Untracked file) {
    FileStatus status = file.status();
    WriteAccess.checkNotMounted(root, file.getPathText(), status);
    RepositoryPath path =
        status.isDirectory() ? Layout.resolveIfLegal(file.parent(), file.name()) : null;
    if (path == null) {
      return List.of();
    }
    boolean isOwned = status.ownerId() == root.getEffectiveUserId();
    // The removal gives the owner access first.
    Directory directory =
        isOwned && (status.getPermissions() & OWNER_LIST) != OWNER_LIST
            ? null
            : cursor.findDirectory(path);
    if (directory == null) {
      return List.of();
    }
    Map<String, FileStatus> children = new HashMap<>();
    try (var _ = MemoryCharge.openScope();
        FilePipeline pipeline = directory.openPipeline()) {
      pipeline.listDirectory(RepositoryPath.ROOT, children::putAll);
      pipeline.flush();
    } catch (PitonException e) {
      // The job removes a directory that is too large for its host to list.
      if (e.getCode() != ErrorCode.TOO_LARGE) {
        throw e;
      }
    }
    if (!isOwned && !children.isEmpty()) {
      WriteAccess.checkWritable(directory);
    }
    return children.entrySet().stream()
        .filter(child -> child.getValue().isDirectory() || child.getValue().isMountRoot())
        .map(child -> new TreeListing.Untracked(path, child.getKey(), child.getValue()))
        .toList();
  }

  /** Follows an exchange, and precedes the removal of its {@link DisplacedTree}. */
  public static void removeAfterExchange(LockedWorkspace workspace) {
    removeFiles(workspace, workspace.getMetadata(), false);
  }

  /**
   * Applies and removes the list in {@code directory}, if it has one. A file that cannot be removed
   * stays, and {@link LockedWorkspace#checkRemovals} reports it.
   */
  static void removeFiles(LockedWorkspace workspace, Directory directory, boolean isRecovery) {
    byte[] bytes;
    try (var _ = MemoryCharge.openScope()) {
      bytes = Directories.findContent(directory, FILE_NAME);
    }
    if (bytes == null) {
      return;
    }
    MemoryCharge.addBytes(bytes.length);
    if (!isRecovery) {
      workspace.tryRemoval(() -> workspace.getMetadata().removeTree(Layout.SAVED));
    }
    try (Directory displaced = workspace.getMetadata().findDirectory(DisplacedTree.NAME)) {
      removeEntries(workspace, workspace.getRoot(), bytes, isRecovery);
      if (displaced != null) {
        removeEntries(workspace, displaced, bytes, isRecovery);
      }
    } catch (CorruptDataException e) {
      throw workspace.createDamageError(FILE_NAME, e);
    }
    PathMarks.removeAll(workspace);
    directory.removeFile(FILE_NAME);
  }

  private static void removeEntries(
      LockedWorkspace workspace, Directory root, byte[] bytes, boolean isRecovery) {
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      for (Decoder decoder = new Decoder(bytes); decoder.hasRemaining(); ) {
        Entry entry = Entry.readFrom(decoder);
        Decoder.check(
            !entry.name().contains("/") && !Set.of("", ".", "..").contains(entry.name()),
            "a name is not one component");
        Directory parent = cursor.findDirectory(entry.parent());
        FileStatus status = parent == null ? null : parent.findStatus(entry.name());
        // Another inode is an incoming file, or was written during the checkout.
        if (parent != null && status != null && Inode.of(status).number() == entry.inode()) {
          workspace.tryRemoval(() -> removeEntry(workspace, parent, entry, status, isRecovery));
        }
      }
    }
  }

  /** The request to discard does not cover what may have been written after a crash. */
  private static void removeEntry(
      LockedWorkspace workspace,
      Directory parent,
      Entry entry,
      FileStatus status,
      boolean isRecovery) {
    if (!isRecovery
        || (!status.isDirectory()
            && IndexEntry.computeFingerprint(status) == entry.fingerprint())) {
      workspace.removeTree(parent, entry.parent(), entry.name());
    } else if (!workspace.removeEmptyTree(parent, entry.parent(), entry.name())) {
      WriteAccess.runWritable(
          workspace,
          parent,
          entry.parent(),
          () -> workspace.saveFile(parent, entry.parent(), entry.name()));
    }
  }
}
