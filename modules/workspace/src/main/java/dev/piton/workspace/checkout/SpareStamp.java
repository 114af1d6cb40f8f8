package dev.piton.workspace.checkout;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.state.DirectoryWalk;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a {@link SpareRoot} is unchanged, at one status for each directory. Its files are the
 * workspace's, so only its names can differ, and a change of those or of a directory's access sets
 * that directory's change time.
 *
 * @param clockNanos follows the last change of every directory below the root
 * @param rootHash of the root's inode and children, since an exchange sets its own change time
 */
record SpareStamp(long clockNanos, long rootHash) {
  static final String FILE_NAME = "spare-stamp";

  /** {@code spare} is complete, and no path leads to it. */
  static SpareStamp create(Directory spare, LockedWorkspace workspace) {
    return new SpareStamp(workspace.awaitClockAfter(workspace.readClockNanos()), hashRoot(spare));
  }

  private static long hashRoot(Directory spare) {
    AtomicLong hash = new AtomicLong(spare.getStatus().inode());
    try (var _ = MemoryCharge.openScope();
        FilePipeline pipeline = spare.openPipeline()) {
      pipeline.listDirectory(
          RepositoryPath.ROOT,
          children ->
              children.forEach((name, status) ->
                  hash.addAndGet(name.equals(Layout.METADATA) ? 0 : status.hashInode(name))));
      pipeline.flush();
    }
    return hash.get() >> 2; // The range of a signed varint.
  }

  /** {@code index} lists the files that {@code spare} had at this stamp. */
  boolean matchesTree(Directory spare, IndexReader index) {
    AtomicLong unconfirmedCount = new AtomicLong();
    try (FilePipeline pipeline = spare.openPipeline()) {
      DirectoryWalk.visitDirectories(
          index,
          path -> {
            unconfirmedCount.incrementAndGet();
            pipeline.tryReadStatus(
                path,
                status -> {
                  if (status.isDirectory()
                      && !status.isMountRoot()
                      && status.changedNanos() < clockNanos) {
                    unconfirmedCount.decrementAndGet();
                  }
                });
          });
      pipeline.flush();
    }
    return unconfirmedCount.get() == 0 && hashRoot(spare) == rootHash;
  }

  void writeTo(Encoder encoder) {
    encoder.writeSignedVarint(clockNanos).writeSignedVarint(rootHash);
  }

  static SpareStamp readFrom(Decoder decoder) {
    return new SpareStamp(decoder.readSignedVarint(), decoder.readSignedVarint());
  }

  /**
   * Follows {@link SpareRoot#markRetired}, and records that the spare has the inodes of the
   * workspace's current index.
   */
  void saveStamp(LockedWorkspace workspace) {
    Encoder encoder = new Encoder().writeVarint(readIndexFingerprint(workspace));
    writeTo(encoder);

    try (OpenFile file = workspace.getMetadata().createFile(FILE_NAME, false)) {
      file.writeBytes(encoder.toByteArray());
    }
  }

  /** Returns null after a reboot, or if any command has replaced the index since. */
  static @Nullable SpareStamp findStamp(LockedWorkspace workspace) {
    byte[] bytes = Directories.findContent(workspace.getMetadata(), FILE_NAME);
    try {
      Decoder decoder = new Decoder(bytes == null ? new byte[0] : bytes);
      return decoder.hasRemaining() && decoder.readVarint() == readIndexFingerprint(workspace)
          ? readFrom(decoder)
          : null;
    } catch (CorruptDataException _) {
      return null;
    }
  }

  private static long readIndexFingerprint(LockedWorkspace workspace) {
    return IndexEntry.computeFingerprint(workspace.getMetadata().getChildStatus(Layout.INDEX));
  }
}
