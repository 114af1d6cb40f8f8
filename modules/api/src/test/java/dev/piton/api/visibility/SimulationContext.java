package dev.piton.api.visibility;

/** What the nodes of one simulation share. */
record SimulationContext(
    EventLoop loop, SimulatedTransport network, VisibilityChecker checker, InjectedFault fault) {
  boolean hasFault(InjectedFault expected) {
    return fault == expected;
  }

  /** Two clocks differ by up to 0.1%. The limit of chrony's slewing is 8.3%. */
  SimulatedMachine createMachine(int region) {
    return new SimulatedMachine(loop, region, hasFault(InjectedFault.SLEWED_CLOCKS) ? 0.083 : 5e-4);
  }
}
