# How the simulator checks answers

## Problem

A 10-minute run at peak load is 3 million jobs and 30,000 merges. Its checkouts hold about 500 million files, so a history
cannot list them, and a model cannot rebuild a tree per job. The hosts of a multi-machine run do not have the Git
repository. The checker must also share no logic with the server, or one bug would hide itself.

## Decisions

The alternatives here were rejected by estimate, not built.

**A checkout is recorded as a sum of per-file hashes.** A Merkle hash would need the model to rehash every directory on a
changed path, and the job to sort. A sum commutes: a changeset adds one difference to each ancestor of each file, and the
expected digest of any set of paths at any sequence is one binary search per path. 64 bits are enough against faults.

**The content hash is the Git blob id, cut to 8 bytes.** Using the server's SHA-256 ids would be free, but would check
the server against itself. Hashing the repository with a hash of our own would read all content first. Git's trees already
hold SHA-1 ids, so the model reads no content except for edits and blames. The job pays one more hash of its bytes: about
14% of the samples in a profile of the packed hosts.

**A history holds the edit, not its result.** New content is a pure function of the old content, `size` and `seed`. The
model replays it, and compares with the hash that the job sent, which also checks the job's read of its base.

**Blame is judged without a diff.** Comparing with JGit's blame would share the server's diff library, and comparing with
`git blame` fails on correct answers, since diffs may pair repeated lines differently. The check asks only whether the named
changeset can have written the line. It rejects a blame that is too old, too new or too short on unique lines. It does not
notice a wrong choice between repeated lines, or between several hunks of one imported commit.

**Freshness uses a step function, not a search over orders.** Sequences already order main totally, so linearizability
reduces to a window for each job: from the highest sequence seen before it started, to the highest whose merge was sent before
it ended. Events of one history are compared exactly, and those of different histories with the clock error. An answer that
names no changeset (`piton cat` as a process, a "not found") must be right somewhere in its window.

**A refused merge is not retried.** Retrying is what a user would do, but under the same key it would hide a merge that
landed after Piton said that it never would.

## The generator

`git fast-import` and JGit's inserter hash and compress on one thread. Planning first which commit touches which file makes
all files independent, and each directory's versions a merge of its children's, so the history is one parallel walk that
writes packs directly.

Seed 1, scale 1, on a shared 32-core machine: 11 s for the repository and seven traces (63 s of CPU).

| | Aim | Generated |
|---|---|---|
| Files; compressed tip; history | 30,000; 220 MB; 900 MB | 29,849; 217 MB; 940 MiB |
| File size p50, p99 | 3 KB, 100 KB | 3.1 KB, 102 KB |
| Depth p50, maximum | 10, 17 | 11, 17 |
| Directory entries p50, p99, maximum | 2, 50, thousands | 3, 47, 2,203 |
| Files in a merge, p50, p99 | 3, 100 | 3, 128 |
| Mean checkout | 300 files, 2 MB | 283 files, 1.9 MB |

A failure: the first run at scale 100 stopped using CPU with its threads blocked on the pack writer's lock. A full pack was
finished under that lock, with `Arrays.parallelSort`, which needs the same pool whose threads were waiting for the lock.
Scale 1 never fills a pack. A pack is now finished outside the lock.

The second run at scale 100 passed 24 GB on disk: a fifth of the changes rewrite a directory of about 2,000 entries. Trees
are now deltas of their previous version, which gave 7.3 GB. That run then ran out of heap while reading the tip. The
assumption that no tree repeats was wrong: a directory returns to an earlier state when its newest file is deleted, and
the second copy became a delta of its own delta. A pack now holds no object twice, and
`--scale 100 --small-contents` (1 million commits) takes 147 s and 6.2 GB of memory, and writes 7.3 GB.

## Evidence that it can fail, and what it costs

- With `readRecentTip` put in place of `readMain` for cats and blames, `piton demo` reported 187 `monotonic-main` violations.
- On Apache Maven's history (13,316 commits, with renames), 3,205 blames and 1,253 checkouts gave no false alarm.
- A synthetic history of 2.98 million jobs and 26,600 merges took 85 s to check in a 1.5 GB heap, on the shared machine. Its
  digests were random, so every read also formatted a violation; its blames failed at the line count, and cost less than real ones.

## Drafts and watches

**A stack is a merge with a `drafts` field**, so a reader of the trace that ignores the field still sees a valid merge. The
model knows only single changesets. If no other changeset touched a stack's paths, an upper draft's files at its parent equal
those at the previous sequence, so each draft becomes a merge with that base, and every existing validator applies. The new
validator checks the premise, and that the drafts are consecutive. Giving the drafts disjoint files would have needed no such
step, but would not notice a draft built on the wrong parent, so each draft edits one file of the draft below.

**Draft reads run beside the land, not before it.** Waiting for them is what CI does, but would add a paused reader's delay to
the merge latency of every fault report. The case that matters remains: a read in another region directly after the
acknowledgement.

**A watch is judged by its heartbeats too.** A lost last event leaves no gap between events. A watch therefore ends only when it
has reached a tip that was read after its duration, and a heartbeat past an undelivered changeset is a violation. A store
failover does not break a watch on a host, so faults alone would seldom cause a resumption; a watcher also moves every 4 s.

Six runs of the `faults` trace (seeds 1 to 6, 6 hosts, two runs with host processes; shared machine, load up to 176) had 110
faults, 3,355 stacks, 12,579 checkouts of drafts, 2,641 completed watches and 82,789 events. They found no violation. That the
validators can fail is shown only on scripted histories, in `DraftAndWatchCheckerTest`.

## A thousand histories

The first pass kept, for each history, the steps of the highest sequence seen. With 1,000 hosts and 50 merges a second nearly every
job is such a step, so memory grew with the reads. The second pass now reads each history twice and keeps only its steps. That was
found by reading; the old version was not measured at this size.

`FleetHistoryTest` with `-Dpiton.fleet.seconds=600 -Dpiton.fleet.scale=1` writes 1,000 histories of the peak trace with right answers:
3.33 million jobs and 30,000 merges. `piton sim check` passed them in 185 s in a 1 GiB heap, on the shared machine at a load average above 100.
The repository has one commit and no merge conflicts, so real blames and conflicts cost somewhat more.

[Unknown clock offsets](unknown-clock-offsets.md) later gave up that bound on memory for a stricter check.

## The violations that 0.7.0 detects

| Promise | A violation is |
|---|---|
| `durability` | A changeset that was acknowledged or read is missing from main, or was replaced, after all faults. An acknowledged draft is not found |
| `linear-history` | Main has a gap, a fork, a merge twice or one that nobody sent. A merge landed over a change since its base. A conflict or a rejection has no cause, or a conflict omits a path |
| `exact-content` | A checkout, file, blame or "not found" differs from the one changeset that was asked for or named |
| `monotonic-main` | A read of main, or a merge, misses a changeset that any client had seen before it started |
| `explicit-failure` | A merge that was rejected as unavailable or overloaded landed. A job ended with an undefined error, or never. A host could not repeat a read of a known id while its own and its region's caches were intact |
| `atomic-stack` | A stack landed in part, out of order, or over a change to a path of any of its drafts. A read of main got a changeset inside a stack |
| `complete-watch` | Over all its connections, a watch skipped, repeated, reordered or invented a changeset, or a heartbeat passed an undelivered one |

- A merge with an unknown outcome is repeated under its key for up to a minute. If it stays unknown, main decides. If main
  cannot be read back, the run fails with "main could not be read". Content, conflicts and watches are then checked only up
  to the first sequence that such a merge may hold, so every reported violation is proven.
- The same checks stop at the first changeset of main that no history sent, since a history may be missing. That changeset breaks `linear-history`.
- A watch event counts as seen, for `monotonic-main`. A watch that does not reach main's tip within 50 s of its end breaks
  `explicit-failure`.
- `sim run` reads every acknowledged draft again after all faults. `sim replay` reads drafts and resumes watches only on
  its own machine.
- Events in one history are ordered exactly. Across histories, each clock has an unknown offset.
- A response that names no changeset, such as that of `piton cat`, a "not found" or a conflict, counts as a read of any sequence at
  which it is correct.
- Correct diffs differ on repeated lines. The blame check therefore accepts any changeset that may have written a line;
  for a unique line that one hunk introduced, there is exactly one.
