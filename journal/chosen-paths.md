# Discarding, committing and searching chosen paths

Agents reached for `git restore PATH`, `git commit PATH` and `git grep -- ':!PATH'`.

- `restore` and `checkout` already mean something else, so the command is `discard`. With no staging step a new file is a local
  change, so it also does the work of `git clean`. It uses the in-place transaction: a kill leaves all of it or none.
- Paths start at the repository root, and Git's at the working directory. `discard .` in a subdirectory would have discarded the
  whole workspace, so a path that exists under both readings is refused.
- `land PATH` with no change there lands the drafts only if the top one has the command's message. That tells a rerun after a failure
  from a mistyped path.
- `grep` does not descend into an excluded directory. Exclusions are exact paths, like every other path.

Whole processes through the daemon and a host cache of a local cluster with three stores; Git 2.39 with a local bare remote. Min,
median and max in ms, of 9 alternating runs (3 for `grep`), on 32 shared cores at a load average of 22 to 31. Two files are edited,
and one is chosen. The searches printed as many lines as Git's.

| | 1,093 files, 4 MB: Piton | Git | 89,998 files, 1 GB: Piton | Git |
|---|---|---|---|---|
| `discard`; `git restore` | 23, 30, 37 | 7, 8, 9 | 141, 158, 169 | 79, 113, 127 |
| `commit PATH` | 83, 101, 125 | 22, 22, 26 | 667, 701, 761 | 301, 431, 483 |
| `land PATH`; `git commit PATH` and `push` | 70, 89, 109 | 69, 72, 76 | 658, 714, 759 | 470, 558, 611 |
| `grep` with exclusions; large: 15,984 files, 143,972 matches | 61, 66, 74 | 61, 67, 79 | 1,432, 1,509, 1,557 | 1,048, 1,187, 1,209 |
| `status`, for scale | 15, 21, 22 | 16, 18, 21 | 445, 610, 636 | 444, 507, 563 |

Git is faster or equal in each row. Piton's `commit` is a replicated write, and its `discard` fetches the file and syncs its intent.

The first `discard` scanned the whole workspace, and took 618 ms against Git's 119 on the large repository (load average 115 to 195).
It now scans only its paths. `commit PATH` still scans everything, because only deletions elsewhere show that an ignored file under
`PATH` was moved there.
