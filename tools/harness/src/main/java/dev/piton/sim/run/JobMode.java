package dev.piton.sim.run;

/** How a simulation runs its reads. */
public enum JobMode {
  SDK,
  PROCESS,
  CONTAINER,

  /** As {@link #CONTAINER}, but a checkout is a mount from which the job copies its paths. */
  MOUNT;

  /** Whether each read is a {@code piton} process. */
  public boolean usesProcesses() {
    return this != SDK;
  }

  /** Describes the jobs of a mode that {@link #usesProcesses}, for the report. */
  public String describeProcesses() {
    return "piton processes that write real files"
        + (this == PROCESS ? "" : ", each in new mount and PID namespaces")
        + (this == MOUNT ? ", copied from a mount" : "");
  }
}
