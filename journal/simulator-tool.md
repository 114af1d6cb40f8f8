# The simulator as a separate tool

## Problem

The simulator was 17,280 lines, a quarter of the main code, and on every node's class path. Its checker used the importer's
name escaping, so a defect there would have been on both sides of the comparison. `run`, `bench`, `scale` and `compare` each had
their own way to start, await and kill a cluster, and there were three load loops and four computations of percentiles.

## Loading

| Option | Outcome |
|---|---|
| The launcher script extends the class path for `sim` and `demo` | Not built. `--help`, `completion` and the suggestion for a mistyped command list those two, so the script would need the parser's knowledge |
| A class loader over `lib/sim`, and a service | Chosen. The product's class path and AOT caches are the same for every command, and an installation can omit the directory |

The checker and the generators depend on no product module. That cost one exception class and a second implementation of the name escaping,
which a property test compares with the importer's. The commands install JGit's process-wide settings, since those belong to the product.

`cache.SharedObjectPool` stays in the product although only packed hosts use it: it sits inside the cache's verification of received objects.

## One harness

`ClusterFixture`, `LoadDriver` and `LatencyRecorder` replace the copies. The two idle criteria turned out to be equal: 0.6 cores for
six nodes, and 0.1 per node. The change removed only about 120 lines, including the store's `LandBenchmark`; the expectation was over 1,000.
Most of each former fixture was its scenario's own logic.

Two things were not merged:

- The four JSON reports share their printing, but keep their shapes. Scripts read those fields, and the shapes have little in common.
- `Replay`, the driver of traces, starts a thread per job and records each in a history. `LoadDriver` has fixed workers and no history.

## Freezing a node's clocks

| Option | Outcome |
|---|---|
| A time namespace | Not built. Its offsets cannot change once a process has entered it |
| Preloading `clock_gettime` | Not sufficient: it moved `System.nanoTime` and left `RawClock` unchanged. The default lookup of the foreign function API calls `dlsym` on a library that links libc, which searches that library's dependencies and not the preloaded ones |
| Preloading `dlsym` as well | Chosen. `FaultyClockTest` reads `RawClock` in a JVM with the library |

The JVM's timed waits have absolute deadlines, so the library converts those too. Otherwise every wait after a freeze would return at once, and its
caller would spin. The offset is measured between the moment that the kernel reports the process as stopped and SIGCONT, so the clock advances by a few
milliseconds and never goes backward. A first version also filtered SIGCONT, on the wrong guess that `SuspendSignal` handles it; that class is about SIGUSR2.

## What `monotonic-main` sees

The validator counted reads, lands, watch events and heartbeats, and conflicts through the order of events. No job of a trace requests a status, a
sequence that it has not seen, or a rebase, and `last_known` was discarded. `--observe-main` polls those. It is off by default because it adds about 90
requests a second to each polled node; turn it on to check local reads.
