package dev.piton.sim.local;

import dev.piton.model.PitonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * A control group that limits the memory of one node, its page cache included. It is a child of the
 * simulator's own group, so that group's limits still hold.
 */
record MemoryGroup(Path directory, long limitBytes) implements AutoCloseable {
  private static final Path ROOT = Path.of("/sys/fs/cgroup");

  static MemoryGroup create(String nodeName, long limitBytes) throws IOException {
    // Each line is ID:CONTROLLERS:PATH; that of version 2 has no controllers. See cgroups(7).
    List<String[]> groups =
        Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
            .map(line -> line.split(":", 3))
            .toList();
    boolean isVersion1 = groups.stream().anyMatch(group -> group[1].equals("memory"));
    String controller = isVersion1 ? "memory" : "";
    String ownPath =
        groups.stream()
            .filter(group -> group[1].equals(controller))
            .map(group -> group[2])
            .findFirst()
            .orElse("/");
    Path directory =
        Path.of(
            ROOT.resolve(controller) + ownPath,
            "piton-sim-" + ProcessHandle.current().pid() + "-" + nodeName);
    MemoryGroup group = new MemoryGroup(directory, limitBytes);
    try {
      Files.createDirectory(directory);
      group.writeNumber(isVersion1 ? "memory.limit_in_bytes" : "memory.max", limitBytes);
    } catch (IOException e) {
      group.close();
      throw PitonException.invalidRequest(
          "a limit on memory needs the right to create control_group=%s with the memory controller: %s"
              .formatted(directory, e));
    }
    return group;
  }

  void addProcess(long processId) throws IOException {
    writeNumber("cgroup.procs", processId);
  }

  private void writeNumber(String file, long value) throws IOException {
    Files.writeString(directory.resolve(file), Long.toString(value), StandardOpenOption.WRITE);
  }

  /** The node must have exited. */
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(directory);
  }
}
