package dev.piton.config;

import dev.piton.io.AtomicFiles;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Exclusive use of a node's data directory, whose marker file records format version and epoch.
 *
 * <p>A store keeps its state in {@code store/} and a cache in {@code cache/}. Only {@code cache/}
 * is ever deleted, so a cache configured with the wrong directory cannot destroy anything.
 */
public final class DataDirectory implements AutoCloseable {
  public static final int FORMAT_VERSION = 1;
  private static final String MARKER_NAME = "format.toml";
  private static final String MARKER_COPY_NAME = "format-copy.toml";
  private static final String STORE_NAME = "store";
  private static final String CACHE_NAME = "cache";
  private static final int STICKY_BIT = 01000;

  private final Path stateDirectory;
  private final FileChannel lockChannel;

  private DataDirectory(Path stateDirectory, FileChannel lockChannel) {
    this.stateDirectory = stateDirectory;
    this.lockChannel = lockChannel;
  }

  public static DataDirectory open(NodeConfig config) throws IOException {
    DataDirectory opened = open(config.dataDirectory(), config.role(), config.epoch());
    Path socket = config.listeners().socket();
    restrictAccess(
        config.dataDirectory(),
        socket != null
            && socket
                .toAbsolutePath()
                .normalize()
                .startsWith(config.dataDirectory().toAbsolutePath().normalize()));
    return opened;
  }

  /** Creates {@code stateDirectory} if it is absent, and makes it private to this user. */
  public static void createStateDirectory(Path stateDirectory) throws IOException {
    FileOperations.createDirectory(stateDirectory);
    restrictAccess(stateDirectory, false);
  }

  /**
   * Takes other users' access to {@code directory}, unless it is shared like /tmp. With {@code
   * hasSocket} they keep the right to traverse it.
   */
  private static void restrictAccess(Path directory, boolean hasSocket) {
    try {
      int mode = (int) Files.getAttribute(directory, "unix:mode") & 07777;
      int restrictedMode = mode & (hasSocket ? ~066 : ~077);
      if ((mode & STICKY_BIT) == 0 && restrictedMode != mode) {
        Files.setAttribute(directory, "unix:mode", restrictedMode);
      }
    } catch (IOException _) {
      // A volume's root may belong to another user. The state directory has its own mode.
    }
  }

