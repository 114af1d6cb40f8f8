# Measuring Git and the floors in the same run

## Problem

The single-machine targets are ratios: to a Git mirror, to `tar x` and to a `git fast-import` queue. The earlier
measurements of those peers used Git 2.56 and another repository, so dividing a new Piton figure by them says little.
The runs below confirm it: the queue gave 968 and 2,331 lands/s against the earlier 1,039, and the mirror 121 and 33 ms
against 86. `piton sim bench` therefore measures both sides in one run. docs/benchmark.md has the method.

## Choices

These were decided by reasoning; the rejected options were not timed.

| Choice | Rejected | Why |
|---|---|---|
| The executable under test runs `cluster up` and `import` | `LocalCluster.create` in the benchmark's process | An older build may not read a newer build's configuration |
| One SDK drives cold hosts and writers for every executable | Each build's own | A gain is then the servers'. The cost: it hides a gain in the SDK, and the protocol must match |
| A new host cache for each cold job, on a kept connection | A new connection too | A real host connects once and runs many jobs |
| CPU time of the whole region process, from the kernel | Time per request | Garbage collection and TLS are real costs. It also counts the JIT compiler; see below |
| Checkout methods shuffled per sample, outputs deleted at the end | One method after another, deleting each output | Drift, writeback and deletion would fall on one method |
| Sums of receipt hashes | A map from sequence to changeset | Five minutes at 10,000 lands/s is 3 million entries in the load generator's heap. A sum cannot name the missing land; `--keep` leaves the data for that |
| 8 push writers with no work tree, committing by `fast-import` | 256 writers with `git rebase` | The earlier measurement fell from 3.6 lands/s at 8 writers to 0.9 at 64, so more writers would flatter Piton |
| `fastimport.unpackLimit=0`, `core.fsync` with references | Git's defaults | By default a small batch becomes loose objects, and the reference is not fsynced |
| Git copies by hard link | `clone --shared`, the first version | A fetch also lists the references of each alternate, which a real mirror does not pay for |
| The cluster is killed before Git's lands | Leaving it running | Blame derivation and compaction continue after the load |

`strace` of a checkpoint with Git 2.39.5 shows three fsyncs (pack, index, `main.lock`) before the `progress` line on
which the queue acknowledges. `PeersTest` shows that an extra file, a land missing from main and wrong content each
fail a run.

## First runs

These only show that the tool works. The machine was shared, with a load average of 130 to 180 on 32 cores; the
builds had no AOT cache, and the warm-ups were far too short. Each is a single run.

| | Scale 0.05, 1 s, 3 samples, 16 writers, ext4 | Scale 0.02, 3 s, 5 samples, 256 writers, checkouts on tmpfs |
|---|---|---|
| Checkout p50 ms: Piton, mirror, sparse clone, `tar x` | 82, 121, 364, 36 | 59, 33, 125, 16 |
| Cold checkouts per server CPU second: Piton, sparse clone | 44, 19 | 90, 27 |
| One writer's land, fsync, round trip, p50 ms | 8.9, 0.25, 0.09 | 12.1, 0.34, 0.02 |
| Lands/s: Piton, queue, push and retry | 1,329, 968, 12 | 2,593, 2,331, 6 |

- The queue is a harder peer than the earlier figure suggested. Its batches grow with the writers, so it must get as many
  writers as Piton does.
- The region cache used over 3 cores for 170 and 298 checkouts/s, and its rate per CPU second doubled with the longer
  warm-up. The likely cause is JIT compilation; it was not profiled. Raise `--duration` until the figure stops rising.

## Not measured

The mirror's fetch finds nothing new, and Piton's host has every file, so the checkout comparison leaves out a moving
main; `piton sim run` covers that for Piton only. The import has no peer, and its check is only the commit count, beside
the tip's files that the checkouts compare.
