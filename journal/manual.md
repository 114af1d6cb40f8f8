# The manual: what it keeps, and why it exceeds 35,000 words

## Problem

README and `docs/` had 62,500 words by `wc -w`, against an aim of 35,000 with no fact lost that a user, an operator or a contributor needs.
Two passes left about 41,900, and later measurements raised that to 42,500. The count includes 3,900 table bars and other markup.

## First pass: remove repetition

It reached about 58,600, with the corrections and features that came meanwhile. The expectation was that pages written side by side would repeat each other. That was wrong:
a search for runs of 8 equal words outside code blocks found 15 pairs of pages, none with more than two sentences in common. The length was the number of things said.

## Second pass: write for the reader

A page keeps what its reader must decide or do, with every format, procedure and promise. A page on internals keeps the design, its invariants and where the code is.

| Page | Before | After | What it no longer says, and where that is |
|---|---|---|---|
| `simulator.md` | 4,101 | 1,817 | Options and report fields: `--help` and the report itself. [Faults](simulator-faults.md), [violations](simulator-checker.md) |
| `consensus.md` | 3,768 | 1,758 | The rules of [the gate](recovery-gate.md), [handovers](leader-handover.md) and [repairs](damaged-store-recovery.md) |
| `benchmark.md` | 2,429 | 748 | [Each row of the output](peer-benchmark.md) |
| `architecture.md` | 2,475 | 1,245 | Threads and the graph of types: the Javadoc. [Routing's ranks and intervals](upstream-selection.md) |
| `workspaces.md` | 2,970 | 1,888 | [Exchanges and the spare tree](workspace-reuse.md), [reruns](pending-operation.md) |
| `storage.md` | 3,729 | 2,876 | The thresholds of [sealing](sealing.md) and [staging](staging.md) |
| `api.md` | 2,458 | 1,619 | The list of endpoints: `openapi.yaml`. [Each memory budget](request-memory.md) |
| `git.md` | 2,855 | 2,158 | [The checks of import and export](git-mirror.md) |
| `operations.md` | 2,986 | 2,316 | [The basis of the sizing](packs.md) |
| `history.md` | 2,107 | 1,531 | [The rules of file identity and dropped drafts](merge-redesign.md) |
| `security.md` | 2,033 | 1,481 | [Clocks, and how revoked keys spread](access-policy.md) |
| `installation.md` | 1,044 | 557 | [When callers share a daemon](daemon-isolation.md) |
| `guarantees.md` | 1,893 | 1,629 | [The tests of each promise](guarantee-mechanisms.md) |

Of the 16,700 words that left the manual, about 8,600 moved to those entries and a few others, mostly under a heading that names 0.7.0. They describe that release, and will not be kept current.
The rest repeated `--help` or `openapi.yaml`, or were rare special cases and details of mechanisms that only the code and its tests now have. Commit `3a080b2b` has the longer pages.

## Third pass: proofreading

A model that wrote none of the pages compared them with `--help` and the source's constants, and checked every link and identifier by script. It started no cluster.
It found no wrong option or limit, and one wrong default: a page of drafts has 100 items. The other faults came from pages that changed separately:

- The upgrade procedure named the anchor of a Git mirror after its last step, when a cache may already have fixed the ids.
- `jobs.md` said that no large job starves, which [the run of 10 minutes](where-the-time-goes.md#the-check-of-that-run) disproved.
- `performance.md` mixed figures of 0.1.0 and 0.2.0 with today's, and only a commit id told them apart. They now have a section of their own. Those of minor commands moved to the journal, which saved 700 words.

## What remains

The counts are from after the second pass.

| Part | Words |
|---|---|
| README and the guides | 9,100 |
| Reference | 15,900 |
| Internals, of which 4,200 specify stored formats | 8,700 |
| The measuring tools, and development | 4,300 |
| Measured figures | 3,800 |

| Option for the rest | Verdict |
|---|---|
| Move the formats and the figures out of `docs/` | It reaches 34,000, and saves no reader a word. Both must stay current, and an entry describes the code of its time. Rejected |
| Turn tables into lists | It removes bars from the count, and nothing that anyone reads. Done only where a table's cells had become cryptic |
| Shorten the sentences | They were already terse enough to need a second reading. Rejected |
| Put `docs/` into `guides/`, `reference/` and `internals/` | Error messages, comments and six tests name today's paths. The README separates the three instead |
| Remove behavior | The one large gain. Reruns without a key, the repair of a damaged majority and escaped names each take hundreds of words |