  /**
   * Creates or validates {@code directory} and locks it until {@link #close}.
   *
   * @throws ConfigException if it is in use, has a newer format, or holds a store's state that does
   *     not belong to this node's epoch; it is then unchanged
   */
  public static DataDirectory open(Path directory, Role role, String epoch) throws IOException {
    // Validated before the lock file is created, so that a rejected directory stays untouched.
    validateMarker(directory, role, epoch);
    Files.createDirectories(directory);
    FileChannel lockChannel = acquireLock(directory);
    try {
      Path stateDirectory = directory.resolve(role == Role.STORE ? STORE_NAME : CACHE_NAME);
      if (!validateMarker(directory, role, epoch)
          || (role != Role.STORE && Files.isRegularFile(stateDirectory))) {
        if (role != Role.STORE) {
          FileOperations.deleteRecursively(stateDirectory);
        }
        writeMarker(directory.resolve(MARKER_NAME), epoch);
      }
      if (role == Role.STORE) {
        repairMarker(directory.resolve(MARKER_NAME), epoch);
        repairMarker(directory.resolve(MARKER_COPY_NAME), epoch);
      }
      createStateDirectory(stateDirectory);
      return new DataDirectory(stateDirectory, lockChannel);
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  /**
   * Locks the directory of a store that has state, but no intact marker. That state may be of any
   * epoch, and must not be used. Returns nothing for any other directory.
   */
  public static Optional<DataDirectory> lockIfMarkerIsDamaged(Path directory) throws IOException {
    Path markerFile = directory.resolve(MARKER_NAME);
    Path stateDirectory = directory.resolve(STORE_NAME);
    boolean isDamaged =
        Files.isDirectory(stateDirectory)
            && (Files.notExists(markerFile) || Files.isReadable(markerFile))
            && readMarker(markerFile, false).isEmpty()
            && readMarker(directory.resolve(MARKER_COPY_NAME), false).isEmpty()
            // A wrong data_directory may have an unrelated store/.
            && (Files.exists(stateDirectory.resolve("raft"))
                || FileOperations.listDirectory(stateDirectory).isEmpty());
    return isDamaged
        ? Optional.of(new DataDirectory(stateDirectory, acquireLock(directory)))
        : Optional.empty();
  }

  public static boolean hasStoreData(Path directory) throws IOException {
    Path stateDirectory = directory.resolve(STORE_NAME);
    return Files.exists(stateDirectory) && !FileOperations.listDirectory(stateDirectory).isEmpty();
  }

  /** Returns the existing directory in which the store or cache keeps everything. */
  public Path getStateDirectory() {
    return stateDirectory;
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  /** Returns whether the marker matches, or false if it may be written anew. */
  private static boolean validateMarker(Path directory, Role role, String epoch) {
    Path markerFile = directory.resolve(MARKER_NAME);
    boolean hasStoreState = Files.exists(directory.resolve(STORE_NAME));
    if (hasStoreState && role != Role.STORE) {
      throw new ConfigException(
          directory, "holds a store's data, but role=" + role.getWireName() + " is a cache");
    }
    Optional<Marker> copy =
        hasStoreState ? readMarker(directory.resolve(MARKER_COPY_NAME), false) : Optional.empty();
    Optional<Marker> marker =
        readMarker(markerFile, hasStoreState && copy.isEmpty()).or(() -> copy);
    if (marker.isEmpty()) {
      return false;
    }
    if (copy.equals(Optional.of(new Marker(FORMAT_VERSION, epoch)))
        && hasEpoch(markerFile, epoch)) {
      return true; // A newer version is damage: a newer format must raise it in both files.
    }
    if (marker.get().formatVersion() > FORMAT_VERSION) {
      throw new ConfigException(
          markerFile,
          "format_version=%d is newer than this release's %d; upgrade the node"
              .formatted(marker.get().formatVersion(), FORMAT_VERSION));
    }
    boolean isSameEpoch =
        marker.get().epoch().equals(epoch)
            || (hasStoreState && isDamagedEpoch(marker.get().epoch(), epoch));
    if (!isSameEpoch && role == Role.STORE) {
      throw new ConfigException(
          markerFile,
          "epoch=%s belongs to another cluster; the configuration has epoch=%s"
              .formatted(marker.get().epoch(), epoch));
    }
    return isSameEpoch;
  }

  private static boolean hasEpoch(Path markerFile, String epoch) {
    try {
      return TomlTable.read(markerFile).getValue("epoch", text -> text).equals(epoch);
    } catch (ConfigException _) {
      return false;
    }
  }

  /** Epochs are random, so two never have most of their digits in common. */
  private static boolean isDamagedEpoch(String actual, String expected) {
    return actual.length() == expected.length()
        && IntStream.range(0, actual.length())
                .filter(index -> actual.charAt(index) != expected.charAt(index))
                .count()
            <= expected.length() / 4;
  }

  private static void writeMarker(Path markerFile, String epoch) throws IOException {
    AtomicFiles.writeText(
        markerFile,
        "format_version = " + FORMAT_VERSION + "\nepoch = \"" + epoch + "\"\n",
        AtomicFiles.PUBLIC);
  }

  private static void repairMarker(Path markerFile, String epoch) {
    try {
      if (!readMarker(markerFile, false).equals(Optional.of(new Marker(FORMAT_VERSION, epoch)))) {
        writeMarker(markerFile, epoch);
      }
    } catch (IOException _) {
      // The other marker is intact, and a store with a full disk must start to free space.
    }
  }

  private static Optional<Marker> readMarker(Path markerFile, boolean isRequired) {
    try {
      TomlTable table = TomlTable.read(markerFile);
      int version =
          table.getValue("format_version", text -> Values.parseInteger(text, 1, Integer.MAX_VALUE));
      // A newer format may spell the epoch differently.
      String epoch = version > FORMAT_VERSION ? "" : table.getValue("epoch", Values::parseEpoch);
      return Optional.of(new Marker(version, epoch));
    } catch (ConfigException e) {
      if (isRequired) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static FileChannel acquireLock(Path directory) throws IOException {
    FileChannel channel = FileOperations.tryLockFile(directory.resolve("lock"), false);
    if (channel == null) {
      throw new ConfigException(directory, "another node uses this data directory");
    }
    return channel;
  }

  private record Marker(int formatVersion, String epoch) {}
}
