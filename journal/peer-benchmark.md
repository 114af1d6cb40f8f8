# Measuring Git and the floors in the same run

## Problem

The single-machine targets are ratios: to a Git mirror, to `tar x` and to a `git fast-import` queue. The earlier
measurements of those peers used Git 2.56 and another repository, so dividing a new Piton figure by them says little.
The runs below confirm it: the queue gave 968 and 2,331 lands/s against the earlier 1,039, and the mirror 121 and 33 ms
against 86. `piton sim bench` therefore measures both sides in one run. docs/benchmark.md has the method.

## Choices

These were decided by reasoning; the rejected options were not timed.

| Choice | Rejected | Why |
|---|---|---|
| The executable under test runs `cluster up` and `import` | `LocalCluster.create` in the benchmark's process | An older build may not read a newer build's configuration |
| One SDK drives cold hosts and writers for every executable | Each build's own | A gain is then the servers'. The cost: it hides a gain in the SDK, and the protocol must match |
| A new host cache for each cold job, on a kept connection | A new connection too | A real host connects once and runs many jobs |
| CPU time of the whole region process, from the kernel | Time per request | Garbage collection and TLS are real costs. It also counts the JIT compiler; see below |
| Checkout methods shuffled per sample, outputs deleted at the end | One method after another, deleting each output | Drift, writeback and deletion would fall on one method |
| Sums of receipt hashes | A map from sequence to changeset | Five minutes at 10,000 lands/s is 3 million entries in the load generator's heap. A sum cannot name the missing land; `--keep` leaves the data for that |
| 8 push writers with no work tree, committing by `fast-import` | 256 writers with `git rebase` | The earlier measurement fell from 3.6 lands/s at 8 writers to 0.9 at 64, so more writers would flatter Piton |
| `fastimport.unpackLimit=0`, `core.fsync` with references | Git's defaults | By default a small batch becomes loose objects, and the reference is not fsynced |
| Git copies by hard link | `clone --shared`, the first version | A fetch also lists the references of each alternate, which a real mirror does not pay for |
| The cluster is killed before Git's lands | Leaving it running | Blame derivation and compaction continue after the load |

`strace` of a checkpoint with Git 2.39.5 shows three fsyncs (pack, index, `main.lock`) before the `progress` line on
which the queue acknowledges. `PeersTest` shows that an extra file, a land missing from main and wrong content each
fail a run.

## First runs

These only show that the tool works. The machine was shared, with a load average of 130 to 180 on 32 cores; the
builds had no AOT cache, and the warm-ups were far too short. Each is a single run.

| | Scale 0.05, 1 s, 3 samples, 16 writers, ext4 | Scale 0.02, 3 s, 5 samples, 256 writers, checkouts on tmpfs |
|---|---|---|
| Checkout p50 ms: Piton, mirror, sparse clone, `tar x` | 82, 121, 364, 36 | 59, 33, 125, 16 |
| Cold checkouts per server CPU second: Piton, sparse clone | 44, 19 | 90, 27 |
| One writer's land, fsync, round trip, p50 ms | 8.9, 0.25, 0.09 | 12.1, 0.34, 0.02 |
| Lands/s: Piton, queue, push and retry | 1,329, 968, 12 | 2,593, 2,331, 6 |

- The queue is a harder peer than the earlier figure suggested. Its batches grow with the writers, so it must get as many
  writers as Piton does.
- The region cache used over 3 cores for 170 and 298 checkouts/s, and its rate per CPU second doubled with the longer
  warm-up. The likely cause is JIT compilation; it was not profiled. Raise `--duration` until the figure stops rising.

## Not measured

The mirror's fetch finds nothing new, and Piton's host has every file, so the checkout comparison leaves out a moving
main; `piton sim run` covers that for Piton only. The import has no peer, and its check is only the commit count, beside
the tip's files that the checkouts compare.

## The rows of the output in 0.7.0

