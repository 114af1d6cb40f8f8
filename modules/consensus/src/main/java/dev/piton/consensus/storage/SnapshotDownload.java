package dev.piton.consensus.storage;

import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.LogReader;
import dev.piton.io.FileOperations;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Copies a leader's snapshot into the local store.
 *
 * <p>Files are downloaded under a name that includes their size and checksum, so an interrupted
 * download resumes at its last byte, after a restart or for a newer snapshot too. Files that the
 * local snapshot already has are linked instead. A file is renamed once it is synced and verified;
 * until then a resumed download writes it again, because its writeback may have failed.
 */
public final class SnapshotDownload {
  private static final int MAX_CHUNKS_IN_FLIGHT = 4;

  /** For the manifest and the directories. Each file also gets a block, for its last bytes. */
  private static final int MARGIN_BYTES = 1 << 20;

  private static final int BLOCK_BYTES = 4096;

  private final SnapshotStore store;
  private final long snapshotIndex;
  private final Function<byte[], CompletableFuture<byte[]>> leader;
  private final LongSupplier freeBytes;
  private final CompletableFuture<byte[]> cancellation = new CompletableFuture<>();
  private volatile CompletableFuture<byte[]> awaitedResponse = cancellation;

  /**
   * @param leader sends an encoded {@link SnapshotRequest}, with a timeout
   */
  public SnapshotDownload(
      SnapshotStore store, long snapshotIndex, Function<byte[], CompletableFuture<byte[]>> leader) {
    this(store, snapshotIndex, leader, store.downloadDirectory.toFile()::getUsableSpace);
  }

  SnapshotDownload(
      SnapshotStore store,
      long snapshotIndex,
      Function<byte[], CompletableFuture<byte[]>> leader,
      LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    this.store = store;
    this.snapshotIndex = snapshotIndex;
    this.leader = leader;
  }

  /** Makes {@link #run} fail soon. Thread-safe. */
  public void cancel() {
    var cause = new IOException("the download of snapshotIndex=" + snapshotIndex + " is cancelled");
    cancellation.completeExceptionally(cause);
    awaitedResponse.completeExceptionally(cause);
  }

  /** Downloads the snapshot, and publishes it as the store's latest. */
  public void run(LogReader log) throws IOException {
    try {
      downloadSnapshot(log);
    } catch (FileSystemException e) {
      throw refuseSnapshot(new IOException(e.toString(), e));
    }
  }

  private void downloadSnapshot(LogReader log) throws IOException {
    var manifest = SnapshotManifest.decode(awaitResponse(sendRequest(SnapshotRequest.MANIFEST, 0)));
    Files.createDirectories(store.downloadDirectory);
    Set<Path> expectedPaths =
        manifest.files().stream()
            .flatMap(file -> Stream.of(resolvePartial(file), resolveComplete(file)))
            .collect(Collectors.toSet());
    for (Path path : FileOperations.listDirectory(store.downloadDirectory)) {
      if (!expectedPaths.contains(path)) {
        Files.delete(path);
      }
    }
    // No other snapshot is published during a download, so the latest one stays.
    StoredSnapshot local = store.peekLatest();
    Set<SnapshotFile> localFiles = local == null ? Set.of() : new HashSet<>(local.manifest.files());
    // A long download is followed by another, for what the leader's log has dropped meanwhile. If
    // that one also read the whole state, the log could move on again each time.
    boolean isLocalVerified = local != null && store.continuesDownload(local);
    Path filesDirectory = Files.createDirectory(store.resetStaging());
    checkFreeSpace(manifest.files(), localFiles);
    for (int fileIndex = 0; fileIndex < manifest.files().size(); fileIndex++) {
      checkCancellation();
      SnapshotFile file = manifest.files().get(fileIndex);
      Path source =
          local != null
                  && localFiles.contains(file)
                  && (isLocalVerified
                      || file.matchesContent(local.resolveFile(file), store.getVerifier()))
              ? local.resolveFile(file)
              : downloadFile(fileIndex, file);
      Files.createLink(filesDirectory.resolve(file.name()), source);
    }
    try {
      store.getVerifier().verifySnapshot(filesDirectory, manifest.lastDataIndex());
      store.getVerifier().prepareReplacement(filesDirectory, manifest.lastDataIndex(), log);
    } catch (CorruptLogException e) {
      awaitResponse(sendRequest(SnapshotRequest.MANIFEST, SnapshotRequest.VERIFY));
      throw e;
    } catch (IOException e) {
      throw refuseSnapshot(e);
    }
    store.publishStaging(manifest);
    store.recordDownload(manifest.position().index());
  }

