package dev.piton.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A process as /proc describes it. {@link ProcessHandle} is not enough: it reports a zombie as
 * alive, and its start time moves when the clock is set.
 *
 * @param start the boot id and the start time in ticks, unique for a pid
 */
record ProcessStat(ProcessState state, String start) {
  // Indexes among the fields that follow the command name; see proc_pid_stat(5).
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TIME_INDEX = 19;

  static Optional<ProcessStat> read(long pid) {
    try {
      String stat =
          Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      // A zombie leader still holds its ports and locks until the last other thread has exited.
      boolean hasOtherThreads = Integer.parseInt(fields[THREAD_COUNT_INDEX]) > 1;
      ProcessState state =
          switch (fields[STATE_INDEX]) {
            case "Z", "X" -> hasOtherThreads ? ProcessState.RUNNING : ProcessState.STOPPED;
            case "T", "t" -> ProcessState.PAUSED;
            default -> ProcessState.RUNNING;
          };
      String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
      return Optional.of(new ProcessStat(state, bootId + "/" + fields[START_TIME_INDEX]));
    } catch (IOException noSuchProcess) {
      return Optional.empty();
    }
  }
}
