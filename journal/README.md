# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry
describes the code of its time; [docs/](../docs) describes today's. Each topic starts with the entry to read first.

## Objects and storage

- [Object format](object-format.md)
- [Compressing each object alone, against a dictionary or a stream](compression.md)
- [Storage layout and derived trees](derived-trees.md)
- [Staging large writes](staging.md)
- [Collecting uploads that nothing refers to](upload-collection.md)
- [Verifying a store](store-verification.md)
- [Backup, restore and membership commands](backup.md)
- [Verifying a backup before it replaces another](backup-verification.md)
- [Upgrading a running 0.1.0 cluster](rolling-upgrade.md)
- [Repository size](repository-size.md)

## Landing

- [The sequencer](sequencer.md)
- [Holding the land rate](land-rate.md)
- [Large changes on a small host](large-changes.md)
- [Small lands beside large binaries](large-binaries.md)
- [The stores' garbage collector](store-collector.md)
- [Validation of writes](write-validation.md)
- [The draft index](draft-index.md)
- [Round trips of a commit and a land](write-round-trips.md)

## Consensus and recovery

- [The Raft library, and how much of it to use](raft-library.md)
- [The recovery gate](recovery-gate.md)
- [Failover time](failover.md)
- [A leader with a wrong clock or a slow disk](leader-handover.md)
- [When a damaged store may discard its state](damaged-store-recovery.md)
- [Full and unusable disks](full-disk.md)
- [A voter that misses a membership change](membership-changes.md)
- [A failed writeback, a restart and a power loss](failed-writeback.md)
- [A slow or hung disk under virtual threads](hung-disk.md)
- [The outage after a restart of every store](restart-of-every-store.md)

## Caches and the read of main

- [Fetch and the cache's miss path](fetch-and-cache.md)
- [Pushing the feed to regions, against single flight alone](feed-push.md)
- [Sending a job's changes with the tip](tip-bundle.md)
- [One read of main, and no hint in a fetch](one-read-of-main.md)
- [One request for a whole subtree, against trees and then missing blobs](subtree-request.md)
- [Every region cache holding everything, against sharding](region-sharding.md)
- [The miss path of a host cache](host-miss-path.md)
- [Decompressing a missed blob once](missed-blob-decoding.md)
- [The CPU cost of a fetch at a region cache](fetch-path-cpu.md)
- [The CPU cost of a checkout](checkout-cpu.md)
- [Cold checkouts of a large repository](cold-checkout-at-scale.md)
- [Memory of a path selection](path-selection.md)
- [Upstream failover](upstream-failover.md)
- [The tail of a read from another region](far-tail.md)
- [Following the feed from two central caches](standby-feed.md)
- [Leaving an upstream that is slow but alive](upstream-selection.md)
- [The cost of a hop](hop-cost.md)

## Local reads

- [Reads of main inside a region](local-reads.md)
- [What share of reads a region could serve by itself](local-reads-feasibility.md)
- [Model-checking the protocol](local-reads-model.md)

## Serving

- [The HTTP server and the database](libraries.md)
- [Admission control](admission-control.md)
- [One deadline, and requests that wait without a slot](request-deadline.md)
- [Writing archives](archive-format.md)
- [Compressed archives](archive-compression.md)
- [Responses that cannot look complete](streamed-answers.md)
- [Charging what a request holds](request-memory.md)
- [Long queries and the slots that they hold](query-preemption.md)
- [Local clusters, deployment and keys](local-cluster-and-keys.md)

## Checkout on a host

- [Running a job's command in its host cache](hosted-jobs.md)
- [Process start: a native launcher, a daemon and AOT caches](process-start.md)
- [The daemon's memory: a full collection when the heap outgrows the live data](daemon-memory.md)
- [Overlapping a checkout with the read of main](checkout-overlap.md)
- [Writing a checkout's files](checkout-file-writing.md)
- [The checkout process and cold checkouts, against the baseline](checkout-process.md)
- [The timeline of one checkout](checkout-timeline.md)
- [The tail on a one-core host](host-tail.md)
- [What each read-path change gains by itself](read-gains.md)
- [Compiling once on a one-core host](host-compilation.md)
- [What a request costs a host cache](host-request-cost.md)
- [Reading from the host's socket on the calling thread](host-socket.md)
- [What a workspace records](workspace-state.md)
- [A checkout into an existing workspace](workspace-reuse.md)
- [Ways around creating a job's files](file-creation.md)
- [Warming up a host before it is ready](host-warm-up.md)
- [Who may share a daemon](daemon-isolation.md)
- [JVM options as files, and older platforms](jvm-options.md)
- [Which new files a land takes](untracked-files.md)
- [Discarding, committing and searching chosen paths](chosen-paths.md)

## History and Git

- [The diff behind blame](blame-diff.md)
- [Warming the blames of the tip](blame-warming.md)
- [History queries on a cold cache](history-queries.md)
- [Rebase and revert](three-way-merge.md)
- [Git import](git-import.md)
- [One merge, with resolutions](one-merge.md)
- [A search that can stop inside a line](grep-engine.md)
- [The Git mirror, and imports beside lands](git-mirror.md)

## The simulator

- [How the simulator checks answers](simulator-checker.md)
- [Keeping the simulator out of its own latencies](simulator-overhead.md)
- [Checking freshness without a bound on the clocks](unknown-clock-offsets.md)
- [Measuring Git and the floors in the same run](peer-benchmark.md)
- [Membership changes, disk faults and containers in the simulator](simulator-faults.md)
- [The simulator as a separate tool](simulator-tool.md)

## Whole-system runs

- [Baseline](baseline.md)
- [The three failures: naive designs against Piton](three-failures.md)
- [Every interface, from one file to the whole repository](interfaces.md)
- [The first run on separate machines](first-fleet-run.md)
- [From 30 machines to 1,000](thousand-machines.md)
- [The main job in containers, on separate machines](container-fleet.md)
- [The fleet with and without local reads](fleet-with-local-reads.md)
- [Faults and operations on real machines](real-machine-faults.md)

## Checks and reviews

- [Independent check of the promises](independent-check.md)
- [Independent review of the changes after 1f240f8](independent-review.md)
- [Independent check of the membership and writeback fixes](membership-review.md)
- [An independent check of hosted jobs and of reused workspaces](hosted-jobs-check.md)
- [Independent check of local reads](local-reads-check.md)
- [Design review](design-review.md)
- [The duration of the checks](test-duration.md)