  /** Fails before the disk fills, so that the replica keeps running while its owner frees space. */
  private void checkFreeSpace(List<SnapshotFile> files, Set<SnapshotFile> localFiles)
      throws IOException {
    long missingBytes = MARGIN_BYTES;
    for (SnapshotFile file : files) {
      missingBytes +=
          localFiles.contains(file) || Files.exists(resolveComplete(file))
              ? 0
              : file.sizeBytes() + BLOCK_BYTES - resolvePartial(file).toFile().length();
      missingBytes += store.getVerifier().isCopiedByLoad(file.name()) ? file.sizeBytes() : 0;
    }
    if (freeBytes.getAsLong() < missingBytes) {
      store.oversizedBytes = files.stream().mapToLong(SnapshotFile::sizeBytes).sum();
      throw refuseSnapshot(
          new IOException("the disk has no space for missingBytes=" + missingBytes));
    }
    store.oversizedBytes = 0;
  }

  /** Reports {@code reason}, and delays the leader, which repeats a failed install at once. */
  private IOException refuseSnapshot(IOException reason) throws IOException {
    store.downloadError = reason.getMessage();
    awaitResponse(
        new CompletableFuture<byte[]>().completeOnTimeout(new byte[0], 1, TimeUnit.SECONDS));
    return reason;
  }

  private Path resolveComplete(SnapshotFile file) {
    return store.downloadDirectory.resolve(resolvePartial(file).getFileName() + ".complete");
  }

  private Path resolvePartial(SnapshotFile file) {
    return store.downloadDirectory.resolve(
        file.name() + "." + file.sizeBytes() + "." + Integer.toHexString(file.checksum()));
  }

  private Path downloadFile(int fileIndex, SnapshotFile file) throws IOException {
    Path completePath = resolveComplete(file);
    if (file.matchesContent(completePath, store.getVerifier())) {
      return completePath;
    }
    Path path = resolvePartial(file);
    try (var output = new FileOutputStream(path.toFile(), true)) {
      FileOperations.rewriteFile(path);
      Queue<CompletableFuture<byte[]>> chunks = new ArrayDeque<>();
      long nextOffset = Files.size(path);
      while (nextOffset < file.sizeBytes() || !chunks.isEmpty()) {
        if (nextOffset < file.sizeBytes() && chunks.size() < MAX_CHUNKS_IN_FLIGHT) {
          chunks.add(sendRequest(fileIndex, nextOffset));
          nextOffset += SnapshotRequest.CHUNK_BYTES;
        } else {
          output.write(awaitResponse(chunks.remove()));
        }
      }
      output.getFD().sync();
    }
    if (!file.matchesContent(path, store.getVerifier())) {
      Files.delete(path);
      awaitResponse(sendRequest(fileIndex, SnapshotRequest.VERIFY));
      throw new IOException("downloaded file=" + path + " fails its checksum");
    }
    return Files.move(path, completePath, StandardCopyOption.ATOMIC_MOVE);
  }

  private CompletableFuture<byte[]> sendRequest(int fileIndex, long offset) {
    return leader.apply(new SnapshotRequest(snapshotIndex, fileIndex, offset).encode());
  }

  private void checkCancellation() throws IOException {
    if (cancellation.isDone()) {
      awaitResponse(cancellation);
    }
  }

  private byte[] awaitResponse(CompletableFuture<byte[]> response) throws IOException {
    awaitedResponse = response;
    try {
      return (cancellation.isDone() ? cancellation : response).get();
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the download of snapshotIndex=" + snapshotIndex + " stopped", e);
    }
  }
}
