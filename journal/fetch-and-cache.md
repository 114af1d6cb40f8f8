# Fetch and the cache's miss path

## Problem

A path 15 directories deep must not cost 15 round trips, a checkout of any size must run in bounded memory at every tier,
and clients never list what they have.

## One walk on both sides

The answer to a fetch is the depth-first walk of the wants, repeats included, and both sides run the same `Walker`.
Removing repeats would need a set of sent ids on the server and random access on the client. The fixed order gives three
things for free: the client knows each object's path and expected id, a short answer is detected, and a broken answer
resumes on any other node from a count.

## Misses

Hits stream with no buffering. At the first miss the cache scans ahead, gathers a window by reference and loads its misses in
one batch. The window exists because Caffeine's admission policy may reject an object that was just inserted, so a walk that
relied on the cache would not be sure to progress.

| Request for a missing tree | Cold host | Host with the previous version |
|---|---|---|
| Always the whole subtree with content | 1 request | 1 request, and every unchanged blob again |
| Always trees first, then missing blobs | 3 requests | 3 requests, under 40 objects for one edit in 300 files |
| **Guess by path** (`ColdPathPredictor`) | 1 request | 3 requests, under 40 objects |

The chosen row's counts are asserted in `FetchTest`; the other rows follow from the same two code paths. All three are
compared under realistic traffic in [subtree-request.md](subtree-request.md).

A hint has since replaced the three requests: see [the miss path of a host cache](host-miss-path.md).

## Failures

- **Single flight leaked.** With 500 concurrent cold checkouts of one directory, more than twice the walk's objects came from
  upstream. Only the head of a walk can be claimed, since the rest is unknown. Objects were admitted as they arrived, so a late
  reader found the head, ran ahead of the stream and requested the rest again. Admitting a batch at its end, children first,
  made the count exactly one per object.
- **Sharing a failure can be a wrong answer.** A reader that joins a load which began before its object was created would
  inherit a false 404. Only transient failures are shared; otherwise the reader sends its own request.

## Reads of main

Each tier answers a reader only from a request that started after the reader arrived. One request at a time would make a
reader wait 1.5 round trips on average, so requests start at most 1 ms apart with up to 256 in flight. An answer also serves
every earlier batch, which hedges a stuck request at no cost.

## The feed

Caches could derive new trees from the changeset instead of receiving them, for roughly a tenth of the bytes between regions.
That needs the parent's trees locally, so a cold region's feed would stall on misses just when jobs need it. Events therefore
carry the trees. A miss waits up to 100 ms for a feed that is known to be behind, so a new tip causes no upstream fetch.

## Disk

RocksDB's FIFO compaction bounds the disk by itself, but leaves every file in level 0: by estimate, 1,600 filter checks per
miss at 100 GB. Four column families, of which the oldest is dropped whole, need four lookups. A hit in the oldest is written again.

## Counting upstream requests

`UpstreamRequestsTest` once saw 3 requests from a central cache for one read of main, on an overloaded machine. A feed that is silent
for 2.5 s reconnects with exactly two requests, which the same counter included. Pausing a feed's source reproduces those two; the
original failure was not reproduced. They now count in `feed_requests_total`, and the test's expected counts are unchanged.
It then passed once at a load average over 100, and three times on 4 cores beside 24 busy loops.
