# The checkout process and cold checkouts, against the baseline

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores, ext4, AOT caches on. The repository is `piton sim generate --scale 0.3
--commits 300 --seed 4217`. `piton sim bench --sections checkout,cold --samples 40 --duration 12` of `f21e261` timed commit `a0eaae0`
through `--executable`, alternately with itself. The protocols still agree, and every answer was right.

| Measure | `a0eaae0` | `f21e261` |
|---|---|---|
| `piton checkout` into a new directory, p50 ms | 23.9, 19.8, 18.8 | 20.6, 18.9, 16.7 |
| The same in place | 24.4, 20.3, 19.5 | 21.3, 19.3, 16.6 |
| Git mirror | 36.1, 23.0, 22.8 | 25.9, 25.9, 23.5 |
| `tar x` | 35.5, 17.3, 17.0 | 19.4, 21.8, 19.8 |
| Piton / mirror; at most 0.5 is required | 0.66, 0.86, 0.82 | **0.80, 0.73, 0.71** |
| Piton / `tar x`; 1.5 is required, the goal is 1 | 0.67, 1.14, 1.11 | 1.07, 0.87, 0.84 |
| Cold checkouts per region CPU second; 400 is required, the goal is 1,000 | 270, 339, 348 | 495, 522, 525 |
| The same in a node's first 3 s | 97, 98, 95 | 110, 74, 115 |

Cold checkouts gained 1.54 times. The process's ranges overlap, so it has no proven gain, and it misses half of the mirror's time.

**Wrong guess:** that the benchmark understated Piton by checking out in place. The two forms differ by 3% or less here, and by up to 12% in the runs below.

## Where the time goes

On a shared machine at load 83, interleaved, with the lower thresholds below in every JVM; medians of 10 in ms, in order:

| Command, ext4 | ms |
|---|---|
| Checkout at main | 27.9, 18.1, 19.7, 21.2 |
| Checkout by id | 26.3, 15.1, 20.7, 16.6 |
| `piton ls` at main, which writes nothing | 32.7, 16.8, 20.3, 14.5 |

The read of main, through four processes, and the download each take most of the time by themselves, and they overlap. Shortening only one
can gain little. This was not repeated on an idle machine.

## Lower JIT thresholds: not kept

Code that runs once per command stays interpreted for its first 200 calls. `-XX:CompileThresholdScaling=0.1` is already used on 1 and 2 cores.

| Shared machine, load 90, interleaved; medians of 60 in ms | 1st | 2nd | 3rd | 4th |
|---|---|---|---|---|
| Default | 39.1 | 32.9 | 33.8 | 30.7 |
| In the daemon | 36.8 | 29.9 | 29.6 | 29.5 |
| In every JVM | 31.0 | 24.5 | 29.4 | 26.2 |

Shared caches and stores reach the thresholds within seconds of real load, so changing theirs would only help the benchmark.
Commit `712fbb1` lowered them for the daemon and the host. On the idle machine, with seed 4218, 100 commits and 30 samples:

| | Default | `712fbb1` |
|---|---|---|
| Checkout, p50 ms | 21.2, 16.7, 17.1 | 18.9, 18.4, 16.9 |
| Git mirror | 35.4, 25.6, 25.9 | 33.4, 32.5, 29.8 |
| `tar x` | 34.8, 21.1, 21.7 | 30.9, 26.4, 28.4 |
| Piton / mirror | 0.60, 0.65, 0.66 | 0.57, 0.57, 0.57 |
| CPU seconds of the whole run | 185, 152, 153 | 173, 169, 168 |

The ratio improved only because the peers were slower, possibly from the extra compilation beside them. Piton's own time did not fall,
so the commit was reverted. [The timeline of one checkout](checkout-timeline.md) continues from here.
