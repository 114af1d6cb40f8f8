# The stores' garbage collector

## Problem

Beside a change of 150,000 files, small lands' p99 was 20 ms against 8 to 9 alone, and one run with ZGC gave 10. Probes
confirmed the cause: young pauses of 16 ms, up to 23, overlapped 34 of the 45 lands that took over 10 ms. The change lives
for seconds, and G1 copied it from one survivor space to the other at each pause. A pause also delays every read of main.

## Options

[land-rate.md](land-rate.md#each-change-by-itself) has the method. Each figure is from a new cluster with 2 GiB heaps, in three
rounds on an otherwise idle machine, always in the order ZGC, G1, tuned G1.

| Collector | Lands/s, 256 writers | Read of main meanwhile, p99 ms | Small lands beside 150,000 files, p99 ms | Their maximum |
|---|---|---|---|---|
| G1 with a pause goal of 20 ms, as before | 13,478, 13,468, 13,729 | 32, 31, 35 | 18.2, 21.5, 13.9 | 31, 40, 32 |
| **G1 with a goal of 5 ms, `MaxTenuringThreshold=1` and regions of 4 MiB** | 11,274, 12,501, 12,529 | 34, 34, 33 | 13.2, 15.5, 13.4 | 22, 24, 19 |
| ZGC | 10,978, 11,225, 12,090 | 30, 32, 29 | 11.8, 11.9, 13.5 | 19, 18, 36 |
| Generational Shenandoah, one earlier run | 11,765 | 27 | 14.5 | 23 |

- Tuned G1 costs 7% of the peak rate, and ZGC 17%. A first single run of each had shown no cost (12,391, 12,800 and 12,258),
  probably because the old G1 ran first and paid for the machine's untouched memory.
- At full load no collector changes the read of main much: it waits for the batches ahead of it.
- Shenandoah paused for up to 154 ms beside 100 MB binaries, and small lands' p99 there was 130 ms against 24 to 30.
- ZGC cannot use the nodes' AOT cache. With heaps of 128 and 256 MiB it stalled allocations hundreds to thousands of times on the leader.

Tuned G1 is the default. It has most of ZGC's gain for less than half of its cost, and pauses matter at every load, while the peak
rate is three times the requirement. Its three options were timed only together. `PITON_JAVA_OPTIONS=-XX:+UseZGC` selects ZGC, and
`-XX:MaxGCPauseMillis=20 -XX:MaxTenuringThreshold=15` restores the old pause goal and tenuring.

## Memory of a large change

The smallest heap in which three stores land the change, back to back for at least 4 s beside 500 small lands a second. One run each, on
a shared machine, so the times say little. The peak resident size is that of the largest store, RocksDB included.

| Change | Heap | Peak resident | The old G1 | ZGC |
|---|---|---|---|---|
| 5,000 files | 128 MiB, the smallest tried | 384 MiB | The same heap | The same heap |
| 100 MB binary | 128 MiB, the smallest tried | 431 MiB | The same heap | The same heap |
| 150,000 files | 128 MiB, with one full collection; 192 MiB without | 486; 506 MiB | Not within 45 s in 128 MiB; lands in 256 | The same as the old G1 |

A binary streams through the window of uploads, so its size does not count. A change's files are held while it lands, but there are at most
500,000, and only one change of more than 20,000 runs at a time.
