package dev.piton.server.backup;

import static java.util.Objects.requireNonNull;

import dev.piton.client.PitonClient;
import dev.piton.config.ConfigException;
import dev.piton.io.BlockingCalls;
import dev.piton.io.FileOperations;
import dev.piton.model.PitonException;
import dev.piton.store.storage.CheckpointVersion;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk, locked against other writers until it is closed. Files are named by their
 * SHA-256, because two stores give the same name to different content. The manifest is replaced
 * last, so an interrupted or damaged backup leaves the previous one whole. Not thread-safe.
 */
public final class BackupDirectory implements AutoCloseable {
  private static final String MANIFEST_NAME = "manifest";
  private static final String LOCK_NAME = "backup.lock";

  /** A check has found a damaged file, so the next backup hashes all of them. */
  private static final String DAMAGE_MARKER_NAME = "damaged";

  private static final String FILES_NAME = "files";
  private static final String PARTIAL_NAME = "partial";

  private static final String WORK_PREFIX = "piton-verification";
  private static final String GENERATION_PREFIX = "database-version-";

  private final Path directory;
  private final @Nullable FileChannel lockChannel;
  private final AtomicLong transferredBytes = new AtomicLong();

  private BackupDirectory(Path directory, @Nullable FileChannel lockChannel) {
    this.directory = directory;
    this.lockChannel = lockChannel;
  }

  /** Opens a backup, or creates one in a directory that is absent or empty. */
  public static BackupDirectory openForWriting(Path directory) throws IOException {
    FileOperations.createDirectory(directory);
    if (!Files.exists(directory.resolve(LOCK_NAME))) {
      for (Path entry : FileOperations.listDirectory(directory)) {
        if (!isBackupEntry(entry)) {
          throw new ConfigException(directory, "is neither empty nor a backup");
        }
      }
      createLockFile(directory);
    }
    return lockDirectory(directory, false);
  }

