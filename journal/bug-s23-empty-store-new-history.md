# S23. An only store with an empty disk starts a new history, and the caches accept it

Found by an independent tester of the nodes (a model). A store restarted without its volume. A host acknowledged sequences 1 and 2 again, served the old tip
as main, and then changed to a main without the acknowledged lands. Emptying every store of a larger cluster does the same.

## Cause

Nodes compared only the configured epoch, which outlasts the data. Caches compared tips by sequence.

## Fix

The leader commits a random history id (entry `10`) before a cluster's first write. Nodes send theirs in each request and response. A cache records the first
that it sees, and rejects any other; so does its upstream, before a request has an effect. A new cache passes on the id of the caches below it. An empty
store that such a cache has contacted is not ready and serves nothing, so it begins no history, and the cluster resumes when the disk returns.

A history from an earlier release has a fixed id, so an upgrade writes no entry and is protected all the same.

Central caches contact the stores several times a second. Until one has, only the second fix protects a client that addresses a store directly.

Rejected:

- Only a record beside the store's keys, since a replaced machine has none.
- Sending the cache's newest tip for the store to find on main. Every tier would have to resolve it, and it misses drafts and objects that were read by id.
- Committing the id at the first election. A start without the volume would then create a history before any cache could object.

## Cost

One entry type, gated by release 4, two database keys, a file on each cache, and a header of 32 characters between nodes. Whoever empties all stores on purpose must
empty the caches too, or deploy anew. Caches of earlier releases are not protected.

The entry sets database version 4. At first it did not, and an independent tester of the operator's tools (a model) showed that 0.3.0 then opened a restored
cluster's data and damaged its draft index.

## Test

`HistoryIdentityTest.emptiedStoreServesNothingUntilItsDiskReturns`, `HistoryIdTest`.

## Second fix: a marker outside the data directory

An earlier argument held that an emptied store has the files of a first start. That is so only if the store writes nothing outside its data directory.

A store now creates `started-epochs/EPOCH` beside its keys, after it has synced its first log entry and before it acknowledges it. An interrupted first start
therefore has no marker, or also a log. An upgraded store creates it at its start. Probe responses carry it, and the recovery gate stays closed while no responder has a log
and one has the marker. So one surviving node directory protects the cluster. The stores then elect nobody and write no entry, so a disk that returns is the most recent log.

The marker has a directory of its own, which `deploy` creates empty. The unit can then make it writable without the keys and `node.toml`, and another `cp -r` of the node directory keeps it.

An independent tester of this fix (a model) found three gaps:

- The volumes returned one at a time, and the empty stores elected the first, which had missed a land. A process that has seen every store empty now joins only a working
  majority (`LogMarkerTest.emptyStoresDoNotElectTheFirstDiskThatReturns`). A restart lifts that, so that one surviving disk can still resume main.
- A restored store had no marker until its first start, which could lack the volume. The restore now writes it.
- A restore accepted an epoch that the marker named. It now rejects it. `HistoryIdentityTest.everyRestoreHasItsOwnEpochAndEmptiesTheCaches` checks both.

**Cost.** A deliberate reset must also empty that directory. So must a first start whose only log is lost before it is replicated; the stores log that step. One byte in a probe response, and one synced file in each epoch. Earlier releases ignore both, so the check needs an upgraded majority. An existing unit must be
replaced; until then the store logs a warning. The unit passes `systemd-analyze verify`, but was not run under systemd.

**A regression of the fix.** Scripts that reset a local cluster as 0.5.0 documents, with `cluster down` and empty data directories, waited forever; eleven scripts of the caches' bugs showed it.
A local cluster has no volume that could be lost apart from its keys, so `cluster down` now deletes the markers (`LocalClusterTest.stopDeletesTheRecordOfStartedEpochs`).

**Tests.** `LogMarkerTest`, `HistoryIdentityTest.emptiedStoreWithItsNodeDirectoryServesNothingWithoutCaches`. `emptiedStoreServesNothingUntilItsDiskReturns` now deletes the marker,
so that it still covers the caches' check.

## What remains has no fix

Let every store lose all that it has written, and get its node directory from the deployment again. Let no cache have contacted them yet.

1. In run A the cluster has never run. The operator deploys at time 0, installs the node directories at time T, and a client reads main. The documented first start needs no further step and has
   no time limit, so the read must succeed.
2. In run B the operator deploys at time 0, the cluster acknowledges a land, its machines are lost, and the same directories are installed at time T. The read must fail.
3. From T on, each store has the same files, clock and messages in both runs. So it responds alike, and one run is wrong.

A store that can write only its data directory is in run B whenever it loses that. Each candidate for a difference fails a premise, or leaves run B as it is:

| Candidate | Why not |
|---|---|
| A permit that the first start consumes | It is consumed on the lost machine. The deployment's copy still has it |
| A later `deploy` withdraws the permit | Run B needs no second `deploy`. And a second `deploy` before the first start, to correct an address or after an interruption, would block run A |
| `deploy` withdraws it once it can reach a running store | Run B needs no second `deploy`, which otherwise needs no network |
| A permit that expires | It blocks run A for a late T, and run B remains for an early one |
| The stores wait for a cache | A cluster needs none, and a replaced one has no history either |
| A command that begins the history | It is a new step in run A, and a provisioning script that has it repeats it in run B |

`known-bugs/node_leads/emptied_store_without_caches_serves_empty_main.py` shows run B.

The last candidate was later built, with a record that makes its repetition harmless: see [the first start](first-start.md).
