package dev.piton.sim.bench;

/** A part of the benchmark. The import always runs, since the other sections read its result. */
public enum Section {
  IMPORT,
  CHECKOUT,
  CONTAINER,
  COLD,
  QUERIES,
  WATCH,
  LANDS,
  DRAFTS,
  LARGE,
  HOT,
  AGED,
  FLOORS,

  /** Runs alone, as root, on a cluster of its own. */
  MOUNTS,

  /** Runs alone, on a cluster of its own and a larger repository. */
  CACHES,

  /** Likewise. */
  WORKSPACES,
  /** Likewise. */
  SEARCH,
  /** Likewise. */
  GIT
}
