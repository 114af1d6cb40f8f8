# An independent check of access and search

A tester who wrote none of the code listed what [security](../docs/security.md), [history](../docs/history.md) and the [agent guide](../docs/agent-guide.md) promise, and tried each promise as a user.
The cluster was on loopback: one store, one central cache, one region cache, one host and one joined host, with an OIDC issuer of the tester's. It held Django's last 150 commits
and files with odd names and contents.

## What failed

| Promise | What happened | Fix |
|---|---|---|
| A revocation and a redaction survive a restart | A store that was killed before its first flush served while it replayed its log: 24 responses with a redacted blob, 24 blobs to a revoked token, and `/v1/status` to that token for 4.4 s | It adopts its `policy` file although the database has no history id yet. The same run then gave no 200 in 457 responses |
| Main's tip never has a redacted blob | A large file whose last chunk equals a redacted **small** blob landed, and checkouts of the tip then failed. `redact` also accepted a blob that the tip had as a chunk | Chunks were checked only if some large blob was redacted. Now they are under any redaction |
| 0.6.0's `piton grep` in a job's container | `bin/piton` alone exited 2 inside a workspace | It searches main, as 0.6.0 did, and warns that it sees no edits. `HEAD` is still refused there |
| No silent empty result for a habit of Git | `colou\?r`, `esc\+ape`, `o\{2\}k` and `\(esc\)ape` gave nothing, with exit code 0, in `grep` and `log --grep` | A warning. An error would break `foo\(x\)`, which is right in RE2 |
| `grep` sees local edits | A new file outside the checked-out paths was skipped silently | A search without a match names such files |

Each fix has a system test that fails on the earlier build.

For the first, refusing requests until the replay ends was considered. But `/v1/status` and the membership endpoints must work on a store without a history, and they would still have
accepted the revoked token. Adopting a file of unknown history has its own risk: one of an earlier history has a higher version, and would hide every new revocation. So a node now deletes
a file of another history when it starts, and a store that starts empty or restored is such a node. A file that remains belongs to the log beside it.

The first attempt to reproduce it found nothing, since an import had already flushed the database.

## What held

| Promise | Tried | Result |
|---|---|---|
| A wrong credential gets nothing | 11 invalid ones: missing, malformed, `alg` none, altered, expired, revoked by id, by subject, of another cluster, a raw OIDC token, and exchanged tokens of a removed rule and of a revoked subject. 5 valid ones outside their scope: read, land, draft, host, exchanged | 3,515 HTTP requests and 1,375 RPCs on five nodes, 256 commands on sockets, 32 mounts, 240 Git listings and pushes, 60 MCP calls, 105 admin commands. None passed; main, refs, drafts and the policy were unchanged |
| A wrong OIDC token is refused | 25 kinds on five nodes: issuer, audience, claims, times, algorithms, keys, an embedded key, `crit`, size | 120 were 401, and 5 were 413 |
| Watches end within 2 s | 20, by id and by subject | The last ended 0.39 s after the command |
| Restarts | Each of the five nodes was killed, and polled with revoked tokens and for a redacted blob | No 200 |
| Redaction | Six blobs: small, chunked, binary, imported, of a draft and of a branch. HTTP with ranges and globs, rebase, revert, cherry-pick, lands by id and with `copy_from`, `log -S`, `-G` and `-p`, export, MCP, and Git by ref, view and blob id | Before it, 383 of 496 responses had the marker. After it none of 534, on warm caches and again after the restarts. Mounts on both hosts gave `EIO`, also on an open descriptor |
| Search agrees with Git | 542 patterns and pathspecs at random revisions, on random nodes; 438 had results | No difference |
| A damaged index changes no result | 410 more, after zeroing bytes in a running and in a stopped cache, zeroing a third, truncating and deleting | No difference |
| New content is found at once | 90 lands, drafts and lands on a branch, each followed by a search and a glob | All found |
| The same while merges land | On a second cluster, with three stores and two region caches: 1,150 searches of main during 360 lands | Each was exact at its sequence, and none was stale |
| A revocation outlives its leader | There, the leader was killed after `revoke`. 24 reads and lands on the other nodes, half over TLS, some without a token | All 401 |
| Git's options | 39 `grep` commands in an edited workspace, and 33 `log` commands | They differ only as above, or as documented |
| Logs have no token | 5.9 MB of logs and audit logs | None of the 16 |

## What remains

- The `merged` blob of a conflict from before a redaction has the secret under another id. Only the caller of that rebase was told the id, and no command lists such blobs. The manual now says so.
- With `-E`, `\<` and `{,2}` are literals, where Git has operators. Neither gives a warning.
- `bin/piton` alone, in a workspace, takes a pattern that looks like `HEAD` for that revision and refuses it. `-e HEAD` works.
- Not tried: issuers over TLS, well-formed write RPCs other than those that commands send, a restore, and a repository above 7,200 files.
