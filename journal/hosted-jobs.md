# Running a job's command in its host cache

## Problem

A job in its own container shares no daemon, so each command started a JVM: 0.4 to 0.5 s on 32 cores and 0.9 to 1.5 s on one, against
20 to 30 ms for `tar x`. With a shared daemon, two JVMs each decompressed and hashed every file.

## Options

| Design | CPU for 300 files on one core | Outcome |
|---|---|---|
| A self-contained C client that decompresses and hashes | At least 21.5 ms with the host's serving, from [a prototype](file-creation.md) without the walk | It would repeat the walk, the speculation, the index and the publication in C |
| A C client that unpacks `/v1/archive` | Not built | No workspace, no overlap with the read of main, no reuse |
| The host writes the files through a passed descriptor | Not built | They would get the host's user, umask and limits |
| **The host runs the command, and the launcher performs its file operations** | 27.0 ms: launcher 15.6, host 11.4. `tar x` takes 20.0 | Chosen: about 5 ms above the first, with every piece of logic written once |

## Decisions

- **The boundary is `Directory`, not `SystemCalls`.** Raw calls would wait for each result, about 25 times before the first file. The
  host now chooses handles, and a failure that nothing waits for cancels what follows and surfaces later. A new directory waits four times.
- **One duplex HTTP request on the existing socket,** instead of a second listener. Tokens, admission, budgets, metrics and draining
  then apply unchanged, and an older host answers 404. Jetty's threads cost about 1.6 ms of a checkout.
- **The launcher never blocks on a send,** since the host may be writing while replies are due.
- **A stalled reader is dropped, and the command repeated** at the same tip, skipping what was printed. Spooling the output would have
  been unbounded in the job, and waiting would have held the host's slot.
- **Confinement is in the launcher,** which parses `DIR` itself. [The independent check](hosted-jobs-check.md) still found an escape
  through the repeated command, and two ways for a job to exhaust the host's memory.

## Each change

Medians in ms on an idle 32-core machine, in new containers, unless a row says otherwise. The first two rows have three alternating runs.

| Change | Without | With | Kept |
|---|---|---|---|
| All of it, by id, against `acaddf0` | 449, 488, 504 | 21.3, 21.0, 19.9 | |
| `07a8c2c` and `3d95b44` together: a reused buffer, the cache's parsed trees, no sort, no round trip for each level. Reuse of 5,000 files | 111, 82, 101 | 91, 76, 79 | Yes; each pair won, and the ranges overlap |
| `07a8c2c` by itself, a loaded one-core host's JVM for each checkout | 23.1, of which 1.3 collecting | 23.0, of which 0.9 | Only the parsed trees. The buffers showed no gain in the total or by id, and were removed |
| Growing the descriptor table before the threads start; one pair on a shared machine | 34.8 | 13.7 | Yes. On the idle machine the builds before and after it had 50 and 21 |
| Statuses only for the exchanged subtree | Not timed by itself | | Yes; it removes a map |
| `f3c36f2`: large checkouts pause while a small one is written; p99 on real hosts | 164 | 174 | No |

**Wrong guesses.** That the 2.5 times `tar` on many cores was the JIT or lock contention in the file system. Outside a container the same
command was faster than `tar`. A container's first process starts with 64 descriptor slots, and growing a table that threads share waits
for an RCU grace period. And that 43% of the allocation would be a visible part of the CPU time: it was 0.4 ms.

## What limits it

- On one core the launcher is within 1 ms of creating the files. The host's 11 ms are 27% zstd, and Java with no hot method.
- A miss is decompressed twice, to verify it and to send it, for about 1.5 ms. A ring of recently decoded content would save that and add
  a copy to every hit; it was not built.
- A reuse holds several objects for each unchanged file. On one core that is 1.1 to 1.2 times Git. Comparing trees instead of the whole
  listing, and copying unchanged index blocks, would remove most of it.
- Changes that are spread over a workspace take 4 to 6 times Git, since [an atomic publish](workspace-reuse.md) links the whole tree.
