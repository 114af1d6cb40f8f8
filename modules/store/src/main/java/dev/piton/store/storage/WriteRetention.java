package dev.piton.store.storage;

import dev.piton.api.RefName;
import dev.piton.io.FileOperations;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.store.storage.UploadTable.Upload;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the writes that a snapshot lacks, but that are no reason to refuse it: an upload may have
 * been collected, and an unapplied entry may never have committed. If stores differ, such a write
 * may be acknowledged and have no other copy.
 */
public final class WriteRetention implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WriteRetention.class);

  private final Path directory;
  private final Database snapshot;
  private final ObjectTable snapshotObjects;

  /** Compares with {@code snapshotDirectory}, and saves files in {@code directory}. */
  public WriteRetention(Path directory, Path snapshotDirectory) throws IOException {
    this.directory = directory;
    this.snapshot = Database.openReadOnly(snapshotDirectory, _ -> {});
    this.snapshotObjects = new ObjectTable(snapshot);
  }

  /** Returns where the store with {@code databaseDirectory} keeps the files. */
  public static Path getDirectory(Path databaseDirectory) {
    return new DatabaseDirectory(databaseDirectory).getRetained();
  }

  /** Saves the content of each upload of {@code storage} that the snapshot lacks. */
  public static void retainUploads(Storage storage, Path snapshotDirectory, boolean includesExpired)
      throws IOException {
    try (var retention = new WriteRetention(storage.getRetainedDirectory(), snapshotDirectory)) {
      UploadTable copy = new UploadTable(retention.snapshot, retention.snapshotObjects);
      long cutoffMillis = includesExpired ? 0 : retention.readCutoffMillis();
      Iterator<Upload> uploads =
          storage
              .getUploads()
              .streamUploads()
              .filter(upload -> upload.timeMillis() >= cutoffMillis)
              .filter(upload -> copy.findUpload(upload.id()) == null)
              .filter(upload -> !storage.getUploads().isChunk(upload.id()))
              .iterator();
      while (uploads.hasNext()) {
        Upload upload = uploads.next();
        retention.retainFile(
            "upload-" + upload.id().digest(), streamContent(storage.getObjects(), upload));
      }
    } catch (PitonException e) {
      throw new IOException(
          "cannot retain the uploads that the snapshot lacks: " + e.getMessage(), e);
    }
  }

  private static Stream<byte[]> streamContent(ObjectTable objects, Upload upload) {
    BlobRef blob = upload.blob();
    List<? extends ObjectId> parts =
        blob == null || blob.manifest() == null
            ? List.of(upload.id())
            : Manifest.decode(objects.readObject(blob.manifest())).chunks();
    return parts.stream().map(id -> objects.readObject(id).decode());
  }

  /**
   * Returns the time before which uploads have expired, both by the local clock and at the time of
   * the snapshot's tip. One wrong clock therefore expires nothing early.
   */
  private long readCutoffMillis() {
    ChangesetId tip = new MainTable(snapshot).readTip().changeset();
    long tipMillis =
        new ObjectTable(snapshot)
            .readChangeset(tip)
            .description()
            .time()
            .toInstant()
            .toEpochMilli();
    return Math.min(tipMillis, System.currentTimeMillis()) - UploadTable.RETENTION.toMillis();
  }

  public boolean hasObject(ObjectId id) {
    return snapshotObjects.hasObject(id);
  }

  public boolean hasRef(RefName name) {
    return new RefTable(snapshot).findRef(name) != null;
  }

  public boolean hasListedDraft(ChangesetId id) {
    return new DraftIndex(snapshot).findRow(id) != null;
  }

  public boolean hasAbandonedDraft(ChangesetId id) {
    return new DraftIndex(snapshot).isAbandoned(id);
  }

  /** Writes a synced file, unless it exists. {@code name} must identify the content. */
  public void retainFile(String name, Stream<byte[]> content) throws IOException {
    Path file = directory.resolve(name);
    FileOperations.createDirectory(directory);
    if (Files.notExists(file)) {
      Path partialFile = directory.resolve("partial");
      try (var output = new FileOutputStream(partialFile.toFile())) {
        for (Iterator<byte[]> parts = content.iterator(); parts.hasNext(); ) {
          output.write(parts.next());
        }
        output.getFD().sync();
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
      LOG.warn("kept file={}, a write that the leader's snapshot lacks", file);
    }
    FileOperations.syncPath(directory);
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
