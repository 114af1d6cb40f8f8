package dev.piton.cluster;

import dev.piton.config.Role;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A node's entry in {@code cluster.json}.
 *
 * @param pid of its latest process, which may have exited; null before the first start
 * @param processStart distinguishes that process from a later one with the same pid
 * @param url the plain HTTP listener
 * @param socket present on a host only
 */
public record LocalNode(
    String name,
    Role role,
    int region,
    @Nullable Long pid,
    @Nullable String processStart,
    URI url,
    URI tlsUrl,
    @Nullable Path socket,
    Path dataDirectory,
    Path configFile,
    Path logFile,
    long heapBytes) {

  /** Returns the node's process if it has not exited. A paused process has not. */
  public Optional<ProcessHandle> findProcess() {
    // The handle is taken first: it then refers to the process whose start is compared.
    Optional<ProcessHandle> handle = pid == null ? Optional.empty() : ProcessHandle.of(pid);
    return readProcessState() == ProcessState.STOPPED ? Optional.empty() : handle;
  }

  public ProcessState readProcessState() {
    return pid == null
        ? ProcessState.STOPPED
        : ProcessStat.read(pid)
            .filter(stat -> stat.start().equals(processStart))
            .map(ProcessStat::state)
            .orElse(ProcessState.STOPPED);
  }

  LocalNode withProcess(long newPid) {
    String newStart = ProcessStat.read(newPid).map(ProcessStat::start).orElse(null);
    return new LocalNode(
        name,
        role,
        region,
        newPid,
        newStart,
        url,
        tlsUrl,
        socket,
        dataDirectory,
        configFile,
        logFile,
        heapBytes);
  }
}