| Comparison | Method | What is measured |
|---|---|---|
| `import` | `piton` | The whole `piton import` process, on nodes that have just started. MB are uncompressed file content |
| `checkout_process` | `piton` | The whole `piton checkout` process, which creates its directory, through a host that has the files, after 4 untimed runs per sample |
| | `piton_in_place` | The same into the working directory, which cannot be renamed into place and so takes a journaled update |
| | `git_mirror` | `git fetch` into a local mirror, which finds nothing new, then `git archive \| tar x` for all directories in parallel |
| | `git_sparse_clone` | A shallow, blobless clone with a sparse index |
| | `tar` | `tar x` of a ready, uncompressed archive: the lower bound for writing the files |
| `container_by_id`, `container_at_main` | `piton`, `tar`, `curl_tar`, `empty_container` | Section `container`: every method is a whole process in a new container, whose own cost is included. The host has the files. `curl_tar` unpacks `/v1/archive` from the host's socket |
| `container_cat`, `container_ls`, `container_blame` | `piton`, `curl` | One file or directory at main, through the same socket |
| `container_reuse`, `container_reuse_20` | `piton`, `git` | `piton checkout --clean` into a workspace of 5,000 files, against `git reset --hard` and `git clean`. One file differs, or 20 that are spread over the tree |
| `cold_checkouts` | `piton` | Checkouts per CPU second of the region cache's process. Hosts run in the benchmark's process, keep their TLS connections, start each of 500 jobs with an empty cache, and write no files |
| | `piton_first_seconds` | The same in the first 3 s, while the node compiles its code. `piton` follows after a further `--duration` of warm-up |
| | `git_sparse_clone` | Clones per CPU second of `git upload-pack` and its children |
| `log`, `diff`, `grep_literal`, `grep_regex` | `piton`, `piton_sdk`, `git` | Section `queries`, warm: the 100 newest changesets of a directory of about 500 files, the paths that differ across 1,000 changesets, and two searches in that directory. `piton` and `git` are whole processes. Piton reads main linearizably each time; Git reads a local clone |
| `status` | `piton`, `git` | Whole processes, in 5,000 files of which 10 are modified. Git's repository holds only these files |
| `watch_delay` | `piton`, `round_trip` | Section `watch`: from a land's acknowledgement to its events, with an 80 ms round trip between the central and the region cache. The host has 5,000 watchers on their own connections, and each land wakes 50 |
| `watch_store_load` | `piton`, `no_watchers` | Requests to all stores per land, with those watchers, their connection included, and without them |
| `land_latency` | `piton` | One writer's lands (section `floors`) |
| | `fsync`, `round_trip` | Appending 1 KB with `fdatasync`; echoing 1 KB over loopback TCP |
| `lands` | `piton` | Writers with their own HTTP connections to the leading store, through the SDK. Each land rewrites one of the writer's 16 files, 1 KB at depth 10 |
| | `git_queue` | The same changes through one persistent `git fast-import`, with one fsynced checkpoint for all that are queued |
| | `git_push_retry` | At most 8 writers that fetch, commit and push until they win the race |
| `drafts` | `piton` | The same edits as drafts on one base |
| `large_changes` | `piton` | The p99 of 500 small lands a second (section `large`). They arrive on a fixed schedule, and latency counts from it |
| | `5000_files`, `150000_files`, `100_mb_binary` | The same while such changes land back to back. `own_` details are the large changes' latencies |
| `hot_file` | `piton`, `hot_file` | The same without and with 16 writers that race on one file and base, 20 ms after each race ends (section `hot`). `own_` details are the conflicts' latencies |
| `old_base` | `piton`, `old_base` | One writer's lands, alternately on the tip and on a base more than 100,000 changesets old (section `aged`) |

The five checkout methods alternate in a shuffled order on the same 10 jobs, each into a new directory.

| Detail of `lands` | Meaning |
|---|---|
| `min_rate_1s`, `min_rate_10s`, `min_rate_60s`, `max_rate_60s` | The slowest second, 10 seconds and minute, and the fastest minute |
| `max_gap_ms`, `max_gap_end_s` | The longest time without an acknowledgement, and when in the measurement it ended |
| `read_main_p50_ms`, `read_main_p99_ms`, `failed_reads` | Reads of main on every store, 50 ms apart |
| `max_store_lag`, `max_feed_lag` | How many changesets any store, and the region cache, were behind a tip that had been read |
| `batches`, `swaps`, `blame_lag`, `git_lag` | The first store's batches and compare-and-swaps since its start, and its backlogs of blame and Git ids at the end |
| `disk_bytes_per_land` | The growth of one store's database files |

