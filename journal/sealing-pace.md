# The pace of sealing

## The problem

Lands a second, and the p99 of lands and reads, must stay within 10% while a store seals. Routine sealing had never been measured, since nothing controls when it starts.
`scripts/measure-storage --seal-after` now does: the planner stops at the first changeset that is under an hour old, so the script dates the first commit.

Three stores and three caches on an otherwise idle machine of 32 AMD EPYC cores and one disk, with the generated repository at scale 1. Four clients land and four read at the leader, in closed loops.
Each cell is before, during and after sealing, which took 26 to 28 s on four threads in each store.

| Run | Lands/s | Their p99, ms | Reads' p99, ms |
|---|---|---|---|
| 1 | 811, 911, 1,221 | 10.8, 14.6, 8.2 | 7.7, 9.0, 5.2 |
| 2 | 1,203, 988, 1,191 | 7.3, 15.0, 8.2 | 5.0, 8.9, 4.7 |
| 3 | 1,158, 994, 1,218 | 7.9, 14.3, 8.5 | 5.3, 9.5, 4.5 |

Lands fell by a sixth and both p99 rose by 80%, with half of the cores idle. Each run also had 2 to 4 s in which both p99 were 56 to 84 ms.

## Options

| Option | Verdict |
|---|---|
| `nice` or `SCHED_IDLE` | Not built. Cores were idle, so the delays come from the collector and the disk, and a starved thread is late for safepoints |
| RocksDB's rate limiter for the rewrite of blob files | Not built. It also limits flushes, and a snapshot flushes while applying waits |
| **A quarter of one core, by the thread's CPU time** | It bounds allocations and writes too. By wall time, a saturated machine would pause four times as long as it had already waited |
| **A sync for each 2 MiB of a pack** | One sync of 64 MiB delays the Raft log's syncs |

Sealing runs at full speed on a low disk, with over 300,000 unsealed changesets, and 10 s after the last land. The first version paced routine sealing on an idle cluster too.
That would have kept the benchmarks, which wait for idle nodes after an import, waiting for minutes. The cost is that a load of reads alone meets unpaced sealing.
