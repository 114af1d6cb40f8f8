# Independent check of `sideband-all`, the order of mounts and Raft's connector

These changes had no second reader. The check found no defect, so it changed no code.

It used one cluster of 3 stores, a central cache, a region cache and a host, with Click's history (3,460 commits).
The machine's load was 25 to 85, so the durations show only that nothing hangs.

## Git fetches

| Check | Result |
|---|---|
| `scripts/check-git-conformance` on a host, a region cache, a store and `piton::` | Git 2.56.0: 19 of 19 on each. Git 2.39.5: 18, and one needs `--revision` |
| libgit2 1.5: a clone and a later fetch, of the repository and of a view, on the three tiers | `git fsck --strict` passes. It speaks v0, whose framing did not change |
| Shallow and blobless fetches of 70 drafts with messages of 1 MB; both Gits; HTTP and `piton::` | 8 of 8, each relayed to the region cache and with a keep-alive on band 2 |
| A redacted blob after the pack has begun, an unknown want and an unknown `deepen-not`; both Gits, all four remotes | Git prints the message, and fails |
| A clone over TLS, with both Gits | Passes |
| `WaitingCloneTest` with Git 2.56.0 | Passes |

`FetchRequest.writeFinalRequest` omits `sideband-all`. It must, since `PackRelay` reads lines without a band.
Git 2.56.0 prints "redirecting to" for a URL with credentials, although the responses are only 401 and 200.

Not run: JGit, and an upstream that fails during a relay.

## Mounts

The host had one core. Each of two runs had 150 jobs, six at a time, at random commits and in their own mount namespaces.
A job looked up 0, 500 or 8,000 absent names, and then hashed every file. Three thread dumps each showed 4 or 5 deferred replies.

| Check | Result |
|---|---|
| Paths and contents, against `git ls-tree -r` | Equal in all 270 jobs that were not killed |
| SIGKILL of 30 jobs during their lookups | Exit within 0.27 s |
| After the first and the second run | 110 and 110 descriptors, 54 and 56 threads, 9 and 11 `Job` objects, 13 and 36 `Caller` objects |
| Jobs with 8,000 lookups | Median 2.2 and 2.0 s; **slowest 26 s in each run** |

The 26 s are the cost of least remaining work first on a saturated core; the previous order was not run for comparison.
By the code, a thread id that is reused within 5 s is charged to the earlier thread's job. That changes only the order of replies.

## The rest

- **`Connector`.** One store was paused for 30 s and then dead for 30 s. The leader's sockets went from 22 to at most 23, and then 17;
  its Raft threads from 17 to 16, and then 11. The store rejoined over TLS. Nothing in the transport interrupts a thread. Lost SYNs were not tested.
- **`grep`.** 120 random patterns with runs of a class, on 212 files, against `git grep -nIP`. 107 gave equal output, and none lost a line.
  In 10, a line of 8,000 bytes differed, which is past the limit of 4,096 characters. In 3, RE2 folded U+017F or U+212A into `\w` or `[[:upper:]]` under `-i`, and PCRE did not.
  Files with a NUL at offset 7,999 are binary in both, and at 8,000 in neither.
- **`LandReplays`.** A first land with a key, or of a draft, has no warning, and its repetition has one. A land sent twice by one call was not reproduced.
- **`ApiCall`.** A diff that ignores indentation shows only moved code. Authorization, the audit and cancellation are unchanged.
