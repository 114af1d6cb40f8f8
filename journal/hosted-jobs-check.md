# An independent check of hosted jobs and of reused workspaces

A model that wrote neither part listed the promises of [jobs](../docs/jobs.md) and [workspaces](../docs/workspaces.md), read the
code, and tested each promise on a local cluster with 256 MiB hosts, on a busy 32-core machine.

## Faults

Each has a test that failed before its fix.

| Promise | What happened | Fix |
|---|---|---|
| A job costs bounded memory | A state file of 7.8 MB with 3.9 million one-letter paths ended the host with `OutOfMemoryError`. It was charged 8 bytes for each byte, and takes over 30 | A factor of 64. Open directories and the ancestors of the state's paths are charged too, since both grow with the square of the depth |
| The same | So did one failure report with a name of 60 MB | Names are bounded, and a reply is charged four times |
| A refusal changes nothing | Reuses of 30,000 to 60,000 files published, and then exited 1 as too large | The publication's memory is reserved first. The refresh of fingerprints streams, and may fail |
| The result is that of a JVM | Of 12 concurrent checkouts of 10,000 files, 5 new and 10 reused ones exited 4 at once | The checkout unwinds, waits for the memory and starts again. All 24 succeed |
| Other jobs keep getting answers | 28 jobs that waited for one lock held the whole response budget; another checkout exited 4 after 8 s | The reservation follows the lock. That checkout takes 65 ms |
| The host reaches only `DIR` | The launcher resolved `DIR` again after a lost connection, through a symlink that the host had made | It resolves `DIR` once, and only a directory can be renamed into the parent |
| A signal cleans up, or lets the publication finish | 11 of 448 SIGTERMs left staged files or an unfinished exchange: operations already received still ran after the shutdown | `BEGIN_COMMIT` fails after a signal, and the cleanup is set before the first directory is created |
| One static file is enough | Without `/proc`, `--clean` could not remove a read-only directory: glibc's `fchmodat` needs it | `fchmod` as well |
| Access is kept | An exchange reset a subdirectory's mode and group | Such a subtree is changed in place |
| `DIR` is the named directory | With a name that is not UTF-8, a host gave `EPERM`, and a JVM wrote to another name with exit code 0 | Both refuse |

The CI guide said that a directory is unchanged after exit code 4. It is not if the host dies during the publication; see below.

Random input found neither the escape nor the exhausted heap. The escape needs two connections in a certain order, and 12 corrupt
jobs at once refused each other's memory, so none got enough to do harm. Reading the code suggested both, and one job alone showed them.

## What held

| Check | Size | Outcome |
|---|---|---|
| SIGTERM and SIGKILL at random times, also as process 1; a disk without blocks or inodes. Absent, empty, reused and mount-point directories; root and another user; one core and 32; a read-only root with only the launcher and the socket | 2,016 runs, 131 lands | The old checkout or the new one, except at a mount point after SIGKILL, where `status` finished it. One SIGTERM left the unused file `.piton/outgoing` |
| SIGKILL of the host | 210 checkouts | 85 succeeded. With exit code 4, 74 were old, 30 new, and 21 in place and unfinished. `status` accepted each one that existed |
| Random operations and damaged frames from a mock host | 600 runs with ASan and UBSan, 600 with TSan | No report, no change and no read outside the target |
| Corrupt, oversized and withheld replies, 12 jobs at once | 217 checkouts | Another job's 66 commands succeeded, the slowest in 0.7 s |
| A reader that stalls for over 30 s while main moves | `cat`, `blame`, `ls`, `grep`, `diff` | Exact output |
| A depth of 2,045, 100,000 files, a file of 300 MiB, local names that are not UTF-8, 60 checkouts of one directory, workspaces of 0.1.0, drafts, a terminal | Once each | As documented |

## Found by reading

Two more faults followed from the code: a kill just after `DIR` itself is exchanged lost a file that was written meanwhile, and new
files inherited their access from `.piton`. Both were reproduced later; [the reuse journal](workspace-reuse.md) has the fixes.

## Two changed tests

**`MergeCase.isDraftByDraft` was less strict than the model that it replaced.** For each file of a stack it accepted either the
draft-by-draft outcome or that of merging the endpoints, whichever the result had. The new outcome is right, since a rebase is
documented to work draft by draft, but accepting both is needed only after a conflict, from which a stack is merged as one change.
A stack without a conflict must now have the draft-by-draft outcome, and 150 seeds pass.

**`MembershipTest`'s dead-voter cases are as strict as before.** The transfer still expects one exact reason, now a definite
refusal, and `LeadershipTransferTest` adds that no proposal fails meanwhile. The replacement keeps its assertions and adds one. It
no longer shows that a wiped store recovers while a removed store is still configured, because that promise was withdrawn for
safety; the changelog has the upgrade step. Neither case now covers a target that dies after it was probed.
