# Merging from recorded facts

**Problem.** About 54 bugs came from three mechanisms that inferred what nobody had recorded: whether a draft is a rebase, newer, reverted or dropped;
where a file is; and what a resolution of the top draft means for the lower ones. The merge package had grown from 2,541 to 7,108 lines.
[The lineage of a draft](recorded-lineage.md) came first. This entry replaces the three mechanisms.

| Lines of product code | 0.6.0 | Now |
|---|---|---|
| Merging, with the rename detector | 7,158 | 4,778 |
| Of that, file identity | 773 | 736 |
| The life cycle: its classes in the merge, the store and the API, lineage included | 2,451 | 2,205 |

The design review expected about 450 lines for file identity, and 650 fewer for the life cycle. Both were missed. The detector's fallback and the checks
below kept the first large. For the second, the entry types of 0.6.0 and its drop markers must still be applied and read.

## File identity

Each changeset gives a `PathMapping`. A trace composes inverses down to the common ancestor and mappings up, so both directions are one algorithm, and
`FileTracePropertyTest` checks that they invert each other. A backward step needs each file's old value. Reading the parent's tree for each changeset would
cost two round trips a step; one tree for each page of history, plus the page's own files, gives the same.

Nothing in the trace knows about landed drafts any more. A lower draft's new file ends going down, and resumes where its land adds the same value.

| Tried | Result |
|---|---|
| Resume at a similar file, not only an equal one | It removed one needless conflict in 40,000 amendment scenarios, but sent an edit to a look-alike that main had added and moved. Rejected |
| Trust the trace after a resolution | A resolution can put another file at a path, and the format cannot say so. The model found an upper draft changing the wrong file, twice in 40,000 scenarios even after a first fix. The changeset now records `collision`, and a file that it wrote must also pass the detector |
| Require that similarity for every file | Not built: a directory move would conflict with each small file that main had rewritten |
| Record the replaced paths themselves | Not built. It is exact, but every rebase would have to carry and map the list. With the flag, the doubtful cases conflict |
| Follow a rename over a file that was then undone by hand | The rule for it had no inverse. It is a conflict now, unless the replaced file is unchanged |

A squash and an amendment record `collision` too: a rename and a new file at its path would otherwise look like a copy and an edit.

In the end, 20,000 further seeds of each of the workloads `FILES`, `OVERWRITES` and amendments gave no wrong result. Two amendment scenarios, seeds 10883 and 20088, conflict
although the model merges them, so `AmendmentPropertyTest` fails with that many seeds.

## Stacks

A rebase stops at the first conflicting draft. Each draft is applied to the staged result of the one below by `AppliedChange`, the same operation as for a revert.
That deleted `ResolvedStack`, `DeferredFiles`, `LowerVersions`, `LowerTextMerge`, `DraftMerge` and `StackMerge`, and the map of known paths: the trace through the old and
the new lower drafts finds the same. `StackRebasePropertyTest` now compares every draft's whole tree with the model, also after a resolution. It used to skip each file that had conflicted.

A workspace cannot keep its resolved files as local edits while upper drafts change them again. It first moves to an unlisted draft that has the resolution, and then on.

## A change's record

| Question | 0.6.0 | Now |
|---|---|---|
| Is it a rebase? | Merged again, and compared trees | `rewrite`. Rebases share a version |
| Which draft is newer? | Clocks | The order of listing |
| Was it reverted? | Merged its inverse along main, and searched messages | `reverts`, or an exact inverse |
| Was it dropped? | A marker draft | A record of the drop |
| Did the change move meanwhile? | A lock on the leader | A revision, which the state machine compares |

- **The revision is computed from the rows.** A stored counter would have needed new entry types for lands, drafts and abandons, since existing types keep their effect. A row only
  moves forward, so a weighted sum grows with every update, of any type.
- **Only the latest draft may be rebased** was the review's rule. It fails a second queue, and every stack whose lower draft a queue has rebased. Any draft of the latest version may be.
- **The exact inverse** was added to the recorded revert, because it needs no merge and keeps most undos by hand working. A first version accepted any changeset that contained the
  inverse, and so took the rename of a new file for its revert.
- **Earlier drafts** have no `rewrite`, so each is a version of its own. Equal files and messages count as one version; otherwise the 409 names the draft to rebase.
- The kind of a rewrite comes from the node that merged. A client of the binary protocol can misstate it, within the paths that its token may draft.

## Cost

Milliseconds for `POST /v1/rebase` through a host, with one store. The releases alternated; median and worst of three runs after a first, at a load average of about 40.

| Rebase | 0.6.0 | Now |
|---|---|---|
| One file (30 runs; the middle of three such series) | 73 (92) | 56 (82) |
| One file that main changed 300 times | 97 (98) | 101 (103) |
| 200 drafts of one file | 6,623 (7,522) | 6,238 (6,612) |
| The same, of which 199 have landed | 1,057 (1,096) | 571 (797) |
| 1,000 edits under a recorded move of 5,000 files | 171 (196) | 153 (180) |
| The same move, unrecorded | 254 (285) | 212 (218) |
| 1,000 edits of files that main deleted and added again | 237 (269) | 252 (291) |

The last row's first run took 1,486 ms against 449: each such file is now compared by the detector, with a fetch of its own on a cold host. An earlier series of the first
row, on cold nodes, had 147 against 215.

## Four leads of the model of 0.2.0

These were settled by reading the checker and the code. [A later check](workspace-and-merge-check.md) reproduced them.

| Lead | Explanation |
|---|---|
| The HTTP repetition of `land --draft D --require-unchanged P` got a 409 | Since 0.3.0 the command's key covers its conditions, so `draft-D` is another request |
| A 409 named one more file than the model | Probably a conflict of a higher draft, against the deferred version of a file. That mechanism is gone |
| A bare `land` needed a message | Probably the checker's own edit before a rerun, after the first run had finished: the rerun is then a new command |
| An abandon was refused as landed | Since 0.3.0 a land of an earlier draft of the change counts too. The model looks only at later ones |

## The rules of 0.7.0

| A draft that | Is |
|---|---|
| Is already on `onto`, and was neither replaced nor dropped | Returned as it is |
| No longer changes anything | Dropped. A remaining draft takes over its paths for the conflict rule |
| Is in `onto`, as itself or as a later draft of its change | Dropped, even if its files were edited since |
| Is in `onto`, but reverted | Applied again |
| Amends the draft of its change that is in `onto` | Applied as its difference from that draft. A file in which that draft conflicts with this one's parent is a conflict, with a placeholder as its `base` |

A changeset is reverted by a `revert` of it, or by its exact inverse, until that is reverted in turn. Any other undo is an ordinary edit,
and so is one by the stack itself. No message counts.

If no draft remains, the response is a 400 with the `reason` `empty_rebase`, and the drafts are superseded. They keep their state if `onto` is a draft and
the request has no resolutions.

The merge follows each file through the changesets between the two revisions, in either direction. In each, the file stays, is renamed, or
ends. A changeset renames a path if it deletes it, or writes it with another `copy_from`, and exactly one of its files is a copy of it.
A draft's `copy_from` follows its source in the same way.

A file that has ended continues if it is added again unchanged. Otherwise only the detector can pair it with a new file, first at the same
path. That file must not be a recorded copy of another. The detector, which also finds the renames of workspaces and imports, tries in turn:
