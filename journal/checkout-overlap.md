# Overlapping a checkout with the read of main

## Problem

A linearizable read of main takes a round trip to the stores: 80 ms from another region. Fetching and writing
the files afterwards adds their whole time to the job.

## Design

The read starts first. Meanwhile the files of the host's recent tip are staged. When the real tip arrives, one
walk along the selected paths shows whether their values changed. If they did, one request fetches the trees and one
the changed blobs. Past 20,000 differing files, or after any failure, the staging directory is cleared and the
real tip is fetched from the start. Nothing is published before the real tip is known.

## Measurements

In process, one writer thread, tmpfs, 300 files, an injected delay of 80 ms, on a shared machine at load 70.
Two alternating rounds of 30 runs; p50 in ms. Fetches cost no network time here, so in a cluster each request
after the tip adds a round trip to the region cache if the host misses.

| Design | Round 1 | Round 2 | Requests after the tip |
|---|---|---|---|
| Read main, then fetch | 103.1 | 97.3 | 1, with all the files |
| Overlap, same tip | 81.7 | 81.5 | 0 |
| Overlap, main changed elsewhere | 83.1 | 81.4 | 1 |
| Overlap, one selected file changed | 82.7 | 82.4 | 3 |

With no delay, a checkout at main took 13.1 and 12.5 ms, and one by id 11.9 and 13.4: no measurable cost.

The first version reused the general comparison of two changesets, which walked the selected paths of both
again. Their values are already known by then, so that request was removed.
