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

## Results

The same method at scale 0.25, alternately without and with both changes, which were not timed apart. Each cell is during sealing, and against the mean of the windows before and after.

| | Sealing, s | Lands/s | Their p99, ms | Reads' p99, ms |
|---|---|---|---|---|
| Unpaced | 7.6 | 1,008, −17% | 13.0, +122% | 7.3, +91% |
| | 7.2 | 1,104, −15% | 9.8, +84% | 6.1, +70% |
| | 7.5 | 1,103, −11% | 9.2, +70% | 6.5, +76% |
| **Paced** | 28.3 | 1,173, −9% | 7.7, +39% | 5.6, +56% |
| | 29.0 | 1,124, −7% | 7.7, +33% | 5.7, +50% |
| | 28.0 | 1,185, −6% | 7.6, +20% | 5.6, +51% |

The rate is now within 10%. **Both p99 still miss**, by about 2 ms. I had expected a sixteenth of the threads' time to remove most of the rise, but the window grew only fourfold, and more lands are lost in total.
Pacing spreads the cost, and does not remove it. `compact` follows the same rule, and was not measured again.

The cause of the rest was not measured. Two candidates remain: each frame of 4 MiB is a humongous object for G1, several times over, and all three stores sync their packs to the disk of their logs.
The next step is a run with the collector's log, and then frames that reuse their buffers.

## A backup after one land

It transfers about 90 KB, and its time is that of a new JVM: about 1.8 CPU seconds for the command line, the client, RocksDB and the check. At scale 1 it took 0.97 and 1.78 s, against 10.8 and 11.6 s for a full one.
The command now skips Logback and one of three openings of the database, and reads the previous backup's version while it waits for the store. Timed together and alternately:

| | Before, s | After |
|---|---|---|
| Idle machine | 1.01, 0.89, 0.89, 0.89 | 1.13, 0.84, 0.86, 0.86 |
| Load average of 100 | 2.04, 2.59, 3.05, 2.31, 2.22 | 1.85, 2.14, 2.32, 1.92, 1.92 |

That is 4% on an idle machine. The target of 0.05 is met only where a full backup takes over 17 s. Below that it needs a warm JVM, or an AOT cache that was trained on a backup.
