# Compressed archives

## Problem

`/v1/archive` ignored `Accept-Encoding`, so a job without a host cache moved three to five times the bytes that it needed.

## Measured

Jetty 12.1.15's sources, from a warm host over loopback with `curl -o /dev/null`, the three encodings in turn, 40 times for the small
archive and 7 for the large. The 32-core machine had a load average above 80, so the ratios say more than the times.

| Archive | Encoding | Bytes | Median ms | Range |
|---|---|---|---|---|
| 379 files | identity | 4,183,552 | 32 | 26 to 84 |
| | zstd, level 1 | 802,632 | 48 | 40 to 67 |
| | gzip, level 1 | 926,188 | 77 | 57 to 102 |
| 10,103 files | identity | 97,663,488 | 341 | 312 to 382 |
| | zstd | 30,781,766 | 620 | 549 to 680 |
| | gzip | 33,324,973 | 1,751 | 1,528 to 1,771 |

By the large archive's figures, zstd wins on a link below about 1.3 Gbit/s and gzip below 0.45 Gbit/s. So the recipes stay uncompressed for a
host's socket, zstd is preferred at equal weights, and both use their fastest level. A library that asks for gzip by
default, as Python's `requests` and Go's `net/http` do, gets a slower archive from a local host unless it sends `identity`.

## Decisions

- Jetty's compression handler was not used: the compressor's memory must be reserved before it is allocated, and progress must be
  counted in input. Counted in output, an archive of zeros would pass its deadline, and never yield its processor.
- A failed answer closes the compressor into a null stream. With its trailer, the decompressor would accept the prefix.
- Compressors have a budget of their own. The response budgets are released while a request changes its class, and long downloads in the
  result budget would block pages. `ZSTD_estimateCStreamSize(1)` is 1,369,505 bytes, and the stream adds a 128 KiB buffer.
- When that budget is in use a request waits. Falling back to identity would break a client that pipes into `zstd -d`.
