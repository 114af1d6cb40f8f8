# Process start: a native launcher, a daemon and AOT caches

## The problem

Writing a job's 300 files takes `tar x` about 11 ms on tmpfs. A `piton checkout` in a new JVM took 1.9 s just to report an
unreachable server. Earlier measurements put a JVM with picocli at 262 ms; the HTTP client, logging, zstd and the foreign
function linker make up the rest.

All figures below come from a shared 32-core machine. Its load average is given with each, because above 30 it dominates.

## The daemon

`bin/piton` is a static C program that relays the command line and the streams to a warm JVM.

| Whole process, load average 2 | Mean |
|---|---|
| `/bin/true` (dynamically linked) | 1.0 ms |
| `piton cat` up to its first use of the client, commands 6 to 105 of a daemon | 3.7 ms |
| The same after 3,000 commands | 1.4 ms |
| The same through `./piton`, which runs `find` over the sources | 8.8 ms |
| A daemon command that builds a new picocli model (one sample) | 12 ms |

The last row is why `CommandRunner` reuses parsers. The floor is one process start, so about 0.5 ms is left to gain.

Decisions, each with the option that it replaced:

- **One daemon per caller identity,** instead of imitating the caller. A umask belongs to the process, so a shared daemon
  would need a `chmod` per file; groups, namespaces and limits cannot be imitated at all. The launcher hashes them into the
  socket's name. The build id is in the hash too, so a version mismatch cannot occur rather than being negotiated. The cost
  is a cold start per identity, which a runner with one control group or namespace per job pays on every job.
- **The launcher binds the socket** and hands it to the JVM as standard input. The first design held a lock until the JVM
  reported readiness, and would have started a second JVM if the holder was killed. Now early commands wait in the listen
  queue, and a JVM that fails to start resets them, upon which they run in a JVM of their own and show the error.
- **Relaying the streams,** instead of passing descriptors. Java needs foreign calls to receive them, and a daemon that
  holds a caller's pipe can hang its shell. The cost is one copy of the output.
- **A started frame.** Falling back to a plain JVM is safe only if the daemon did not run the command. The daemon writes
  that frame first; a launcher that gives up shuts down its read side, which makes the write fail.

## JIT options

The wrong guess: C1 only, for 1-core hosts, since earlier measurements showed it raising the first seconds' throughput. C1
has no intrinsics for SHA-256 or AES-GCM. On one core, with an idle machine:

| | C1 only | Tiered, warm |
|---|---|---|
| SHA-256 of 300 files of 7 KB | 24 ms | 3 to 8 ms |
| AES-GCM of 600 KB | 21 ms | 0.3 ms |

A daemon on one core, checking out 300 files (2.1 MB) at a known revision. Three alternating runs, load average 55 to 110,
so only the order is meaningful. Medians in ms:

| | First | Commands 3 to 10 | 11 to 50 | 51 to 150 |
|---|---|---|---|---|
| Tiered (the default) | 2120, 2075, 2484 | 74, 74, 95 | 49, 45, 58 | 30, 31, 40 |
| `-XX:CompileThresholdScaling=0.2` | 2418, 3315, 2754 | 91, 130, 124 | 70, 111, 101 | 55, 64, 47 |
| `-XX:TieredStopAtLevel=1` | 1382, 1290, 1629 | 54, 54, 69 | 48, 61, 65 | 46, 60, 42 |

C1 only wins the first ten commands and loses from about the fiftieth. A daemon serves thousands, so tiered stays. Lower
thresholds only make the compiler compete with the command.

## The first command

| Step | Effect |
|---|---|
| An AOT cache with picocli as published | None: `--help` 320 ms without, 365 ms with (idle machine). JDK 25 skipped 192 classes, as picocli's have no stack maps |
| Rewriting picocli's class files with stack maps at build time | 365 to 237 ms |
| Opening every jar at start, to survive a rebuild | A mistake that cost 100 ms. It now happens after one second |
| A cache trained on the real job, through a daemon and a temporary cluster | First checkout 2474 and 2206 ms without, 1822 and 1423 ms with (load average 55) |
| Listing only the security providers of `java.base` | Jetty's TLS setup made the JDK instantiate Bouncy Castle's provider, from a signed jar that the cache cannot hold: 400 ms in one class loading log |

What then remained of 1.1 s in one log (load average 55): JVM 150 ms, picocli 160, Logback 150, Jetty with the default trust
store 190, the foreign function linker 130, zstd 100, and SHA-256 before its compilation about 150. `Preloading` moves the
last three to other cores; the machine was too loaded to measure that gain by itself. Short commands also run without
Logback: 1749, 1279 and 1222 ms against 1718, 1536 and 1354 ms, alternating at load average 80. Jetty also loaded the
trust store for plain HTTP, about 110 ms; [interfaces.md](interfaces.md#the-first-command) has that fix and four more.

Warm, a checkout of those 300 files took 12 to 19 ms around its sixtieth run, and `tar x` 15 ms a minute later (load average
58). At load average 96 they took 26 and 17 ms.

The client and the nodes have separate caches, since a JVM loads every class in its cache at start. Training took 27 s on
the loaded machine, so a rebuild by `./piton` drops the caches instead of training again.
