# Clones of a long history wait in turn

Of 8 concurrent clones of Django, 4 were refused with "the plan memory is in use". A large request waits past its deadline only if it
has a heartbeat, and a fetch had one only once its pack had begun. Commits are selected before that, since the shallow boundary precedes the pack.

| Option | Verdict |
|---|---|
| Begin the pack before the selection | Not built: `--unshallow`, `--depth` and a shallow import need the boundary first |
| Wait without a packet | Proxies and `git-remote-piton` time out, and HTTP/1.1 notices a lost client only at a write. Kept for clients without `sideband-all`, such as all of v0 |
| Advertise `sideband-all`, which allows a keep-alive anywhere in a response of v2 | Chosen. Git requests it by default |

Longer waits needed three more changes. They come from reading the code, and were not measured separately:

- A selection that outgrows 2 MiB drops its graph before it waits for a large slot, and starts again. Otherwise each queued clone holds that much of the small requests' budget.
- A selection of objects that waits for memory drops the commits too. Their charge ends during the wait, so each waiter held a whole graph outside the budget.
- Planning counts as progress of large responses. Otherwise the waiters fail while a client without keep-alives is planned for over 8 s.

## Measured

A synthetic history of 12,000 commits; one store, one region cache and one host with heaps of 256 MiB; 20 shared cores at a load of about 40.
Each is one run, the two builds side by side, with a loop of `clone --depth 1` on the same node. Django was not repeated.

| 12 clones at once | Before | After |
|---|---|---|
| From the host | 2 succeed, 18 s | 12 succeed, 46 s |
| Shallow clones beside them, median and maximum | 98 and 1,997 ms | 89 and 2,221 ms |
| From the store | 8 succeed, 20 s | 12 succeed, 36 s |
| Shallow clones beside them | 109 and 366 ms | 117 and 1,484 ms |

6 clones in v0 succeeded too. With 24 at once, none was refused, but the script's timeout of 70 s ended 6 on the host and 1 on the store.
After 16 clones in v2 were killed, the store had no large request 4 s later. In v0, 11 were still waiting: each ends only at its first write.

That trial also showed a new clone passing those 11. A charge below 1/32 of the budget passes waiters and may then grow, and the restarted selection began
with such a charge. It now begins with 2 MiB. Heaps over 640 MiB still let a new clone take free memory ahead of waiters.
A last run with it, without the other build beside it, took 32 and 27 s for all 12, and the shallow clones at most 734 and 213 ms.
