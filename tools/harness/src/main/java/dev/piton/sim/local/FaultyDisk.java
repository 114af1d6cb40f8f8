package dev.piton.sim.local;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Controls {@code tools/native/disk-faults.c} in one node.
 *
 * <p>It models a failed writeback as Linux handles it: the sync fails and the pages count as clean.
 * Reads still return their bytes and a later sync succeeds, but the disk gets them only if they are
 * written again. A lost overwrite is not modelled, only lost appends.
 */
record FaultyDisk(Path library, Path dataDirectory, Path modeFile, Path journalFile) {
  private static final int PAGE_BYTES = 4096;

  /** The ordinals are those of the library's {@code enum Mode}. */
  enum Mode {
    HEALTHY,
    HUNG,
    FAILING_SYNCS,
    RECORDING
  }

  private record FileKey(long inode, Path path) {}

  /** Each bit is a byte of one file. */
  private record FileState(BitSet dirty, BitSet appended, BitSet lost) {}

  /** Creates the control files beside {@code dataDirectory}, which a wipe deletes. */
  static FaultyDisk create(Path library, Path dataDirectory) throws IOException {
    FaultyDisk disk =
        new FaultyDisk(
            library,
            dataDirectory,
            Path.of(dataDirectory + ".disk-mode"),
            Path.of(dataDirectory + ".disk-journal"));
    disk.setMode(Mode.HEALTHY);
    return disk;
  }

  Map<String, String> getVariables() {
    return Map.of(
        "LD_PRELOAD", library.toString(),
        "PITON_SIM_DISK", dataDirectory.toString(),
        "PITON_SIM_DISK_MODE", modeFile.toString(),
        "PITON_SIM_DISK_JOURNAL", journalFile.toString());
  }

  @SuppressWarnings("EnumOrdinal") // See Mode.
  void setMode(Mode mode) throws IOException {
    // The node maps the file, so it must never be truncated.
    try (RandomAccessFile file = new RandomAccessFile(modeFile.toFile(), "rw")) {
      file.write(mode.ordinal());
    }
  }

  /** Zeroes the bytes that never reached the disk, as a power loss does. The node must be dead. */
  void dropPageCache() throws IOException {
    setMode(Mode.HEALTHY);
    if (!Files.exists(journalFile)) {
      return;
    }
    for (Map.Entry<FileKey, FileState> entry : replayJournal().entrySet()) {
      Path path = entry.getKey().path();
      if (Files.exists(path)
          && Files.getAttribute(path, "unix:ino").equals(entry.getKey().inode())) {
        zeroBytes(path, entry.getValue().lost());
      }
    }
    Files.delete(journalFile);
  }

  private Map<FileKey, FileState> replayJournal() throws IOException {
    Map<FileKey, FileState> states = new HashMap<>();
    for (String line : Files.readAllLines(journalFile)) {
      String[] fields = line.split(" ", 6);
      FileState state =
          states.computeIfAbsent(
              new FileKey(Long.parseLong(fields[1]), Path.of(fields[5])),
              _ -> new FileState(new BitSet(), new BitSet(), new BitSet()));
      if (fields[0].equals("write")) {
        int start = Integer.parseInt(fields[2]);
        int end = start + Integer.parseInt(fields[3]);
        state.dirty().set(start - start % PAGE_BYTES, Math.ceilDiv(end, PAGE_BYTES) * PAGE_BYTES);
        state.appended().set(Math.clamp(Long.parseLong(fields[4]), start, end), end);
        continue;
      }
      if (fields[0].equals("fail")) {
        state.lost().or(state.appended());
      } else {
        state.lost().andNot(state.dirty());
      }
      state.dirty().clear();
      state.appended().clear();
    }
    return states;
  }

  private static void zeroBytes(Path path, BitSet offsets) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      int start = offsets.nextSetBit(0);
      while (start >= 0 && start < file.length()) {
        int end = (int) Math.min(offsets.nextClearBit(start), file.length());
        file.seek(start);
        file.write(new byte[end - start]);
        start = offsets.nextSetBit(end);
      }
    }
  }
}