  /** Opens a backup, which may be on a read-only file system. */
  public static BackupDirectory openForReading(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(MANIFEST_NAME))) {
      throw new IOException(
          "directory=" + directory + " is not a complete backup: it has no " + MANIFEST_NAME);
    }
    if (!Files.exists(directory.resolve(LOCK_NAME))) {
      if (!Files.isWritable(directory)) {
        return new BackupDirectory(directory, null);
      }
      createLockFile(directory);
    }
    return lockDirectory(directory, true);
  }

  /** A copy of a backup, or a power failure, may have dropped the empty lock file. */
  private static boolean isBackupEntry(Path entry) throws IOException {
    String name = entry.getFileName().toString();
    if (name.equals(FILES_NAME)) {
      return Files.isDirectory(entry)
          && FileOperations.listDirectory(entry).stream()
              .map(file -> file.getFileName().toString())
              .allMatch(BackupFile.SHA256.asMatchPredicate().or(PARTIAL_NAME::equals));
    }
    return name.equals(MANIFEST_NAME)
        || (name.equals(DAMAGE_MARKER_NAME) && Files.exists(entry.resolveSibling(MANIFEST_NAME)))
        || Stream.of("lost+found", "." + MANIFEST_NAME, WORK_PREFIX, GENERATION_PREFIX)
            .anyMatch(name::startsWith);
  }

  private static void createLockFile(Path directory) throws IOException {
    FileOperations.syncPath(Files.write(directory.resolve(LOCK_NAME), new byte[0]));
    FileOperations.syncPath(directory);
  }

  /** Generations that {@code cp -al} made share the lock file, so each locks a byte of its own. */
  private static BackupDirectory lockDirectory(Path directory, boolean isShared)
      throws IOException {
    long offset = Math.floorMod((Long) Files.getAttribute(directory, "unix:ino"), Long.MAX_VALUE);
    FileChannel channel =
        FileOperations.tryLockRange(directory.resolve(LOCK_NAME), offset, 1, isShared);
    if (channel == null) {
      throw new IOException("another backup or restore uses directory=" + directory);
    }
    return new BackupDirectory(directory, channel);
  }

  /** Returns the size of the files that were downloaded so far. Thread-safe. */
  public long getTransferredBytes() {
    return transferredBytes.get();
  }

  /**
   * Replaces the backup with a new one, and downloads only the files that are absent or damaged.
   */
  public BackupManifest updateBackup(PitonClient client) throws IOException {
    Path manifestFile = directory.resolve(MANIFEST_NAME);
    BackupManifest previous = Files.exists(manifestFile) ? BackupManifest.read(manifestFile) : null;
    for (Path entry : FileOperations.listDirectory(directory)) {
      if (entry.getFileName().toString().startsWith(WORK_PREFIX)) {
        FileOperations.deleteRecursively(entry); // Left by a killed command.
      }
    }
    // The thread also loads RocksDB, while this one waits for the store.
    CompletableFuture<Boolean> wasLatestVersion =
        BlockingCalls.startCall(() ->
                previous != null
                    && readDatabaseVersion(previous).orElse(0) == CheckpointVersion.LATEST)
            .exceptionally(_ -> false); // The download may repair a missing file.
    try {
      return replaceBackup(client, previous, wasLatestVersion);
    } finally {
      var _ = wasLatestVersion.join();
    }
  }

  private BackupManifest replaceBackup(
      PitonClient client,
      @Nullable BackupManifest previous,
      CompletableFuture<Boolean> wasLatestVersion)
      throws IOException {
    Path manifestFile = directory.resolve(MANIFEST_NAME);
    Path filesDirectory =
        Files.createDirectories(
            directory.resolve(FILES_NAME),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    boolean isTrusted =
        BackupVerifier.isTrusted(previous)
            && Files.notExists(directory.resolve(DAMAGE_MARKER_NAME));
    Set<String> intactFiles =
        isTrusted ? findUnmodifiedFiles(requireNonNull(previous), manifestFile) : new HashSet<>();
    for (String sha256 : listStoredFiles()) {
      if (!intactFiles.contains(sha256) && BackupFile.hashFile(getPath(sha256)).equals(sha256)) {
        intactFiles.add(sha256);
      }
    }
    BackupProtocol.Request request = new BackupProtocol.Request(List.copyOf(intactFiles));
    BackupManifest manifest;
    try (DataInputStream input =
        new DataInputStream(BackupProtocol.openResponse(client, request))) {
      String epoch = BackupProtocol.readHeader(input);
      if (previous != null && !previous.epoch().equals(epoch)) {
        throw new ConfigException(
            directory,
            "holds a backup of epoch=%s, but the cluster has epoch=%s; use a new directory"
                .formatted(previous.epoch(), epoch));
      }
      manifest =
          BackupProtocol.readCheckpoint(
              input,
              epoch,
              (file, content) -> {
                storeFile(file, content);
                intactFiles.add(file.sha256());
              });
    } catch (EOFException e) {
      throw PitonException.unavailable(
          "the backup stream ended early; repeat the command to resume", e);
    }
    Set<String> referencedFiles =
        manifest.files().stream().map(BackupFile::sha256).collect(Collectors.toSet());
    if (!intactFiles.containsAll(referencedFiles)) {
      throw new IOException("the store omitted a file that directory=" + directory + " lacks");
    }
    boolean isFull = !isTrusted || BackupVerifier.isMostlyNew(manifest, requireNonNull(previous));
    String problem = findProblem(manifest, previous, isFull);
    if (problem != null && isTrusted && findDamagedFile(manifest) != null && recordDamage()) {
      return replaceBackup(client, previous, wasLatestVersion); // The store is not to blame.
    }
    if (problem == null) {
      manifest =
          manifest.withFullCheckTime(
              isTrusted ? requireNonNull(previous).fullCheckTime() : manifest.time());
    }
    if (problem != null && previous != null) {
      throw new IOException(
          "the store's data is damaged, so directory=%s keeps the previous backup; run piton verify: %s"
              .formatted(directory, problem));
    }
    FileOperations.syncPath(filesDirectory);
    if (previous != null
        && !wasLatestVersion.join()
        && previous.files().stream().allMatch(file -> intactFiles.contains(file.sha256()))) {
      keepOlderVersion(previous, manifest);
    }
    manifest.write(manifestFile);
    Files.deleteIfExists(directory.resolve(DAMAGE_MARKER_NAME));
    for (String sha256 : listStoredFiles()) {
      if (!referencedFiles.contains(sha256)) {
        Files.delete(getPath(sha256));
      }
    }
    requireNoProblem(problem); // A first backup is kept, since it may be the only other copy.
    return manifest;
  }

  /** Returns the files of {@code manifest} that nothing has written since it was stored. */
  private Set<String> findUnmodifiedFiles(BackupManifest manifest, Path manifestFile)
      throws IOException {
    FileTime manifestTime = Files.getLastModifiedTime(manifestFile);
    Set<String> hashes = new HashSet<>();
    for (BackupFile file : manifest.files()) {
      Path path = getPath(file.sha256());
      if (Files.exists(path)
          && Files.size(path) == file.sizeBytes()
          && Files.getLastModifiedTime(path).compareTo(manifestTime) < 0) {
        hashes.add(file.sha256());
      }
    }
    return hashes;
  }

  /** An earlier release cannot read a newer database, so a rollback needs {@code previous}. */
  private void keepOlderVersion(BackupManifest previous, BackupManifest manifest)
      throws IOException {
    OptionalInt version = readDatabaseVersion(previous);
    if (version.isEmpty()
        || version.getAsInt() >= readDatabaseVersion(manifest).orElse(Integer.MAX_VALUE)) {
      return;
    }
    Path target =
        directory.resolve(
            GENERATION_PREFIX + version.getAsInt() + "-sequence-" + previous.sequence());
    if (Files.exists(target)) {
      return;
    }
    Path staging = Files.createTempDirectory(directory, WORK_PREFIX);
    Path filesDirectory = Files.createDirectory(staging.resolve(FILES_NAME));
    for (String sha256 : previous.files().stream().map(BackupFile::sha256).distinct().toList()) {
      try {
        Files.createLink(filesDirectory.resolve(sha256), getPath(sha256));
      } catch (FileSystemException noHardLinks) {
        FileOperations.syncPath(Files.copy(getPath(sha256), filesDirectory.resolve(sha256)));
      }
    }
    FileOperations.syncPath(filesDirectory);
    previous.write(staging.resolve(MANIFEST_NAME));
    createLockFile(staging);
    Files.move(staging, target, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncPath(directory);
  }

  private OptionalInt readDatabaseVersion(BackupManifest manifest) throws IOException {
    return BackupVerifier.readDatabaseVersion(
        manifest, directory.resolve(FILES_NAME), createWorkDirectory());
  }

  /** As {@link #verifyBackup}, and also checks every record of the database. */
  public BackupManifest verifyDatabase() throws IOException {
    BackupManifest manifest = verifyBackup();
    requireNoProblem(findProblem(manifest, null, true));
    return manifest;
  }

  private void requireNoProblem(@Nullable String problem) throws IOException {
    if (problem != null) {
      throw new IOException(
          "the backup in directory=%s is damaged, as its store was; use another generation, and run piton verify if the cluster still runs: %s"
              .formatted(directory, problem));
    }
  }

  private @Nullable String findProblem(
      BackupManifest manifest, @Nullable BackupManifest previous, boolean isFull)
      throws IOException {
    return BackupVerifier.findProblem(
        manifest, previous, isFull, directory.resolve(FILES_NAME), createWorkDirectory());
  }

  private Path createWorkDirectory() throws IOException {
    return supportsNewSymlinks()
        ? Files.createTempDirectory(directory, WORK_PREFIX)
        : Files.createTempDirectory(WORK_PREFIX);
  }

  /** A backup may be read-only, or on a network file system without symlinks. */
  private boolean supportsNewSymlinks() {
    try {
      Files.delete(
          Files.createSymbolicLink(directory.resolve(WORK_PREFIX + UUID.randomUUID()), directory));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the manifest, after checking every file against it. */
  private BackupManifest verifyBackup() throws IOException {
    BackupManifest manifest = BackupManifest.read(directory.resolve(MANIFEST_NAME));
    String damage;
    try {
      damage = findDamagedFile(manifest);
    } catch (IOException e) {
      recordDamage();
      throw e;
    }
    if (damage != null) {
      recordDamage();
      throw new IOException(damage);
    }
    return manifest;
  }

  private @Nullable String findDamagedFile(BackupManifest manifest) throws IOException {
    for (BackupFile file : manifest.files()) {
      Path path = getPath(file.sha256());
      if (!Files.exists(path)) {
        return "the backup is incomplete: file=" + path + " is missing";
      }
      if (!BackupFile.hashFile(path).equals(file.sha256())) {
        return "the backup is damaged: file=" + path + " has another SHA-256";
      }
    }
    return null;
  }

  /** Returns false if the directory is read-only. */
  private boolean recordDamage() {
    try {
      FileOperations.syncPath(Files.write(directory.resolve(DAMAGE_MARKER_NAME), new byte[0]));
      FileOperations.syncPath(directory);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Copies the checkpoint into the new directory {@code target}, and verifies what it copies. */
  public void copyCheckpoint(BackupManifest manifest, Path target) throws IOException {
    Files.createDirectories(target);
    for (BackupFile file : manifest.files()) {
      try (InputStream input = BackupFile.openFile(getPath(file.sha256()))) {
        file.writeVerified(input, target.resolve(file.name()));
      }
    }
  }

  private void storeFile(BackupFile file, InputStream content) throws IOException {
    Path partialFile = getPath(PARTIAL_NAME);
    Files.deleteIfExists(partialFile);
    file.writeVerified(content, partialFile);
    Files.move(partialFile, getPath(file.sha256()), StandardCopyOption.ATOMIC_MOVE);
    transferredBytes.addAndGet(file.sizeBytes());
  }

  private Path getPath(String name) {
    return directory.resolve(FILES_NAME).resolve(name);
  }

  private List<String> listStoredFiles() throws IOException {
    return FileOperations.listDirectory(directory.resolve(FILES_NAME)).stream()
        .map(path -> path.getFileName().toString())
        .filter(BackupFile.SHA256.asMatchPredicate())
        .toList();
  }

  @Override
  public void close() throws IOException {
    if (lockChannel != null) {
      lockChannel.close();
    }
  }
}
