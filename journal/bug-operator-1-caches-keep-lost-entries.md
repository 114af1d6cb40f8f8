# operator-1, operator-2. After a recovery from a minority, caches keep what main has lost

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After the documented recovery, caches ignored new revocations and redactions (operator-1), and served lost changesets at reused sequences and tags (operator-2).

**Cause.** The log went back under the same history id. Caches take a policy only if its version is higher, and keep sequences and tags for as long as that id lasts.

**Fix.** A recovery gate that finds a quorum of the voters empty or declared lost reports the last surviving index. Its store asks the leader for a `50` entry, which gives the history a new id and records the last shared sequence.
Caches, watches and cursors of drafts then behave as after a restore. The entry has no effect if another has followed that index, so every store may ask. The bucket keeps its name, and forks if it differs.

**Rejected.** Detection in each cache. It would need separate evidence for sequences, tags and the policy, misses a cache that learns the new tip first, and does nothing for caches of 0.7.0.

**Not covered.** Old disks on a majority, or on an only store, which no store can detect. A cluster below version 8 gets the new id only once it reaches 8, if a store that saw the loss still runs.

**Cost.** The id and the clients' epoch also change if the survivor had lost nothing, and every cache then starts cold. A new entry type. The gate's rules are unchanged.

**Test.** `MinorityRecoveryTest`.
