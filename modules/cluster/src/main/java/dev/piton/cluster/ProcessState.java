package dev.piton.cluster;

/** Whether a node's process exists and is scheduled. */
public enum ProcessState {
  RUNNING,
  /** Suspended by SIGSTOP or a debugger. */
  PAUSED,
  STOPPED
}
