package dev.piton.pack;

import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Digest;
import dev.piton.model.Limits;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Writes objects, which should be in {@link PackItem#ORDER}, as {@code NAME-N.pack} and then {@code
 * NAME.index}. The index appears only once every file is durable, so packs without one are
 * leftovers. The bytes do not depend on the executor. Memory holds about 40 bytes for each object,
 * and the frames in flight. Not thread-safe.
 */
public final class PackSetWriter implements AutoCloseable {
  public static final long DEFAULT_PACK_BYTES = 64 << 20;

  /** A frame in flight takes up to 20 MiB. */
  private static final int MAX_IN_FLIGHT_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 27, 2, 16);

  /** A walk reads trees one after another, and each miss decodes a frame. */
  private static final int MAX_TREE_FRAME_BYTES = 256 << 10;

  /** One sync of a whole pack would delay the syncs of the Raft log on the same disk. */
  private static final int SYNC_INTERVAL_BYTES = 2 << 20;

  private record Batch(
      ObjectKind kind, List<Long> prefixes, CompletableFuture<List<FrameSplitter.Part>> parts) {}

  private final Path directory;
  private final String name;
  private final long maxPackBytes;
  private final Executor executor;
  private final List<Path> createdFiles = new ArrayList<>();
  private final List<PackIndex.PackName> packs = new ArrayList<>();
  private final List<PackIndex.Entry> entries = new ArrayList<>();
  private final List<Pack.FrameEntry> frames = new ArrayList<>();
  private final Deque<Batch> batchesInFlight = new ArrayDeque<>();
  private final List<StoredObject> objects = new ArrayList<>();
  private long contentBytes;
  private long packBytes;
  private @Nullable OutputStream packOutput;

  /**
   * @param name used by no other writer, earlier or later, since files are never replaced
   * @param maxPackBytes the frames of a pack exceed it only if there is one
   * @param executor verifies and compresses the frames
   */
  public PackSetWriter(Path directory, String name, long maxPackBytes, Executor executor) {
    this.directory = directory;
    this.name = name;
    this.maxPackBytes = maxPackBytes;
    this.executor = executor;
  }

  /** If {@code object} does not match its id, this or a later call throws. */
  public void addObject(StoredObject object) throws IOException {
    if (!objects.isEmpty()
        && (objects.getFirst().id().kind() != object.id().kind()
            || objects.size() == Frame.MAX_OBJECT_COUNT
            || contentBytes + object.getSizeBytes()
                > (object.id().kind() == ObjectKind.TREE
                    ? MAX_TREE_FRAME_BYTES
                    : Frame.MAX_CONTENT_BYTES))) {
      startBatch();
      writeBatches(MAX_IN_FLIGHT_COUNT - 1);
    }
    objects.add(object);
    contentBytes += object.getSizeBytes();
  }

  /** Completes the files, and returns the index. */
  public Path finish() throws IOException {
    if (!objects.isEmpty()) {
      startBatch();
    }
    writeBatches(0);
    finishPack();
    try (OutputStream output = createFile(name + ".index.partial")) {
      PackIndex.writeIndex(output, packs, entries);
    }
    FileOperations.syncPath(createdFiles.getLast());
    FileOperations.syncPath(directory);
    Path indexFile = directory.resolve(name + PackSet.INDEX_SUFFIX);
    Files.move(createdFiles.getLast(), indexFile);
    createdFiles.add(indexFile);
    FileOperations.syncPath(directory);
    createdFiles.clear();
    return indexFile;
  }

  private void startBatch() {
    List<StoredObject> batch = List.copyOf(objects);
    batchesInFlight.add(
        new Batch(
            batch.getFirst().id().kind(),
            batch.stream().map(object -> object.id().digest().word0()).toList(),
            CompletableFuture.supplyAsync(
                () ->
                    FrameSplitter.compressFrames(batch.stream().map(StoredObject::decode).toList()),
                executor)));
    objects.clear();
    contentBytes = 0;
  }

  private void writeBatches(int remainingCount) throws IOException {
    while (batchesInFlight.size() > remainingCount) {
      // A failed batch stays, so that no later call can finish the files without it.
      Batch batch = batchesInFlight.getFirst();
      Iterator<Long> prefixes = batch.prefixes().iterator();
      for (FrameSplitter.Part part : awaitParts(batch)) {
        writeFrame(batch.kind(), part.frame());
        for (int position = 0; position < part.objectCount(); position++) {
          entries.add(
              new PackIndex.Entry(prefixes.next(), packs.size(), frames.size() - 1, position));
        }
      }
      batchesInFlight.removeFirst();
    }
  }

  private static List<FrameSplitter.Part> awaitParts(Batch batch) {
    try {
      return batch.parts().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof CorruptDataException damage ? damage : e;
    }
  }

  private void writeFrame(ObjectKind kind, Frame.Compressed frame) throws IOException {
    byte[] stored = frame.bytes();
    if (packBytes + stored.length > maxPackBytes || frames.size() == PackIndex.MAX_FRAME_COUNT) {
      finishPack();
    }
    if (packOutput == null) {
      Limits.checkLimit("pack count", packs.size() + 1L, PackIndex.MAX_PACK_COUNT);
      packOutput = createFile(getPackName());
    }
    packOutput.write(stored);
    if ((packBytes + stored.length) / SYNC_INTERVAL_BYTES > packBytes / SYNC_INTERVAL_BYTES) {
      FileOperations.syncPath(createdFiles.getLast());
    }
    packBytes += stored.length;
    frames.add(
        new Pack.FrameEntry(
            kind,
            stored.length,
            frame.rawBytes(),
            PackFiles.computeChecksum(stored, stored.length)));
  }

  private void finishPack() throws IOException {
    if (packOutput == null) {
      return;
    }
    byte[] footer = Pack.encodeFooter(frames);
    packOutput.write(PackFiles.encodeFooter(footer, Pack.MAGIC));
    packOutput.close();
    packOutput = null;
    FileOperations.syncPath(createdFiles.getLast());
    packs.add(new PackIndex.PackName(getPackName(), Digest.compute(footer)));
    frames.clear();
    packBytes = 0;
  }

  private String getPackName() {
    return name + "-" + packs.size() + PackSet.PACK_SUFFIX;
  }

  private OutputStream createFile(String fileName) throws IOException {
    Path file = directory.resolve(fileName);
    OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    createdFiles.add(file);
    return new BufferedOutputStream(output, 256 << 10);
  }

  /** Deletes the files, unless {@link #finish} has returned. After a failure, call only this. */
  @Override
  public void close() throws IOException {
    try {
      if (packOutput != null) {
        packOutput.close();
      }
    } finally {
      for (Path file : createdFiles.reversed()) {
        Files.deleteIfExists(file);
      }
    }
  }
}
