package dev.piton.api.visibility;

import java.util.List;

/** A rule that the simulated nodes omit, or an assumption that the simulation breaks. */
enum InjectedFault {
  NONE,
  NO_HOST_HORIZON,
  NO_CACHE_HORIZON,
  NO_HORIZON_AT_LEADER,
  NO_RELEASE_WAIT,
  NO_ACKNOWLEDGEMENT_CREDIT,
  NO_READ_INDEX,
  START_AFTER_READ_INDEX,
  NO_POLICY_CHECK_AFTER_READ_INDEX,
  NO_NEWEST_TIP,
  NO_START_TIP,
  JOINT_FREEZE,
  SLEWED_CLOCKS;

  /** Returns the faults that expose this one. Injecting only them shortens the search. */
  List<FaultKind> listTriggers() {
    return switch (this) {
      case NO_HOST_HORIZON, NO_CACHE_HORIZON, NO_HORIZON_AT_LEADER, JOINT_FREEZE ->
          List.of(FaultKind.FREEZE);
      case NO_READ_INDEX, START_AFTER_READ_INDEX -> List.of(FaultKind.DEPOSED_LEADER);
      case NO_POLICY_CHECK_AFTER_READ_INDEX -> List.of(FaultKind.POLICY_CHANGE);
      case NO_NEWEST_TIP, NO_START_TIP -> List.of(FaultKind.SHORTER_PATHS);
      case NONE, NO_RELEASE_WAIT, NO_ACKNOWLEDGEMENT_CREDIT, SLEWED_CLOCKS -> List.of();
    };
  }
}