| Comparison | Method | What is measured |
|---|---|---|
| `tip_load` | `piton`, `central_from_store` | Compressed MB/s into an empty region cache, 80 ms from the central cache; into that cache, with no delay |
| `region_restart` | `piton` | From listening to ready, with a complete disk |
| `region_start` | `piton_first_seconds` | The next row from the device, in a new JVM. 30,000 more fetches then compile its code |
| `region_fetches` | `piton`, `piton_page_cache` | Fetches per CPU second, of 1,000 jobs whose 8 clients hash every file: with the page cache dropped after every 100, and filled |
| | `piton_busy`, `piton_busy_page_cache` | The same at several times the rate, since the clients only compare a checksum with that of a verified response |
| | `tls` | The JDK's TLS socket, which sends as many bytes |
| `region_small_beside_large` | `piton`, `piton_alone` | Those fetches, with and without 8 streams of 30,000 files to the same clients |
| `warm_large_checkout` | `piton`, `piton_page_cache`, `tar` | `piton checkout` of a tenth of the files from the host's disk cache, with and without dropping the page cache |
| `cold_large_checkout` | `piton`, `piton_no_delay` | The same on a new host, 80 ms from the region cache and beside it |
| `wide_land` | `piton` | CPU seconds of each shared cache after a land of 1,000 scattered files |
| `aged_region_fetches` | | `region_fetches` after a day of lands: one for each 75 files, of 5 nearby files at a uniformly random position |

| Comparison | What is measured, beside `tar x` and `piton checkout` of everything |
|---|---|
| `mount_usable` | Only `piton mount` by id, beside `piton cat` |
| `mount_later_tenth`, `_all` | Earlier jobs have read the files, at earlier changesets |
| `mount_compile`, `_rg`, `_outputs` | A later job builds 9 C files with 40 include directories, searches everything, or writes and removes 5,000 files, beside the same step in an existing directory |
| `mount_first_tenth`, `_all`, `_300` | The host has the objects, but the kernel has cached nothing. The last names and reads 300 files |
| `mount_one_core_tenth`, `_all` | The same, with the host and the job on one core |
| `mount_cold_usable`, `_tenth`, `_all` | The host has just started with an empty cache, 2 ms from its region cache. The first mounts main and reads one file; the last names `.` |

| Comparison | What is measured |
|---|---|
| `index_build`, `index_size` | From a ready region cache to its complete index; the index against the compressed tip |
| `search_literal`, `search_pattern` | 20 rare words, as they are and within a pattern that ignores case, against `git grep -F` |
| `search_scan` | A pattern without a literal, against `git grep -E` |
| `find_by_name` | `ls --glob '**/NAME'` against `git ls-tree -r` and `grep` |
| `fetches_beside_scans` | A closed loop of fetches from the region cache, with and without 4 such scans |

| Comparison | What is measured | Peer |
|---|---|---|
| `small_beside_large` | Checkouts of 300 files while 32 of a tenth of the files run on the same host, and how many of those fail | The same alone |
| `whole_checkout` | Every file, from the host's disk cache | `git checkout` |
| `reuse` | `checkout --clean` to a changeset in which 100 scattered files differ: the first time, later, and with `--in-place` | `git reset --hard` and `git clean` |
| `workspace_status`, `workspace_land`, `workspace_commit` | With one edited file | `git status`; `git add -A` and `git commit`, and `git commit -a`, which looks for no new file |

| Comparison | Piton | Peer |
|---|---|---|
| `git_hint`, `git_blobless` | A shallow, blobless clone with a sparse index, from a hint and from the plain URL | The same commands |
| `git_view` | A clone of a view | That sparse clone |
| `git_depth_1` | A bare clone of depth 1 | The same |

| Response | Must equal |
|---|---|
| Each checkout, of any method | The paths, modes and blob ids in Git's tree. The sparse clone may also write files of parent directories |
| `log`, `diff`, `grep` | Git's changesets, paths, and paths with line numbers, through the SDK. A process, `status` included, must print as many lines |
| Each watch event | The acknowledged changeset, once at each watcher of its directory |
| The import | Git's number of first-parent commits |
| Main after the lands | Exactly the acknowledged lands, warm-up included: for Piton each sequence with its changeset id, for Git each message |
| Each of Piton's changesets | Its land's message, paths and blob ids. Its root is recomputed from its parent's, and every new tree is read back |
| The open drafts | Exactly the acknowledged ones, with their bases, messages, paths and blob ids. One in each page has its file in its root |
| A race on one file | One winner, and conflicts at that path |
| 150,000 files, of which the last conflicts | A conflict at that path, and nothing on main |
| The files after the lands | The last acknowledged content of each |
