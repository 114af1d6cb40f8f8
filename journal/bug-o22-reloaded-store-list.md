# O22. `cluster status` reports a reloaded list of stores as stale

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After each documented addition or removal of a store, every running store was reported with its old `raft.stores` until it restarted.

**Cause.** The fix of O6 took `configured_stores` from the configuration of the store's start.

**Fix.** The status uses the reloaded configuration.

**Cost.** None.

**Test.** `StoppedNodeTest.statusListsAConfiguredStoreThatHasNotStarted`.
