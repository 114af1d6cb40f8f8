package dev.piton.workspace.checkout;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.state.DisplacedTree;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Inode;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.TreeListing;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;

/**
 * What a {@link SpareRoot} held when it was retired, stored in its own metadata directory. A
 * process that entered the workspace while the spare had its path is still in the spare, and may
 * write there.
 */
final class SpareRecord {
  private static final String INDEX = "retired-index";
  private static final String STAMP = "retired-stamp";

  private SpareRecord() {}

  /**
   * Replaces the workspace's files in {@code metadata}, which is a substitute's, with the record.
   */
  static void writeRecord(Directory metadata, SpareStamp stamp) {
    Encoder encoder = new Encoder().writeVarint(IndexReader.readCurrentGeneration(metadata));
    stamp.writeTo(encoder);
    metadata.renameChild(Layout.INDEX, metadata, INDEX, Directory.RenameMode.REPLACE);
    removeOtherFiles(metadata);
    try (OpenFile file = metadata.createFile(STAMP, false)) {
      file.writeBytes(encoder.toByteArray());
    }
  }

  static void removeOtherFiles(Directory metadata) {
    metadata.listNames().stream()
        .filter(name -> !name.equals(INDEX) && !name.equals(STAMP))
        .forEach(metadata::removeTree);
  }

  /** Precedes a checkout's own changes of the spare. */
  static void removeRecord(Directory metadata) {
    metadata.removeFile(STAMP);
    metadata.removeFile(INDEX);
  }

  /**
   * Returns whether {@code spare} has a file that its record, if it has one, lacks. An edit in
   * place does not count, since the workspace had that inode too.
   */
  static boolean hasForeignFiles(Directory spare) {
    return testRecord(spare, (stamp, index) -> !stamp.matchesTree(spare, index))
        && testRecord(spare, (_, index) -> scanForForeignFiles(spare, index));
  }

  private static boolean scanForForeignFiles(Directory spare, IndexReader index) {
    AtomicBoolean hasReplacedFile = new AtomicBoolean();
    try (var _ = MemoryCharge.openScope()) {
      TreeListing listing =
          TreeListing.scanStatuses(
              spare,
              index.iterateEntries(),
              _ -> true,
              file -> {
                FileStatus status = file.getStatus();
                if (status != null
                    && !status.isDirectory()
                    && !hasRecordedInode(file.getEntry(), status)) {
                  hasReplacedFile.set(true);
                }
              });
      return hasReplacedFile.get()
          || listing.getUntrackedFiles().stream()
              .anyMatch(file -> !file.getPathText().equals(Layout.METADATA));
    }
  }

  private static boolean hasRecordedInode(IndexEntry entry, FileStatus status) {
    return Inode.of(status).equals(entry.inode());
  }

  /**
   * Prepares {@code spare} to become a {@link DisplacedTree}, whose unexpected files are saved.
   * Returns false, and changes nothing, unless it {@link #hasForeignFiles}.
   */
  static boolean tryRecordExpectedFiles(Directory spare) {
    return hasForeignFiles(spare)
        && testRecord(
            spare,
            (_, index) -> {
              try (var _ = MemoryCharge.openScope();
                  Directory metadata = spare.openDirectory(Layout.METADATA)) {
                DisplacedTree.recordEntries(
                    metadata,
                    writer ->
                        TreeListing.scanStatuses(
                            spare,
                            index.iterateEntries(),
                            _ -> true,
                            file -> writer.appendEntry(identifyFile(file))));
              }
              return true;
            });
  }

  private static IndexEntry identifyFile(TreeListing.Tracked file) {
    FileStatus status = file.getStatus();
    return status != null && hasRecordedInode(file.getEntry(), status)
        ? file.getEntry().withContentStatus(status)
        : file.getEntry();
  }

  private static boolean testRecord(
      Directory spare, BiPredicate<SpareStamp, IndexReader> predicate) {
    try (Directory metadata = spare.findDirectory(Layout.METADATA)) {
      byte[] bytes = metadata == null ? null : Directories.findContent(metadata, STAMP);
      if (metadata == null || bytes == null || metadata.findStatus(INDEX) == null) {
        return false;
      }
      Decoder decoder = new Decoder(bytes);
      try (IndexReader index = new IndexReader(metadata, INDEX, decoder.readVarint())) {
        return predicate.test(SpareStamp.readFrom(decoder), index);
      }
    } catch (CorruptDataException _) {
      return false; // A kill or a power failure has truncated it.
    }
  }
}
