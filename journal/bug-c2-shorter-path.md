# C2. With local reads, main goes back inside a region

**Found by.** An independent tester of the core (a model).

**How it showed.** After one region cache's path became shorter, a client that read at two hosts saw main go back. Constant paths of 172/30 and 30/172 ms did that with no fault.

**Cause.** A cache released a tip half the declared round trip early, which assumes that all paths of a region have one asymmetry. A cache measures only round trips.

**Fix.** The stores confirm every read of main; [C3](bug-c3-stopped-clocks.md) has the argument, the cost and the tests.

**Rejected.** Taking no credit for the round trip fixes this case, but not C3.
