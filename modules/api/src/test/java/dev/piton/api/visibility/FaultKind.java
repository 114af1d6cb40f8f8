package dev.piton.api.visibility;

/** What {@link VisibilityFaultInjector} can do to a cluster. */
enum FaultKind {
  FREEZE,
  PAUSE,
  PARTITION,
  RESTART,
  HANDOVER,
  ABORTED_HANDOVER,
  DEPOSED_LEADER,
  POLICY_CHANGE,
  SHORTER_PATHS
}
