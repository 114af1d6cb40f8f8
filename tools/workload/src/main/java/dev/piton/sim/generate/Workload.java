package dev.piton.sim.generate;

import java.util.Locale;

/** The generated traces. Job rates are those of 1,000 hosts, and scale with the host count. */
public enum Workload {
  /** The mean day: 25 million jobs and 40,000 merges. */
  MEAN(290, 0.5, 0),
  /** The mean job rate during the busiest merge rate. */
  BUSY(290, 5, 0),
  /** The peak of small jobs alone. */
  PEAK(5000, 50, 5000),
  /**
   * The complete peak: also large jobs, replaced hosts, and a land of 5,000 scattered files each
   * minute.
   */
  FULL(5000, 50, 5000),
  /** Almost nothing but stampedes. */
  STAMPEDE(50, 0.5, 5000),
  /** Almost nothing but stampedes of large jobs. */
  LARGE_STAMPEDE(50, 0.5, 1000),
  /** Merges on old bases. */
  CONTENTION(50, 200, 0),
  /** Reads of the deepest files and their directories, which merges keep changing. */
  DEEP(290, 5, 0),
  /** The busy load, plus stacks of drafts and watches, with one random fault after another. */
  FAULTS(290, 5, 0);

  final double jobsPerSecond;
  final double mergesPerSecond;
  final int stampedeJobCount;

  Workload(double jobsPerSecond, double mergesPerSecond, int stampedeJobCount) {
    this.jobsPerSecond = jobsPerSecond;
    this.mergesPerSecond = mergesPerSecond;
    this.stampedeJobCount = stampedeJobCount;
  }

  public String getFileName() {
    return name().toLowerCase(Locale.ROOT) + ".jsonl";
  }
}
