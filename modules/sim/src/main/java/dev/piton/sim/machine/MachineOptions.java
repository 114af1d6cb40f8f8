package dev.piton.sim.machine;

import dev.piton.config.HostPort;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One machine's part in a simulation on many.
 *
 * @param start time 0 of the trace, equal on every machine
 * @param useProcesses runs each read as a {@code piton} process; otherwise through the SDK
 * @param workDirectory an empty directory for the jobs' files
 * @param clockListener where this machine answers clock probes
 * @param clockReferences the listeners that this machine probes, if it runs jobs
 */
public record MachineOptions(
    Path executable,
    Path deployment,
    String node,
    String token,
    Path trace,
    Instant start,
    Path history,
    Path workDirectory,
    Duration warmUp,
    boolean useProcesses,
    @Nullable HostPort clockListener,
    List<HostPort> clockReferences) {}
