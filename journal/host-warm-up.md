# Warming up a host before it is ready

## Problem

A new one-core host reported that it was ready as soon as it listened. Its first jobs then loaded classes and ran in the interpreter,
while the compiler took the same core. On 30 machines the checkout p99 of the first 30 s was 3.3 s or more, against a required 500 ms.
[Running jobs in the host cache](../docs/jobs.md) removed the daemon's start, but not the host's own: it still took 2.4 s of CPU in
its first 5 s, against 0.5 s once warm. JDK 25's AOT cache holds no compiled code, so only running the code helps.

## Options

| Option | Why or why not |
|---|---|
| Check out a real directory through the real cache | Not built. It fails while the upstream is down or the repository is empty, fills the cache with what nobody asked for, and changes the counters of three tiers. A miss happens once, so warming that path needs 50 different directories for each of 1,000 hosts |
| Call the command classes directly, with a simulated job | Not built. It skips Jetty, TLS, authentication and admission, and the simulated job would repeat the launcher's protocol |
| **A second host cache and its upstream in the same process** | Compiled code is the only state that they share with the real host. No other node sees a request |

The upstream serves generated files over TLS on loopback. Keys and the token are made for the occasion, so the host holds no credential
that it lacked, and neither listener reaches the real repository. Each round advances main and runs three processes of the real launcher at
once: `cat`, `blame`, and a checkout of 50 files, half of them misses. A read of main takes 12 ms, since the prefetch runs only above 10.
The real upstream connections needed no change: the client opens them when it is created, and now has several seconds to finish.

## Measurement

The host and its jobs are pinned to one core, with 22 MiB for objects and no disk cache. Its region cache is on the same machine, with no
added delay and no merges. It replays one host's share of the `peak` trace for 30 s from the moment that `/healthz` succeeds: 150 to 190
jobs, stampedes included. The variants ran at the same time on two cores, which were swapped between rounds. The machine's load average
was 39 to 68 on 32 cores, so the pinned processes had the highest scheduling weight. Every job succeeded.

| Rounds | Ready after, s | Host CPU in the first 5 s, ms | In 30 s | Of that, compilers | Slowest checkout of up to 500 files, ms |
|---|---|---|---|---|---|
| None | 1.8 to 2.1 | 2,320, 2,410, 2,460, 2,390, 2,330 | 5,090 to 5,860 | 2,000 to 2,150 | 1,080, 377, 911, 1,363, 1,480 |
| 10 | 5.4 to 6.3 | 760, 980, 800 | 3,080 to 3,430 | 667 to 698 | 162, 254, 127 |
| **50** | 8.5 to 10.3 | 480, 400, 570, 490, 520 | 2,050 to 2,720 | 150 to 170 | **108, 143, 195, 121, 128** |
| 100 | 11.2 to 13.6 | 340, 580, 440 | 2,030 to 2,500 | 59 to 83 | 121, 227, 188 |

The rows with 10 and 100 rounds replay the second to fourth traces of the others. A method that runs once per request is compiled after 32 calls, so 50
rounds cover it and 100 add little. Ten rounds already remove most of the tail: much of it was class loading and linking, and the
methods that run once per file. The median checkout fell from 62 ms to 46.

The costs are 7 s until readiness, and 27 MB more resident memory after 30 s. Hosts with several cores skip the warm-up, so a local cluster
starts as fast as before.

On 30 one-core machines at the peak load, with jobs in containers and regions 80 ms apart, the checkout p99 of the first 30 s was 340 ms and the slowest
694, in one run that also had other changes. Readiness took 13 to 15 s there, and the jobs began 5 to 7 s after it.

## Readiness after 12 rounds

Fifty rounds kept a new host unready for 9 to 17 s on separate machines. On a pinned core, 1.6 s of 5.2 precede the first round; C1 takes 1.4 s in all, and C2 0.6. Three hosts' small jobs from the moment of readiness, 103 checkouts, one run each:

| Rounds | Ready after, s | Checkout p97; slowest, ms | Host CPU in 10 s |
|---|---|---|---|
| None | 1.6 | 318; 421 | 3.7 |
| None, with the AOT cache's method profiles (`AOTReplayTraining`) | 1.9 | 531; 604 | 4.1 |
| 3 | 3.4 | 137; 187 | 3.3 |
| 6, compiling after 4 calls instead of 32 | 4.1 | 128; 175 | 2.9 |
| **12** | 3.8 | 118; 130 | 2.8 |
| 12, with the profiles | 3.9 | 211; 266 | 3.7 |
| 12, compiling after 8 calls | 4.5 | 115; 122 | 2.4 |
| 50 | 6.3 | 105; 108 | 2.1 |

So a host is ready after 12 rounds, and runs the other 38 only until its first real job. **The AOT cache has no more to give in JDK 25.** It already holds 8,140 of about 9,000 classes; training it on the warm-up too
changed readiness from 6.8 to 6.7 s, and its profiles only cause a second compilation. Readiness within 3 s on the fleet's cores needs stored machine code, or no warm-up and a first second as in the first row.

## Jobs that do not wait for readiness

They share the core with the warm-up. With the peak load from the moment that the host listens, the slowest checkout took 2.3, 1.3 and 2.5 s, against
1.2, 0.9 and 0.9 without a warm-up. Pausing between rounds while a real job runs gave 0.8, 2.0 and 2.4 s against 1.2, 1.4 and 1.0, at a load average of over 100.
That is no clear gain, probably because the warm-up's compilations and its set-up continue, so it was dropped.
