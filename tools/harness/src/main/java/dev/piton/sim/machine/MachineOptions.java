package dev.piton.sim.machine;

import dev.piton.config.HostPort;
import dev.piton.sim.run.JobMode;
import dev.piton.sim.trace.ReadPlan.Access;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One machine's part in a simulation on many.
 *
 * @param executable the {@code bin/piton} that jobs run
 * @param start time 0 of the trace, equal on every machine
 * @param workDirectory an empty directory for the jobs' files
 * @param largeJobAccess null follows the trace
 * @param replaceCommand a shell command that replaces this machine's node
 * @param clockListener where this machine responds to clock probes
 * @param clockReferences the listeners that this machine probes, if it runs jobs
 */
public record MachineOptions(
    Path simulator,
    Path executable,
    Path deployment,
    String node,
    String token,
    Path trace,
    Instant start,
    Path history,
    Path workDirectory,
    Duration warmUp,
    JobMode jobMode,
    @Nullable Access largeJobAccess,
    int tarPeerCount,
    @Nullable String replaceCommand,
    @Nullable HostPort clockListener,
    List<HostPort> clockReferences) {}
