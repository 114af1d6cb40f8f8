package dev.piton.sim.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Controls {@code tools/native/disk-faults.c} in one node.
 *
 * <p>It models a failed writeback as Linux handles it: the sync fails and the pages count as clean.
 * Reads still return their bytes and a later sync succeeds, but the disk gets them only if they are
 * written again.
 */
public record FaultyDisk(Path library, Path dataDirectory, Path modeFile, Path journalFile) {
  private static final int PAGE_BYTES = 4096;

  // The library's `enum Flag`.
  private static final int HANG_READS = 1;
  private static final int HANG_WRITES = 2;
  private static final int HANG_SYNCS = 4;
  private static final int FAIL_SYNCS = 8;
  private static final int RECORD = 16;

  private static final int PATH_PART_BYTES = 255;

  /** Every mode but the first two records its events. */
  public enum Mode {
    HEALTHY(0),
    HUNG(HANG_READS | HANG_WRITES | HANG_SYNCS),
    HUNG_READS(HANG_READS | RECORD),
    HUNG_SYNCS(HANG_SYNCS | RECORD),
    HUNG_READS_AND_SYNCS(HANG_READS | HANG_SYNCS | RECORD),
    FAILING_SYNCS(FAIL_SYNCS | RECORD),
    RECORDING(RECORD);

    private final int flags;

    Mode(int flags) {
      this.flags = flags;
    }
  }

  /** Which bytes of a failed sync a power loss zeroes. */
  public enum LossModel {
    /** The appended ones, unless any byte of their page is synced later, as on Linux. */
    APPENDED_PAGES,
    /** All, overwrites too, unless the same byte is written and synced later. */
    WRITTEN_BYTES
  }

  private record FileKey(long inode, Path path) {}

  /** Each bit is a byte of one file. */
  private record FileState(BitSet dirty, BitSet unsynced, BitSet lost) {}

  /** Creates the control files beside {@code dataDirectory}, which a wipe deletes. */
  public static FaultyDisk create(Path library, Path dataDirectory) throws IOException {
    FaultyDisk disk =
        new FaultyDisk(
            library,
            dataDirectory,
            Path.of(dataDirectory + ".disk-mode"),
            Path.of(dataDirectory + ".disk-journal"));
    disk.setMode(Mode.HEALTHY);
    return disk;
  }

  public Map<String, String> getVariables() {
    return Map.of(
        "LD_PRELOAD", library.toString(),
        "PITON_SIM_DISK", dataDirectory.toString(),
        "PITON_SIM_DISK_MODE", modeFile.toString(),
        "PITON_SIM_DISK_JOURNAL", journalFile.toString());
  }

  public void setMode(Mode mode) throws IOException {
    setMode(mode, "");
  }

  /** Syncs fail only for files whose path contains {@code pathPart}. */
  public void setMode(Mode mode, String pathPart) throws IOException {
    // The node maps the file, so it must never be truncated.
    try (RandomAccessFile file = new RandomAccessFile(modeFile.toFile(), "rw")) {
      if (mode == Mode.FAILING_SYNCS) {
        file.seek(1);
        file.write(Arrays.copyOf(pathPart.getBytes(UTF_8), PATH_PART_BYTES));
        file.seek(0);
      }
      file.write(mode.flags);
    }
  }

  /** {@code event} is "fail" for failed syncs, or "hang" for hung reads. */
  public long countEvents(String event) throws IOException {
    return readJournal().stream().filter(line -> line.startsWith(event + " ")).count();
  }

  private List<String> readJournal() throws IOException {
    return Files.exists(journalFile) ? Files.readAllLines(journalFile) : List.of();
  }

  /** Zeroes the bytes that never reached the disk, as a power loss does. The node must be dead. */
  public void dropPageCache(LossModel model) throws IOException {
    setMode(Mode.HEALTHY);
    for (Map.Entry<FileKey, FileState> entry : replayJournal(model).entrySet()) {
      Path path = entry.getKey().path();
      if (Files.exists(path)
          && Files.getAttribute(path, "unix:ino").equals(entry.getKey().inode())) {
        zeroBytes(path, entry.getValue().lost());
      }
    }
    Files.deleteIfExists(journalFile);
  }

  private Map<FileKey, FileState> replayJournal(LossModel model) throws IOException {
    Map<FileKey, FileState> states = new HashMap<>();
    for (String line : readJournal()) {
      String[] fields = line.split(" ", 6);
      FileState state =
          states.computeIfAbsent(
              new FileKey(Long.parseLong(fields[1]), Path.of(fields[5])),
              _ -> new FileState(new BitSet(), new BitSet(), new BitSet()));
      if (fields[0].equals("write")) {
        int start = Integer.parseInt(fields[2]);
        int end = start + Integer.parseInt(fields[3]);
        if (model == LossModel.APPENDED_PAGES) {
          state.dirty().set(start - start % PAGE_BYTES, Math.ceilDiv(end, PAGE_BYTES) * PAGE_BYTES);
          state.unsynced().set(Math.clamp(Long.parseLong(fields[4]), start, end), end);
        } else {
          state.dirty().set(start, end);
          state.unsynced().set(start, end);
        }
        continue;
      } else if (fields[0].equals("hang")) {
        continue;
      }
      if (fields[0].equals("fail")) {
        state.lost().or(state.unsynced());
      } else {
        state.lost().andNot(state.dirty());
      }
      state.dirty().clear();
      state.unsynced().clear();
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
