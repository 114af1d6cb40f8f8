# Only a command begins a history

**Problem.** Stores that had lost everything (S23), or an empty one that was configured alone (S20), began a second main. [Two earlier fixes](bug-s23-empty-store-new-history.md) kept
evidence on the caches and in the node directory, and a proof showed that no rule on the nodes can do better: a first start has the same files and input.

**Design.** The fact that a history has begun is now kept where the loss of machines does not reach, in `authority/`. Empty stores never elect a leader by themselves. `piton cluster init` gives each
process a permit, in memory, if there is no record. It then has the leader commit the history's id, and writes the record.

| Option | Result |
|---|---|
| Let empty stores elect a leader, and reject requests until an entry of `init` | My first plan, and wrong. Those elections write entries in terms that the lost log may also have. A disk that returns would then be overwritten, or differ at one index. It also needed a marker to tell a cluster of 0.6.0 that was never written from a new one |
| Hold the recovery gate | Chosen. The rule is "a log exists, or a permit". An upgrade and a restore have a log, so they need no step, no entry type and no cluster version |
| A permit on disk | A machine image would have it too |
| Write the record before the permit | An interrupted `init` would report a loss for a cluster that never began |
| Require every store of the topology | A cluster that starts alone and grows could not begin. `init` requires the stores that the responders are configured with, as the gate does |

**The remaining window.** An `init` that is killed after the election has begun a history without a record, and so has an upgrade or a restore whose last step is skipped. `cluster status` reports
that until `init` runs again. Meanwhile a cache's history id, or a store's `started-epochs/`, makes `init` refuse.

**Removed.** The gate's `LogMarker` with its write in the log's append path and its flag in probe responses, and the rule that a cache's contact makes an empty store unready. `started-epochs/` stays, outside
consensus, because it also keeps a restore out of an epoch that has run. The probe's byte is now always 1, so that an empty store of 0.6.0 begins nothing either.

**A local cluster** is still reset by `cluster down` and emptying every data directory, as documented. With any directory left, or without `down`, `up` reports the loss.

**Tests.** `FirstStartTest`, `DeployedClusterTest.onlyTheFirstInitBeginsAHistory`, `HistoryIdentityTest`.
