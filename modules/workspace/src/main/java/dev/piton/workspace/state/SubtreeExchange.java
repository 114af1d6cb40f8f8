package dev.piton.workspace.state;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.OpenFile;
import org.jspecify.annotations.Nullable;

/**
 * The intent to swap one path of a workspace with the same path of a staged tree, by one rename.
 * Either side may be absent.
 *
 * @param stagedInode what the staged tree has at {@code path} before the swap, or 0 for nothing
 */
record SubtreeExchange(RepositoryPath path, long stagedInode) {
  private static final String FILE_NAME = "exchange";

  /** Records the intent in the metadata directory of {@code staging}. */
  static SubtreeExchange recordIntent(Directory staging, RepositoryPath path) {
    SubtreeExchange exchange = new SubtreeExchange(path, findInode(staging, path));
    try (Directory intent = staging.openDirectory(Layout.METADATA);
        OpenFile file = intent.createFile(FILE_NAME, false)) {
      file.writeBytes(
          new Encoder().writePath(path).writeSignedVarint(exchange.stagedInode).toByteArray());
    }
    return exchange;
  }

  /**
   * Returns whether the swap that {@code staging} records has happened. In a copy of the workspace
   * every inode differs, so the staged files decide.
   */
  static boolean isDone(Directory staging, ExecutableBit executableBit) {
    try (Directory intent = staging.openDirectory(Layout.METADATA)) {
      byte[] bytes = Directories.findContent(intent, FILE_NAME);
      SubtreeExchange exchange =
          Decoder.decodeAll(
              bytes == null ? new byte[0] : bytes,
              decoder -> new SubtreeExchange(decoder.readPath(), decoder.readSignedVarint()));
      return findInode(staging, exchange.path) != exchange.stagedInode
          && !exchange.holdsNewFiles(staging, intent, executableBit);
    }
  }

  /**
   * Returns whether the swap changes a file, and {@code staging} has the new side of each change.
   */
  private boolean holdsNewFiles(Directory staging, Directory intent, ExecutableBit executableBit) {
    // The index and the state leave the intent only after the swap.
    if (stagedInode == 0 || intent.findStatus(Layout.INDEX) == null) {
      return false;
    }
    boolean hasChange = false;
    try (IndexReader newEntries = IndexReader.openCurrent(intent);
        IndexReader oldEntries = Transaction.openOutgoing(intent);
        DirectoryCursor cursor = new DirectoryCursor(staging)) {
      var _ = newEntries.findEntry(path);
      while (true) {
        IndexEntry next = newEntries.peekEntry();
        IndexEntry added = next != null && next.path().isWithin(path) ? next : null;
        IndexEntry removed = oldEntries.peekEntry();
        if (removed != null && (added == null || removed.path().compareTo(added.path()) < 0)) {
          oldEntries.readEntry();
          boolean becomesDirectory = added != null && added.path().isBelow(removed.path());
          if (!becomesDirectory && findStatus(cursor, removed.path()) != null) {
            return false;
          }
          hasChange = true;
        } else if (added == null) {
          return hasChange;
        } else {
          newEntries.readEntry();
          IndexEntry replaced =
              removed != null && removed.path().equals(added.path())
                  ? oldEntries.readEntry()
                  : null;
          if (replaced == null || !replaced.version().equals(added.version())) {
            if (!hasVersion(cursor, added, executableBit)) {
              return false;
            }
            hasChange = true;
          }
        }
      }
    }
  }

  private static boolean hasVersion(
      DirectoryCursor cursor, IndexEntry entry, ExecutableBit executableBit) {
    FileStatus status = findStatus(cursor, entry.path());
    return status != null
        && (entry.version().mode() == FileMode.SUBMODULE
            ? status.isDirectory()
            : entry.matchesFile(cursor.getDirectory(), status, executableBit));
  }

  private static @Nullable FileStatus findStatus(DirectoryCursor cursor, RepositoryPath path) {
    Directory parent = cursor.findParent(path);
    return parent == null ? null : parent.findStatus(path.getName());
  }

  private static long findInode(Directory staging, RepositoryPath path) {
    try (DirectoryCursor cursor = new DirectoryCursor(staging)) {
      FileStatus status = cursor.ensureParent(path).findStatus(path.getName());
      return status == null ? 0 : status.inode();
    }
  }

  /** Changes nothing in {@code root} if it throws. */
  void swapPaths(Directory staging, Directory root) {
    try (DirectoryCursor stagingCursor = new DirectoryCursor(staging);
        DirectoryCursor rootCursor = new DirectoryCursor(root)) {
      Directory stagedParent = stagingCursor.ensureParent(path);
      Directory parent = rootCursor.ensureParent(path);
      String name = path.getName();
      if (stagedInode == 0) {
        parent.renameChild(name, stagedParent, name, Directory.RenameMode.REPLACE);
      } else if (!stagedParent.renameChild(name, parent, name, Directory.RenameMode.NO_REPLACE)) {
        stagedParent.renameChild(name, parent, name, Directory.RenameMode.EXCHANGE);
      }
    }
  }
}
