# Keeping the simulator out of its own latencies

## Problem

With 1,000 hosts in one JVM, any stall of that JVM counts as latency of every job in flight. The first runs of the `busy`
trace (290 jobs/s, 3,000 files, 80 ms between regions) had a floor of about 90 ms, but a checkout p99 of 2.4 s, and one
collapsed with 66% errors. The report's `start_delay` was up to 12 s, which pointed at the simulator and not at the cluster.

All runs shared a 32-core machine with a load average of 60 to 100. They are single runs, so only the large differences mean
anything.

## What was found

| Cause | Evidence | Change |
|---|---|---|
| The client allowed 1 MiB of request headers. HTTP/2 takes a direct buffer of that size for every request, and Jetty's default pool stops at 64 KiB | `Bits.setMemory` under `HeadersGenerator` was 12% of the profile | A pool that reaches 1 MiB. The method left the top ten. Alone, this did not end the collapse. Every node gains from it |
| ZGC commits memory in the allocating thread, and page faults are slow on this VM (1.4 GB/s) | 1,917 `ZPageAllocation` events in 20 s, 191 s in all, up to 375 ms each | The heap is grown before the clock starts, to a size computed from the trace, and is never uncommitted |
| Linux's autogroups share CPU by session. Each node has its own; the simulator shared one with other work | `sched_autogroup_enabled` was 1, and the simulator got 2 to 5 cores while its jobs queued | On a busy machine, run it under `setsid` |

The last two were changed together: checkout p50 went from 7.5 s to 93 ms, p99 from infinite to 285 ms, and errors from 303
to 0. The remaining tail was in the first 5 seconds (p99 422 ms in second 0, about 115 ms from second 12).

The wrong first guess was garbage collection pauses: the collapsed run's profile had no collection at all. G1 was not measured.

## Warm-up

The first warm-up ran with no delay between regions, on hosts whose caches held all that it read, and the trace's hosts
connected after it. That leaves out what the first seconds of a trace use: the region's miss path, the branches for reads that
overlap a slow read of main, and TLS handshakes. Now hosts connect first, warm-up hosts have 512 KiB caches, the second half
runs with the delay, and the clock starts once the nodes' compilers are idle.

Replaying part of the trace would warm up best, but would fill caches with the answers that are then timed.

## Files on one-core hosts

Hashing and deleting a checkout costs about as much as writing it. It runs after the timed part at nice 19. Because of
autogroups, a nice value does not yield to processes of other sessions, so it also waits, for up to 5 s, until no job runs.

Two replays, each pinned to a core, ran the same 291 reads (182 checkouts) in 49.5 s at the same time, on ext4 and without an AOT cache. The table has the CPU ms of
the replay and its child processes in three such pairs, with the cores swapped each time, on the shared machine.

| Part | Before | After | Change |
|---|---|---|---|
| Hashing and deleting, at nice 19 | 5,109, 4,953, 4,355 | 3,924, 3,624, 3,432 | One walk instead of two, with every call relative to an open directory. Three `statx` of a full path per file became one of a name |
| Child processes, the `piton` launcher included | 860, 820, 720 | 430, 450, 380 | One `posix_spawn`. The JDK first executes its dynamically linked `jspawnhelper`, which cost more than the launcher, inside the measured latency |
| The rest of the JVM | 1,041, 1,107, 945 | 846, 866, 728 | No reaper thread of the JDK, and less garbage |
| Sum | 7,010, 6,880, 6,020 | 5,200, 4,940, 4,540 | From 33 to 39 ms per checkout, to 25 to 29 |

The wrong guess was that starting processes mattered most: the inspection was three quarters. Of what remains, 37% is the kernel's `unlinkat`, which a real job's cleanup pays too.

Left as it was: each job's own directory and output files, created inside the timed part. A directory shared by all jobs would also share the checkout's staging
container, and spare the job work that a real one does. The workspace module's directory class would be as cheap as NIO's `SecureDirectoryStream`, but it wrote the files under test.

## Inspection apart from the job

On 500 machines, 2,539 jobs got [no outcome](where-the-time-goes.md#the-check). A job held its thread, its permit and its host's replacement until its files were hashed, and after 20 s the hashing ran beside jobs anyway.
Now a job ends when its process does, and its changeset is read then. `piton-inspect`, which shares its hashes with `piton-job`, hashes and deletes later, the newest job first, so that most files go before the kernel writes them.

A process that hashes and one that spins, on one core, three times each. The figure is the CPU time of the first, in percent of the second's:

| | The same session | Another session |
|---|---|---|
| Nice 19, as before | 1.4 to 1.5 | 99 to 100 |
| `SCHED_IDLE`, in a session of its own whose autogroup has nice 19 | 1.4 to 1.5 | 1.5 to 1.6 |

So it needs no knowledge of jobs, and also uses the time in which they wait for main. On a saturated machine it starves, and only root can raise its priority again. After the trace it is therefore killed,
and a process of normal priority repeats its request; hashing and deleting are separate requests for that reason. The limit of 16 large jobs guarded the disk, and a reserve of free space replaced it.

`scripts/fleet` with 8 machines as network namespaces, three one-core hosts, 30,000 files and 7.7 jobs a second on each, at a load average of 120. One run, which passed its check. Percent of a host's core:

| | The node | Jobs | The simulator's JVM | The inspector, on an idle core |
|---|---|---|---|---|
| The first 30 s, small jobs | 9.6 | 5.3 | 7.0 | 4.9 |
| The next 60 s, with large jobs | 18.5 | 11.6 | 1.9 | 4.6 |

**The sum is not shown to be lower than the fleet's 7%.** What changed is that, after the first 30 s, only 1.9 points of it compete with jobs. The old code's run met a load average of 200 and overloaded its hosts, so it gives no comparison.
The JVM's first 30 s probably go into class loading and compilation: the compilers had a third of its CPU time. Running them on an idle core was not tried, since a starved compiler thread can delay a safepoint.

## Where it stands

Single runs on the shared machine (load average 30 to 60), with 1,000 packed hosts, 5 stores, 2 central caches and 2 caches a
region. None had a violation.

| Trace | Result |
|---|---|
| `busy` at scale 1: 295 jobs/s, 5 merges/s, 60 s | No error. p50 and p99 in ms: checkout 90, 163; cat 90, 136; blame 90, 150; merge 101, 297. Cores: simulator 4.6, regions 2.8, stores 1.8, centrals 0.9 |
| `peak` at `--job-rate 0.3`, scale 0.1: 1,660 jobs/s | Overloaded in all three runs: 18%, 30% and 14% of checkouts failed. The last began at a load average of 3; the simulator used 15 cores and the regions 8 |

A packed host costs about 20 ms of CPU per checkout, mostly zstd and hashing: a file that misses is verified by the host's
cache, verified again by the job, and hashed for the history. At that cost the peak's 3,000 checkouts/s need 60 cores, so
one machine cannot carry the peak. The highest rate that it carries lies between these two rows, and has not been measured.
