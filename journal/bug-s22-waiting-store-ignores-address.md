# S22. A damaged store that waits misses a peer's new address

**Found by** an independent tester of the server (a model).

**How it showed.** A peer moved while a damaged store waited for it, and main stayed down.

**Cause.** The wait kept the peers of its start.

**Fix.** It reloads node.toml before each probe.

**Cost.** None.

**Test.** `NodeLifecycleTest.damagedStoreReloadsPeerAddressesWhileItWaits`.
