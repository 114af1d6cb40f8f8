package dev.piton.cli.sim;

/** How a simulation runs its reads. */
enum JobMode {
  SDK,
  PROCESS
}
