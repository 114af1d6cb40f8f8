package dev.piton.workspace.state;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.OpenFile;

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

  /** Returns whether the swap that {@code staging} records has happened. */
  static boolean isDone(Directory staging) {
    try (Directory intent = staging.openDirectory(Layout.METADATA)) {
      byte[] bytes = Directories.findContent(intent, FILE_NAME);
      SubtreeExchange exchange =
          Decoder.decodeAll(
              bytes == null ? new byte[0] : bytes,
              decoder -> new SubtreeExchange(decoder.readPath(), decoder.readSignedVarint()));
      return findInode(staging, exchange.path) != exchange.stagedInode;
    }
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
