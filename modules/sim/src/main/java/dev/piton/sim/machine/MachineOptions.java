package dev.piton.sim.machine;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * One machine's part in a simulation on many.
 *
 * @param start time 0 of the trace, equal on every machine
 * @param useProcesses runs each read as a {@code piton} process; otherwise through the SDK
 * @param workDirectory an empty directory for the jobs' files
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
    boolean useProcesses) {}
