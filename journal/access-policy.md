# One policy record for revocations, trust rules and redactions

## Problem

One leaked token could be revoked only with its signing key, and so with every other token. A revocation must reach each connected node within 2 s, survive a restart during a partition, and
precede no write of that token in the log. Nodes verify tokens offline, and a checkout may not get another round trip.

## The record

| Option | Verdict |
|---|---|
| A log of changes, with a column and incremental transfer | Rejected. It needs compaction, a snapshot for new hosts, and a frozen effect for each kind of change |
| **One record, replaced whole by compare-and-swap** | Chosen. Entry `38` stores opaque bytes, so a new kind of change needs no new entry type, and a bucket restore copies the last record |

The price is a limit of 1 MiB, and that each change sends the whole record to each node. 5,000 redactions are 165 KB. Nothing prunes a revoked id, because `revoke --token-id` does not know
the token's expiry. If 30,000 ids become too few, record the expiry when it is known, and send differences.

## How it reaches a host

Measured on one machine (3 stores, 1 central, 2 regions, 1 host; load average 50 to 200), from the first store that rejects the token.

| Design | Host rejects it | With one region cache paused | An idle host's CPU |
|---|---|---|---|
| A version in every response header, and a fetch on a mismatch | Not built: an idle host gets a response only every 20 s, so it needs a poll anyway | | |
| One long poll that fails over | 19 to 122 ms | 25 to 837 ms | 10.3 to 12.9 ms/s |
| **Long polls of two region caches, without failover** | 53 to 153 ms, at a load near 200 | 23 to 48 ms | 5.7 ms/s |

The first version looked free, at one request in 4 s. But a call that can fail over wakes every 250 ms and probes its node, so each host sent about five requests a second: 6.5 ms/s in the
follower's and the client's threads, and 5,000 requests a second for a fleet's regions. Shared caches probe continuously anyway, and keep the single poll.
A short poll follows each failure, because watches can fill the class in which long polls are admitted.

A watch writes a heartbeat only every 3 s, so the check at each write missed the 2 s. The node's 500 ms loop now aborts responses in progress: watches ended after 65 to 555 ms, and at
most 1,091 ms with the single poll and a paused cache.

A store's database can be behind its log after a crash, and it serves reads by id without a quorum. So stores keep the same `policy` file as caches. The file names its history, since a restore
lowers the version. A store that is killed before the first flush of its life has no history when it opens. At first it ignored the file then, which [leaked](access-and-search-check.md).

## No write after a revocation

A check when the request arrives is too early: a land can wait in the sequencer for seconds. A check when the entry is applied would need the token in every entry type, and those are frozen.
`PolicyFence` has the leader announce a policy before it proposes it, and checks and appends every other entry under a read lock. Writes on a request's thread are covered without their
knowledge, through `Caller.CURRENT`. The sequencer has no such thread, so each land records the policy under which it was checked, and a batch with an older one is rejected and checked again.

`iat` has whole seconds, so a token issued just after `revoke --subject` would have been revoked too. Tokens carry `iat_ms`.

Without the fence, or without the check after the empty entry below, three tests of `PolicyTest` fail.

## Redaction

| Option | Verdict |
|---|---|
| Drop the object from each cache, and refuse it on entry | Rejected. Objects are also inside extents on disk, an offline cache needs a scan, and `unredact` would refetch |
| A frame that stands for a redacted object | Rejected. Every reader of a fetch would need a third outcome, and nearly all must fail anyway |
| **A check of what leaves `fetch` and `readObject`** | Chosen. With an empty list the sink is not wrapped |

| Cost, with 5,000 redactions and revocations | C1 | C2 |
|---|---|---|
| One frame of a batch, through a Bloom filter | 11 ns | 5 ns |
| One object, through the hash map | 23 ns | 11 ns |
| The revocation check of a request | 32 ns | 12 ns |
| Formatting an audit line | 4.9 µs | 2.9 µs |

