# S23. An only store with an empty disk starts a new history, and the caches accept it

Found by an independent tester of the nodes (a model). A store restarted without its volume. A host acknowledged sequences 1 and 2 again, served the old tip
as main, and then changed to a main without the acknowledged lands. Emptying every store of a larger cluster does the same.

## Cause

Nodes compared only the configured epoch, which outlasts the data. Caches compared tips by sequence.

## Fix

The leader commits a random history id (entry `10`) before a cluster's first write. Nodes send theirs in each request and response. A cache records the first
that it sees, and rejects any other; so does its upstream, before a request has an effect. A new cache passes on the id of the caches below it. An empty
store that such a cache has contacted is not ready and serves nothing, so it begins no history, and the cluster resumes when the disk returns.

A history from an earlier release has a fixed id, so an upgrade writes no entry and is protected all the same.

A client that addresses an empty store directly, before any cache with the old history has, still sees a new cluster. The store's files and input are then those
of a first start, as in [S20](bug-s20-single-store-image.md#a-third-reading), so only a manual step in every first start could prevent it. Waiting for a cache cannot: a cluster needs none, and a
replaced one has no history either. Central caches contact the stores several times a second.

Rejected:

- A record beside the store's keys. The unit cannot write there, and a replaced machine has none.
- Sending the cache's newest tip for the store to find on main. Every tier would have to resolve it, and it misses drafts and objects that were read by id.
- Committing the id at the first election. A start without the volume would then create a history before any cache could object.

## Cost

One entry type, gated by release 4, two database keys, a file on each cache, and a header of 32 characters between nodes. Whoever empties all stores on purpose must
empty the caches too, or deploy anew. Caches of earlier releases are not protected.

The entry sets database version 4. At first it did not, and an independent tester of the operator's tools (a model) showed that 0.3.0 then opened a restored
cluster's data and damaged its draft index.

## Test

`HistoryIdentityTest.emptiedStoreServesNothingUntilItsDiskReturns`, `HistoryIdTest`.
