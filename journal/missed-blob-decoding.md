# Decompressing a missed blob once

## Problem

A host decompressed a missed blob to verify it before caching it, and again to write it ([hop-cost.md](hop-cost.md#a-hosts-miss)).

| Option | Result |
|---|---|
| Cache the blob unverified, and verify it when it is written | Not built. Damage in transit would fail the job instead of repeating the fetch, and every reader of the cache would have to expect it |
| **Keep the last 2 MiB of verified content until its writer takes it** | Chosen: `DecodedBlobs`. Verification allocates that array anyway |

## Measurement

A `HostCache` over an upstream in memory, with the serial collector, one processor and the host's 16 MiB young generation. A checkout fetches and decodes 300
generated files (2.4 MB), of which 100 miss (154 KB compressed). It writes nothing and uses no network. Each figure is the process's CPU time, collections included,
over 1,500 checkouts after as many of warm-up. The builds alternated on a shared machine at a load average of about 120; there was no run on an idle one.

| Build | CPU per checkout, ms |
|---|---|
| Before | 7.02, 6.93, 7.19, 6.83 |
| After | 5.46, 5.44, 5.61, 5.27 |

That is about 6% of the 25 ms that a real host spends on a checkout, and below what a fleet run can resolve. Not measured: the longer young pauses while unread
content survives, as when a host only passes objects on to an SDK client. It is at most 2 MiB per collection.

A [ring buffer for every reader](small-checkout-tail.md#changes) later replaced this.
