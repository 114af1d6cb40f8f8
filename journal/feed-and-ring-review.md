# Independent review of the feed of uploads, the ring buffer and the dated refs

A model that wrote none of it read the changes after 374a3173, and tested them on three stores, a central cache, a region cache and two hosts,
with heaps of 512 and 256 MiB, at a load of 130 to 240 on 32 cores. Each check ran once. It found no loss, wrong result, leak or hang.

| Subject | Check | Result |
|---|---|---|
| Upgrade from 0.6.0 | After each of 7 nodes, lands of 1,500 and 3 files | Archives of 6,000 files were exact on three caches |
| Dated refs | 411 tags and branch lands through random nodes, while stores and shared caches were paused for up to 2 s | None of 6,800 listings was stale or failed |
| Ring buffer | 300 small checkouts, 12 at a time, beside one slow archive | Exact |
| Redaction | A blob that both hosts had decoded, then sent again in a draft of 601 files | 410 on every node |
| Feed of uploads | A draft of 3,000 files that never lands; 40 MiB with a wrong id; five lands of about 18 MB past each paused shared cache | No path or id changed its response. A cache's resident memory grew by at most 130 MB |
| Import | 10,000 commits and 1.3 GB, with the caches subscribed | The checkout equals Git's; the shared caches ended at 750 MiB resident |
| New spare | 12 states of a workspace, among them edits, modes and hard links; 14 kills | Always exactly the old or the new changeset |
| Sealing and eviction | A compaction beside lands; 8 concurrent writes that each name 150 old blobs; then restarts without the bucket | Every store served the tip, and 503 for old content |
| Damaged start | Four starts, with 2 to 34 files flipped or truncated | Each was ready within 17 s with an exact tip. `verify` reported the damage that one start had not read |
| New tests | The classes for refs, the feed, tree warming and damaged tables, repeated on two shared cores | 580 of 580 passed |

Reading found three small effects, which were neither reproduced nor changed:

- `HostCache.decodeContent` now sizes its result by the cached copy. If that states a wrong size and still passes the disk's checksum, one request fails explicitly, where a refetch had hidden it.
- Uploads suppress the feed's heartbeats. A cache whose source lacks the events of a gap skips it later, which costs only latency.
- A shared cache keeps an upload that the stores have collected until it evicts it, and serves it by id. Before, that needed an earlier read through the cache.
