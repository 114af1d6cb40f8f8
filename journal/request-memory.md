# Charging what a request holds

## Problem

Admission control bounded requests by count, and reserved a flat 1 MiB for a page. Everything whose size follows the input or the
repository was outside it. On a default host (256 MiB), each of these ended the process with `OutOfMemoryError`: 2,000 connections with
120 KB of unfinished headers and no token; 8 `list` or 30 `show` pages of 4,000-byte paths; 30 blames of 200,000 ranges; 50 stalled
watchers of 1 MiB messages; and, found by going through the node-to-node calls, 3 history queries of 4 million paths.

## Results

| Option | Outcome |
|---|---|
| Reserve the worst case before the work | A page can need 40 MB and a blame 64 MB, so small reads would run one at a time |
| Look the size up first | One more fetch for every small blame |
| Wait for more memory in the middle of the work | Every holder can be a waiter |
| **Charge while working; on a shortage drop everything, wait for the size that is now known, and repeat** | Chosen. Reads are repeatable, a waiter holds nothing, and below 64 KiB the charge is one comparison |

The data also got smaller, so that the budget serves many requests. Pages and the scanner's read-ahead end at 3 MiB. A blame takes 8
bytes for each range instead of two objects, and its JSON is written from a view. Watchers queue references into one 8 MiB list for the
node, where each could keep 2 MiB of entries and three copies of the current one.

## Connections

Headers are allocated before there is a request to refuse, so that budget evicts. A lower header limit would break URLs with many
paths, and would not bound the sum. Three attempts failed first:

| Attempt | Failure |
|---|---|
| Evict the largest holder | 2,000 connections of 24,000 five-byte fields still filled the heap. A histogram showed 65 connections' fields where 14 were charged: a selector keeps a closed connection until it has read all that were ready with it |
| Count evicted bytes until Jetty reports the close | The same, since the report comes before that |
| Charge HTTP/2 streams only | 80 connections that open 16,000 streams and read nothing made a region time out for 94 s. Each write visits every stalled answer, and Jetty started a platform thread for each failed request, because the pool has no reserved threads |

So for a second after the budget was full, large headers are refused as they arrive; unread refusals are limited for each connection;
and failure tasks go to the pool's queue. The eviction order is bytes times idle time, times 64 without a token. By size alone, a flood of small
connections would evict a working client; by "no token first", a flood with a token would evict every new connection.

Nodes' connections are exempt, since closing one fails many users' requests. HTTP/2 rate control was off because hedged reads exceed
Jetty's 128 resets a second; it is now on for everyone but nodes, with higher limits.

## Measured

A cluster with default heaps on one loaded 32-core machine. Beside each input, a client with the same token read a file, an archive,
a listing and a blame in a loop, each on a new connection.

No node stopped, and that client had no error. Its slowest answers came while it waited behind the flood's new connections.

| Input | Count: answers | Its slowest answer | Ten times the count: answers | Its slowest answer |
|---|---|---|---|---|
| 120 KB of unfinished headers | 2,000: 1,927 × 429 | 1.2 s | 19,914 × 429 | 2.6 s |
| The same in 24,000 fields | 2,000: 1,990 × 429 | 1.8 s | 19,992 × 429 | 3.2 s |
| The first, to a store | 6,500: 6,161 × 429 | 2.0 s | 64,678 × 429 | 1.0 s |
| Connections that send one byte | 1,900: all kept | 0.1 s | 2,590 × 429 | 3.5 s |
| HTTP/2 connections of 16,000 unread streams | | | 80 connections | 0.7 s |
| Stalled watchers of 1 MiB messages | 48 | 0.5 s | 500 | 0.3 s |
| `list` pages of 4,000-byte paths | 8: all 200 | 0.06 s | all 200 | 0.07 s |
| `show` pages of them | 30: all 200 | 0.08 s | all 200 | 0.15 s |
| Blames of 200,000 ranges | 30: all 200 | 0.16 s | 28 × 200, 271 × 429, 1 × 503 | 0.6 s |
| History queries of 4 million paths | 3: all 413 | 0.24 s | all 413 | 0.3 s |

## The sum

The budgets' sizes add up to 17/16 of the heap. A host survived eight of the tenfold floods at once, but uploads and archives were
not among them. A cache's objects, blames and history take another 5/12 by default, and a store's caches 3/8 of a 1 GiB heap.

| Option | Outcome |
|---|---|
| Halve every budget | A 256 MiB host would stream 16 checkouts at once instead of 32, and reuse workspaces of half the size |
| One budget for everything | A flood of uploads or connections would stop every checkout |
| **The same sizes, under a common bound of half the heap** | Chosen. Checkouts still fill `response` and `miss` beside 5,000 connections. Below a budget's guaranteed eighth, a reservation takes no further lock |

## Not charged

- A diff, grep, rebase or revert is bounded by its slot, one for each 100 MiB of heap, and by the limit for one request.
- A parsed body is charged at most the whole `request` budget, though one of 64 MiB may need more on a 256 MiB host.
- The estimates count a character as one byte in paths, and up to two in messages.

## The budgets of 0.7.0

Sizes are fractions of the heap.

| Budget | Size | Holds |
|---|---|---|
| `request` | 1/4 | Request bodies, and the paths and files parsed from them. A body that outgrows its first reservation, as a chunked one above 256 KiB does, gets the 429 without a wait |
| `upload` | 1/4 | Up to 4 MiB for each upload of a blob |
| `comparison` | 1/8 | Contents above 256 KiB that a patch, a merge or a search for renames compares. Also the paths and trees of a rebase or a revert, above 4 MiB: about 1.5 KB for each file with a path of 90 characters, including those of `onto` that it searches for renames or finds in a moved directory. A comparison above the budget runs alone, and one above 3/4 of the heap is a 413. A merge that holds memory for its paths and finds none for its contents gets the 429 without a wait |
| `response`, `miss`, `large` | 1/8 each | The objects of streamed responses |
| `chunk`, `miss_chunk`; `large_chunk`; `plain_chunk` | 3/32 each; 3/16; 1/4 | Since 0.8.0: 3 MiB, or in the last 2 MiB, more for each response while it streams objects of 512 KiB or more |
| `waiting` | 1/4 | Since 0.8.0: the buffers of responses that wait without their reservation |
| `result` | 1/8 | Pages, blames and the responses of the binary protocol, above 64 KiB |
| `plan` | 1/8 | The same for a large response, such as the list of a Git pack's objects |
| `event` | 1/16 | The events that watches are sending, above 4 KiB. A watch that cannot get it is aborted, and resumes from its last `id` |
| `compressor` | 1/4, mostly outside the heap | 1.5 MiB for each zstd archive, and 320 KiB for each gzip archive |
| `connection` | 1/4 | 4 KiB for each connection (48 KiB with TLS), large headers, HTTP/2 streams and their unread data, and writes that wait for the client |

Together, the budgets in the heap hold at most half of it. Each can always use an eighth of its size, and they share the rest.

When the `connection` budget is full, the node closes the connections that have held the most for the longest, those without a token
first, with a 429 if no response has begun. For the next second it also rejects headers above 3 KiB. It closes an HTTP/2
connection that leaves 1,024 rejections unread, or sends 10,000 resets or pings in a second; without a token, 256 and 1,000.
Connections between nodes are exempt.
