package dev.piton.systemtests.server;

import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Injects faults into the calls on a node's data directory, with a preloaded library. */
final class FaultyDisk {
  /** Each fault is active while the file of its name exists in {@code FAULT_DIRECTORY}. */
  private static final String LIBRARY_SOURCE =
      """
      #define _GNU_SOURCE
      #include <errno.h>
      #include <fcntl.h>
      #include <stdio.h>
      #include <stdlib.h>
      #include <string.h>
      #include <sys/syscall.h>
      #include <unistd.h>
      #define CALL(name, descriptor, ...) syscall(SYS_##name, descriptor, ##__VA_ARGS__)
      static int find_path(int descriptor, char *path) {
        char link[64];
        sprintf(link, "/proc/self/fd/%d", descriptor);
        ssize_t size = readlink(link, path, 4095);
        path[size < 0 ? 0 : size] = 0;
        return strstr(path, getenv("DATA_DIRECTORY")) == path;
      }
      static int open_control(const char *name, int flags) {
        char path[4096];
        sprintf(path, "%s/%s", getenv("FAULT_DIRECTORY"), name);
        return open(path, flags, 0600);
      }
      static int has_fault(const char *name, const char *path) {
        char pattern[256] = {0};
        int control = open_control(name, O_RDONLY);
        if (control < 0) return 0;
        CALL(read, control, pattern, 255);
        close(control);
        return strstr(path, pattern) != NULL;
      }
      static void append_trace(const char *event, const char *path, long offset, long size) {
        char line[4200];
        int trace = open_control("trace", O_WRONLY | O_APPEND | O_CREAT);
        CALL(write, trace, line, sprintf(line, "%s %ld %ld %s\\n", event, offset, size, path));
        close(trace);
      }
      int fsync(int descriptor) {
        char path[4096];
        if (!find_path(descriptor, path)) return CALL(fsync, descriptor);
        while (has_fault("HUNG_SYNCS", path)) usleep(10000);
        int has_failed = has_fault("FAILED_WRITEBACK", path);
        append_trace(has_failed ? "fail" : "sync", path, 0, 0);
        if (has_failed) errno = EIO;
        return has_failed ? -1 : CALL(fsync, descriptor);
      }
      int fdatasync(int descriptor) { return fsync(descriptor); }
      ssize_t write(int descriptor, const void *bytes, size_t size) {
        char path[4096];
        ssize_t result = CALL(write, descriptor, bytes, size);
        if (result <= 0 || !find_path(descriptor, path)) return result;
        append_trace("write", path, lseek(descriptor, 0, SEEK_CUR) - result, result);
        return fcntl(descriptor, F_GETFL) & O_DSYNC && fsync(descriptor) < 0 ? -1 : result;
      }
      ssize_t pread(int descriptor, void *bytes, size_t size, off_t offset) {
        char path[4096];
        if (find_path(descriptor, path) && has_fault("HUNG_READS", path)) {
          append_trace("hang", path, offset, size);
          while (has_fault("HUNG_READS", path)) usleep(10000);
        }
        return CALL(pread64, descriptor, bytes, size, offset);
      }
      ssize_t pread64(int descriptor, void *bytes, size_t size, off64_t offset) {
        return pread(descriptor, bytes, size, offset);
      }
      """;

  enum Fault {
    HUNG_READS,
    HUNG_SYNCS,
    /** As on Linux, the sync fails, and the bytes stay readable but are no longer dirty. */
    FAILED_WRITEBACK
  }

  private final TestCluster cluster;
  private final TestNode node;
  private final Path directory;

  FaultyDisk(TestCluster cluster, TestNode node) throws IOException {
    this.cluster = cluster;
    this.node = node;
    directory = Files.createDirectory(cluster.allocatePath());
    Files.createFile(directory.resolve("trace"));
    TestCommand.of("cc", "-shared", "-fPIC", "-o", directory.resolve("library"), "-x", "c", "-")
        .withInput(LIBRARY_SOURCE)
        .runSuccessfully();
  }

  /**
   * Stops the node if it runs, starts it on this disk with 4 cores, and waits until it is ready.
   */
  void restartNode(Signal signal) throws IOException {
    if (cluster.isRunning(node)) {
      cluster.stopNode(node, signal);
    }
    cluster.startNode(
        node,
        Map.of(
            "LD_PRELOAD", directory.resolve("library").toString(),
            "FAULT_DIRECTORY", directory.toString(),
            "DATA_DIRECTORY", node.dataDirectory().toRealPath().toString(),
            "PITON_JAVA_OPTIONS", "-XX:ActiveProcessorCount=4"));
    cluster.waitUntilReady(node);
  }

  /** Affects the files whose path contains {@code pathPart}. */
  void startFault(Fault fault, String pathPart) throws IOException {
    Files.move(
        Files.writeString(directory.resolve("new"), pathPart), directory.resolve(fault.name()));
  }

  void stopFault(Fault fault) throws IOException {
    Files.delete(directory.resolve(fault.name()));
  }

  /**
   * Counts the traced calls: {@code event} is "fail" for failed syncs, or "hang" for hung reads.
   */
  long countEvents(String event) throws IOException {
    return Files.readAllLines(directory.resolve("trace")).stream()
        .filter(line -> line.startsWith(event + " "))
        .count();
  }

  /**
   * Kills the node, and zeroes the bytes whose writeback failed and that were not written again.
   */
  void cutPower() throws IOException {
    cluster.stopNode(node, Signal.KILL);
    Map<String, BitSet> dirtyBytes = new HashMap<>();
    Map<String, BitSet> lostBytes = new HashMap<>();
    for (String line : Files.readAllLines(directory.resolve("trace"))) {
      String[] fields = line.split(" ", 4);
      BitSet dirty = dirtyBytes.computeIfAbsent(fields[3], _ -> new BitSet());
      BitSet lost = lostBytes.computeIfAbsent(fields[3], _ -> new BitSet());
      int offset = Integer.parseInt(fields[1]);
      switch (fields[0]) {
        case "write" -> dirty.set(offset, offset + Integer.parseInt(fields[2]));
        case "sync" -> {
          lost.andNot(dirty);
          dirty.clear();
        }
        case "fail" -> {
          lost.or(dirty);
          dirty.clear();
        }
        default -> {}
      }
    }
    for (Map.Entry<String, BitSet> file : lostBytes.entrySet()) {
      if (Files.isRegularFile(Path.of(file.getKey()))) {
        try (var output = new RandomAccessFile(file.getKey(), "rw")) {
          for (int offset : file.getValue().stream().toArray()) {
            output.seek(offset);
            output.write(0);
          }
        }
      }
    }
  }
}
