# The daemon's memory

[The independent check](independent-check.md) found the daemon at 4.4 GB of RSS with about 10 MB live. The serial collector expands the old generation
instead of collecting it, up to the maximum heap, which is a quarter of the machine's memory.

## Options

| Option | Result |
|---|---|
| A lower `-Xmx` | 1.1 GB with `-Xmx1g` in that check, but large workspaces need the heap |
| Another collector | Not tried. It would change every checkout after the final measurements |
| A full collection when idle | Not tried. A daemon under sustained load is never idle |
| A full collection when the heap in use exceeds both 256 MiB and three times what the previous one left | Chosen: `HeapGrowthLimiter`, called once a second by the daemon's existing loop (`8d24aeb`) |

## Measurements

Each run had a fresh daemon, without AOT caches, on 8 cores of a shared 125 GiB machine that also ran the local cluster. Four workspaces each repeated
a command for 30 s. Peak RSS is `VmHWM`, and pauses are from `-Xlog:gc`.

| Workload | Version | Peak RSS, MiB | Iterations | Explicit collections | Their pauses |
|---|---|---|---|---|---|
| Rewrite a 16 MB file and `diff`; three alternating pairs | Before | 13,220; 14,639; 5,542, all still growing | 485; 535; 764 | 0 | |
| | After | 1,403; 993; 924, all reached in the first 10 s | 555; 566; 568 | 27 in each run | 30 to 163 ms; medians 90 to 93 ms, and 2.4 to 2.5 s in all per run |
| Rewrite a 4 MB file, `diff` and `land`; one pair, during builds and tests | Before | 951 | 217 | 0 | |
| | After | 548 | 266 | 1 | 49 ms |

The iteration counts show no clear gain or cost: the fastest run and the two slowest were all before the change.

Each run began with 70 to 237 checkouts of 300 files. They caused no full collection in either version, and RSS stayed under 160 MiB.

The land workload was a poor reproduction. Before the change, a full collection for metaspace happened to run at 555 MiB and enlarged the young
generation, and growth nearly stopped.

## Remaining limits

- The check runs once a second, so the peak includes a second of allocation.
- A collection during a large command raises the threshold to three times that command's live data, until the next collection.
- A collection pauses every command in the daemon, so a checkout that runs beside large diffs can wait for one.
- The workspace client of the independent check was not run again.
