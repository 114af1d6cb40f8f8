package dev.piton.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.SystemError;
import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.pack.PackSet;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/** Verifies the files of a checkpoint against the checksums that RocksDB wrote into them. */
@SuppressWarnings(
    "EnumOrdinal") // Column families are created, and so numbered, in the order of Column.
public final class CheckpointFiles {
  private static final int BLOB_MAGIC = 2395959;
  private static final int BLOB_HEADER_BYTES = 30;
  private static final int BLOB_RECORD_HEADER_BYTES = 32;
  private static final int BLOB_FOOTER_BYTES = 32;
  private static final int MANIFEST_BLOCK_BYTES = 32 << 10;
  private static final int MANIFEST_RECORD_HEADER_BYTES = 7;

  /** Finds other copies of the value of an object's record. */
  @FunctionalInterface
  public interface RecordSource {
    List<byte[]> findValues(byte[] key) throws IOException;
  }

  private CheckpointFiles() {}

  /**
   * Throws {@link CorruptLogException} if {@code file}, which RocksDB knows as {@code name}, is
   * damaged.
   */
  public static void verifyFile(String name, Path file) throws IOException {
    if (name.endsWith(".sst")) {
      try (Options options = new Options();
          SstFileReader reader = new SstFileReader(options)) {
        reader.open(file.toString());
        reader.verifyChecksum();
      } catch (RocksDBException e) {
        throw classifyFailure(file, e);
      }
    } else if (PackSet.isSetFile(name)) {
      try {
        PackSet.verifyFile(name, file);
      } catch (CorruptDataException e) {
        throw new CorruptLogException("database " + e.getMessage(), e);
      } catch (IOException e) {
        throw CorruptLogException.classifyReadFailure(file, e);
      }
    } else if (name.endsWith(".blob") && !repairBlobFile(file, _ -> List.of())) {
      throw new CorruptLogException("database file=" + file + " fails its checksums");
    }
  }