That is 12 µs for a checkout of 300 files, of about 10 ms of the host's CPU. End to end the difference is noise: 300 hosted checkouts of 197 files, alternately with no and 5,000 redactions,
took 10.6 and 11.2, 9.7 and 10.0, 10.7 and 10.4, 9.6 and 7.7 ms of host CPU each. The whole feature was not timed against a build without it.

- **The tip stays readable.** The leader scans the tip, announces the list, commits an empty entry so that the lands in flight are applied, and checks the changesets since the scan. Later lands with the blob are refused.
  The policy records that sequence, and reads of later changesets skip the checks below.
- **The scan** reads every tree, since no index maps a blob to its paths. On 3 million files it took 7 to 9 s and 21 CPU-seconds at a load average of 120: past a request's deadline, and while it held the lock
  that a revocation needs. It now runs in the background on half of the cores, and `piton redact` polls it. Decoding each tree once, and building no path for a small file, left 17 CPU-seconds (8 to 10 s).
- **Streams.** An archive or a patch has sent its status before it reaches the blob, so a client saw a reset instead of a 410. They now scan their trees first.
- **Grep.** Skipping the file would be a silent wrong answer. Failing only when the index makes it a candidate would let a user guess the secret a few characters at a time. So the selection decides, and not the pattern.
- **Blame** has no content in the API, and so passed the check of objects. It gets the check of an archive.
- **Large files** lose only the chunks that no readable manifest lists. Usually the fixed version shares the others.
- **A restore to an earlier sequence** breaks the first rule: the tip can then have the blob. The restore clears the recorded sequence, and the tip warmer skips such a batch instead of retrying for ever.
- **Mounts** share one FUSE connection, so a miss has no token to check. The kernel's pages are dropped with `FUSE_NOTIFY_INVAL_INODE`.

## The audit log

It is a file on each node, since a replicated log would put 5,000 writes a second on the stores. A request formats its line after its response, and one thread appends a batch every 200 ms.
Requests between nodes are left out: they are most of a region's load, and name no job. So a stolen host token or certificate reads through the RPCs unrecorded, and the log on a host is only as
trustworthy as that host. A mode that refuses requests while the log cannot be written is not built.

## Next

1. Read permissions by path. `Caller.CURRENT` is bound for every read, but the caches share loads among callers.
2. A limit on the age of a node's policy, for those who prefer a 503 in a partition.
3. Erasing a redacted blob, and a command that lists the versions and drafts that contain a text.

## Clocks and revoked keys in 0.7.0

A request is checked when it arrives at each node. A watch or feed is also aborted once its token expires. After a 401 a client or cache asks one other node of that tier, in case only the
first has a wrong clock or lacks a new key; an upload of more than 1 MiB is not sent again.

| Node | Checks an expiry by |
|---|---|
| A store | The majority's clock. Without one it uses its own, and returns 503 instead of 401 |
| A cache | Its own clock, unless that differs by over 10 s from the stores' time, which every upstream response reports and its boot clock advances. It waits up to 3 s for its upstream before it listens, and checks a read again if a response corrects its time |
| A restarted cache | The time in its file `clock`, which after a boot is only a lower bound |
| A cache whose wall clock jumps by over 10 s against its boot clock | Both, since either may be wrong. It probes its upstream every 500 ms, and until it has the time, returns 503 for a token that has expired by only one |

`token-keys.json` lists the revoked key ids, and each node adds them to `revoked-keys` in its data directory. So a node keeps rejecting those keys if it
gets the files of an older copy of the whole deployment, and `piton cluster status` reports that copy.

A node also learns revocations from the responses of its upstream nodes, and a store from its probes of the other stores. Each request names the 16 oldest
keys that its sender accepts in `Piton-Token-Keys`, and the response names the revoked ones in `Piton-Revoked-Keys`. A read is checked again before its response, so an
empty cache serves no data to a key that its upstream has revoked. A revocation never spreads upstream, nor through a node of 0.5.0 or earlier. Complete
step 2 before step 4, since a node without the new key then rejects every token, and is not ready until it gets the file.

For an exchanged token:
The issuing node signs with the key of its certificate, which the token carries. Nodes accept writes only from a store's signature, reads also from a shared cache's, and nothing from a host's.
