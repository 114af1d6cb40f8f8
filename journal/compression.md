# Compressing each object alone, against a dictionary or a stream

## Problem

The median file is 3 KB, so a zstd frame per object finds little to repeat. A shared dictionary or one stream per answer
should send fewer bytes. The question is what each costs at the tiers that only pass objects on.

## Method

`scripts/CompareCompression.java` in `7687bee`, "Try the losing sides of four cache trade-offs", codes every file of up to 1 MiB
in each design and checks the round trip. The designs were built as codecs, not into the nodes. Times are thread CPU time over
three alternating rounds after a warm-up round, on a shared machine. The level is 3 unless stated. A checkout is 300 files in path order.

The 112 KiB dictionary is trained on other data than it codes: Apache Maven 1,000 commits earlier, the JDK's `java.desktop`, and the
generated repository 250 commits earlier. Many files are unchanged in the first and the last.

| KB per 300 files | Maven, 10,494 files | JDK 25 `java.base`, 3,400 | Generated, 29,944 |
|---|---|---|---|
| Uncompressed | 909 | 4,585 | 2,769 |
| **Alone** | 375 | 1,173 | 1,145 |
| Alone, level 9 | 364 | 1,078 | 1,120 |
| Dictionary | 244 | 922 | 1,044 |
| Stream of a checkout | 183 | 760 | 1,038 |
| The same at level 1 | 222 | 848 | 1,057 |
| Streams of 3 unrelated files, as in a small miss | 330 | 1,023 | 1,092 |

| CPU ms per 300 files: compress; decompress | Maven | JDK | Generated |
|---|---|---|---|
| **Alone** | 5.5 to 6.2; 1.8 to 1.9 | 25 to 28; 7.0 to 7.7 | 11 to 14; 3.5 to 4.3 |
| Alone, level 9 | 23 to 25; 1.8 to 1.9 | 117 to 126; 6.4 to 7.0 | 59 to 65; 3.4 to 3.9 |
| Dictionary | 4.5 to 5.8; 1.3 to 1.6 | 27 to 28; 8.2 to 8.3 | 12 to 15; 4.2 to 5.0 |
| Stream | 3.3 to 4.2; 0.6 to 0.7 | 21 to 22; 4.6 to 5.7 | 12 to 15; 2.7 to 3.1 |
| Stream at level 1 | 1.8 to 2.2; 0.5 to 0.7 | 14 to 15; 4.4 to 4.6 | 6.4 to 9.2; 1.8 to 3.0 |
| SHA-256, in every design | 0.7 | 3.5 | 2.2 |

## What each tier would pay

Derived from the Maven column, in ms per checkout, without hashing.

| | **Alone** | Dictionary | Stream |
|---|---|---|---|
| Store, once per new object | 6 | 5 | 6, to store it |
| Region cache, **for every cold checkout** | 0: it copies bytes | 0 | 2 to 4 to compress, and 1.9 more unless it holds objects uncompressed, in 2.4 times the memory |
| Host cache, on a miss | 1.9 to verify | 1.5 | 0.7, then 6 to cache the objects compressed, or 2.4 times the memory |
| The job | 1.9 | 1.5 | 0 to 1.9 |
| Unit of caching, verification and resumption | The object | The object, given its dictionary | The answer: no byte is reusable for another selection or tip |

## Decision

Each object stays compressed alone.

- **The stream loses.** It halves Maven's bytes, but the goal for a region cache is 1 ms of CPU per checkout in all, and compression alone
  takes 2 to 22 times that on these checkouts. Caching compressed answers would help only until the next land under their paths.
- **The dictionary is a real gain that is not needed yet:** 35% of Maven's bytes and 21% of the JDK's, for about the same CPU time. It
  would stretch every cache's capacity by as much. But bytes inside a region did not limit latency:
  [60% more of them](subtree-request.md) did not measurably change it on loopback. And a dictionary is permanent state. Every node and SDK
  client needs it before its first object, and 112 KiB is far more than a small file; a backup must hold every
  version; and a new repository has nothing to train on. Ids hash the uncompressed bytes and each object has a codec byte, so a later
  release can add it without changing an id. Do that when the host hit rate or the store's disk is the limit.
- Level 9 saves 2 to 8% for four to five times the CPU time on the land path.

Two guesses were wrong. A dictionary was expected to age, but one trained on Maven's tip also gave 244 KB. And the generated
repository cannot answer this question: it shows 9% for both alternatives, since its files share little text.