  /**
   * Returns whether {@code file} is intact, after restoring each damaged value that {@code source}
   * has. RocksDB has no call that verifies a blob file's records. The layout is that of its
   * blob_log_format.h.
   */
  public static boolean repairBlobFile(Path file, RecordSource source) throws IOException {
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 256 << 10))) {
      if (!readBytes(input, BLOB_HEADER_BYTES).equals(createBlobHeader())) {
        return false;
      }
      byte[] buffer = new byte[64 << 10];
      long remainingBytes = Files.size(file) - BLOB_HEADER_BYTES - BLOB_FOOTER_BYTES;
      while (remainingBytes > 0) {
        ByteBuffer header = readBytes(input, BLOB_RECORD_HEADER_BYTES);
        if (!hasChecksumAt(header, 24)) {
          return false;
        }
        long keyAndValueBytes = header.getLong(0) + header.getLong(8);
        var checksum = new CRC32C();
        for (long offset = 0; offset < keyAndValueBytes; offset += buffer.length) {
          int length = (int) Math.min(buffer.length, keyAndValueBytes - offset);
          input.readFully(buffer, 0, length);
          checksum.update(buffer, 0, length);
        }
        if (maskChecksum(checksum) != header.getInt(28)
            && !restoreValue(
                file, Files.size(file) - BLOB_FOOTER_BYTES - remainingBytes, header, source)) {
          return false;
        }
        remainingBytes -= BLOB_RECORD_HEADER_BYTES + keyAndValueBytes;
      }
      return hasChecksumAt(readBytes(input, BLOB_FOOTER_BYTES), 28);
    } catch (EOFException e) {
      return false;
    } catch (IOException e) {
      throw CorruptLogException.classifyReadFailure(file, e);
    }
  }

  /**
   * The header has no checksum, and is the same in every file: after the version and the column
   * family, it has only unused options.
   */
  private static ByteBuffer createBlobHeader() {
    return ByteBuffer.allocate(BLOB_HEADER_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(0, BLOB_MAGIC)
        .putInt(4, 1)
        .putInt(8, Column.OBJECTS.ordinal());
  }

  /** Rewrites a damaged header, with which RocksDB reads no record of the blob {@code file}. */
  public static void restoreBlobHeader(Path file) throws IOException {
    byte[] expected = createBlobHeader().array();
    try (var access = new RandomAccessFile(file.toFile(), "rwd")) {
      byte[] actual = new byte[BLOB_HEADER_BYTES];
      if (access.read(actual) == actual.length && !Arrays.equals(actual, expected)) {
        access.seek(0);
        access.write(expected);
      }
    } catch (IOException e) {
      throw CorruptLogException.classifyReadFailure(file, e);
    }
  }

  /**
   * Writes only a value with the record's length and checksum, so it restores the original bytes.
   */
  private static boolean restoreValue(
      Path file, long recordOffset, ByteBuffer header, RecordSource source) throws IOException {
    long keyOffset = recordOffset + BLOB_RECORD_HEADER_BYTES;
    byte[] key = new byte[Math.toIntExact(header.getLong(0))];
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(keyOffset);
      input.readFully(key);
    }
    for (byte[] value : source.findValues(key)) {
      var checksum = new CRC32C();
      checksum.update(key);
      checksum.update(value);
      if (value.length == header.getLong(8) && maskChecksum(checksum) == header.getInt(28)) {
        try (var output = new RandomAccessFile(file.toFile(), "rwd")) {
          output.seek(keyOffset + key.length);
          output.write(value);
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the value of the object's record {@code key} from the RocksDB files in {@code
   * directory}.
   */
  public static byte[] readRecord(Path directory, byte[] key) throws IOException {
    try (Database database = Database.openDamaged(directory, true)) {
      return new ObjectTable(database).readObject(ObjectId.fromKey(key, 0)).encoded();
    }
  }

  private static ByteBuffer readBytes(DataInputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns whether {@code offset} holds the checksum of the bytes before it. */
  private static boolean hasChecksumAt(ByteBuffer bytes, int offset) {
    var checksum = new CRC32C();
    checksum.update(bytes.slice(0, offset));
    return maskChecksum(checksum) == bytes.getInt(offset);
  }

  private static int maskChecksum(CRC32C checksum) {
    return Integer.rotateRight((int) checksum.getValue(), 15) + 0xa282ead8;
  }

  /**
   * Verifies CURRENT and MANIFEST. RocksDB takes some damage of the latter for a torn write, and
   * opens an earlier state, so that state must have exactly the directory's files.
   */
  public static void verifyDirectory(Path directory, long minAppliedIndex) throws IOException {
    List<String> names =
        FileOperations.listDirectory(directory).stream()
            .map(file -> file.getFileName().toString())
            .toList();
    verifyManifest(directory);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (DatabaseOptions options = new DatabaseOptions();
        RocksDB rocks = openReadOnly(directory, options, handles)) {
      byte[] appliedIndex = rocks.get(Keys.APPLIED_INDEX);
      if (!selectDataFiles(listLiveFiles(rocks)).equals(selectDataFiles(names))
          || appliedIndex == null
          || new Decoder(appliedIndex).readVarint() < minAppliedIndex) {
        throw new CorruptLogException(
            "MANIFEST in directory="
                + directory
                + " does not describe its files through index="
                + minAppliedIndex);
      }
    } catch (RocksDBException e) {
      throw classifyFailure(directory, e);
    }
    try (Database database = Database.openReadOnly(directory, _ -> {})) {
      database.getSealed().getCatalog().checkFiles();
    } catch (PitonException e) {
      throw new CorruptLogException("cannot list the packs in directory=" + directory, e);
    }
  }

  /** Returns the ranges that the checkpoint in {@code directory} records. */
  public static PackCatalog readCatalog(Path directory) throws IOException {
    try (Database database = Database.openReadOnly(directory, _ -> {})) {
      return database.getSealed().getCatalog();
    }
  }

  static RocksDB openReadOnly(
      Path directory, DatabaseOptions options, List<ColumnFamilyHandle> handles)
      throws RocksDBException {
    return RocksDB.openReadOnly(
        options.getDatabaseOptions().setCreateIfMissing(false),
        directory.toString(),
        options.listFamilies(findStoredColumns(directory)::contains),
        handles);
  }

  /** Verifies that CURRENT names a file, and the checksum of each whole record in that file. */
  static void verifyManifest(Path directory) throws IOException {
    Path currentFile = directory.resolve("CURRENT");
    byte[] current = Files.exists(currentFile) ? Files.readAllBytes(currentFile) : new byte[0];
    Path manifest =
        FileOperations.listDirectory(directory).stream()
            .filter(file -> Arrays.equals(current, (file.getFileName() + "\n").getBytes(UTF_8)))
            .findFirst()
            .orElseThrow(
                () -> new CorruptLogException("file=" + currentFile + " names no manifest"));
    if (!isIntactManifest(manifest)) {
      throw new CorruptLogException("database file=" + manifest + " fails its checksums");
    }
  }

  /** RocksDB can loop without end on a damaged record. The layout is that of its log_format.h. */
  private static boolean isIntactManifest(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      for (byte[] bytes = input.readNBytes(MANIFEST_BLOCK_BYTES);
          bytes.length > 0;
          bytes = input.readNBytes(MANIFEST_BLOCK_BYTES)) {
        ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        while (block.remaining() >= MANIFEST_RECORD_HEADER_BYTES) {
          int expectedChecksum = block.getInt();
          int typeAndPayloadBytes = 1 + Short.toUnsignedInt(block.getShort());
          if (typeAndPayloadBytes > block.remaining()
              || (typeAndPayloadBytes == 1 && expectedChecksum == 0)) {
            break; // A torn write, which RocksDB judges by itself.
          }
          var checksum = new CRC32C();
          checksum.update(bytes, block.position(), typeAndPayloadBytes);
          if (maskChecksum(checksum) != expectedChecksum) {
            return false;
          }
          block.position(block.position() + typeAndPayloadBytes);
        }
      }
      return true;
    } catch (IOException e) {
      throw CorruptLogException.classifyReadFailure(file, e);
    }
  }

  /** An earlier release or cluster version has fewer columns. */
  static List<Column> findStoredColumns(Path directory) throws RocksDBException {
    try (Options defaults = new Options()) {
      List<byte[]> storedNames = RocksDB.listColumnFamilies(defaults, directory.toString());
      // The Java binding drops this call's error, which the open then reports.
      return Stream.of(Column.values())
          .filter(column ->
              column == Column.MAIN
                  || storedNames.stream()
                      .anyMatch(name -> Arrays.equals(name, column.getFamilyName())))
          .toList();
    }
  }

  static List<String> listLiveFiles(RocksDB rocks) throws RocksDBException {
    return rocks.getLiveFiles(false).files.stream()
        .map(path -> Path.of(path).getFileName().toString())
        .toList();
  }

  /** Returns whether the file is immutable, so that a link can replace a copy. */
  public static boolean isDataFile(String name) {
    return isRocksDataFile(name) || PackSet.isSetFile(name);
  }

  private static boolean isRocksDataFile(String name) {
    return name.endsWith(".sst") || name.endsWith(".blob");
  }

  private static Set<String> selectDataFiles(List<String> names) {
    return names.stream().filter(CheckpointFiles::isRocksDataFile).collect(Collectors.toSet());
  }

  private static IOException classifyFailure(Path path, RocksDBException failure) {
    String message = "cannot verify path=" + path + ": " + failure.getMessage();
    return RocksFailures.hasCode(failure, Status.Code.IOError)
            && !SystemError.EIO.isCauseOf(failure)
        ? new IOException(message, failure)
        : new CorruptLogException(message, failure);
  }
}
