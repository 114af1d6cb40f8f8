# One deadline, and requests that wait without a slot

## Problem

The independent check left two findings open. Each wait for the tier above had its own timeout, so a 503 could take 14.4 s.
And a request held its slot and its memory while it waited, so an outage starved reads at known ids. A special case in
`MainReader` (wait only 0.5 s after 7 s without a tip) hid the second for reads of main. It also turned a slow recovery into
errors: see [upstream-failover.md](upstream-failover.md).

## Options

All but the chosen ones were compared on paper.

| Question | Option | Outcome |
|---|---|---|
| Carrying the deadline | A parameter of every `Repository` method | Touches every caller, most of which have no deadline |
| | A scoped value, and a header between tiers | Chosen. The per-tier timeouts of 6, 7 and 8 s are gone |
| A miss | Abort waiting requests when others need their memory | Frees 56 slots per timeout, which a flood exceeds, and fails requests in an ordinary election |
| | Release the memory, and take it back when the answer arrives | No bound on upstream fetches, and unread answers can fill the HTTP/2 window that the holders need |
| | Move to a class with its own slots and memory, for good | Chosen. The move precedes any claim of a shared load, or its joiners could hold every slot |
| A read of main | Release the slot at once | The queue would empty at each round trip, and overload would never be detected |
| | Release it after 250 ms, or at once while another request is that late | Chosen. A healthy node does no extra work |

Lands keep their slots, since only lands use them. A load whose owner reaches its deadline is cancelled, not failed, so that a
request that joined it a moment ago claims it again.

The deadline was 9 s at first. With 600 new connections to a cold host, and a load average of 110 on 32 cores, a 503 then
reached its client after 10.8 s. It is now 8 s.

## Result

The only store is paused. For 20 s one host gets, per second, 200 archives at main, 100 at unknown ids, 50 lands and 5 cached
archives. The machine was shared; one run each.

| | Before (load average 145) | After (78) |
|---|---|---|
| Cached archives | 88 of 100 refused with 429; median 8.5 s | All 100 served; median 4 ms, maximum 50 ms |
| Misses | 1,720 of 2,000 got 429; 632 took over 10 s, at worst 17.6 s | All 503, within 7.7 s |
| Archives at main | 795 of 4,000 got 429 | All 503, within 7.7 s |
| Lands | All 503, within 9.7 s | All 503, within 7.2 s |

A first pair of runs, at a load average of 420 with the machine out of memory, missed in both versions: 87 and 42 of the 100 cached
reads were refused, and the slowest errors took 21.5 s and 12.6 s. The deadline starts when the node parses the request, so it
cannot cover the time before that.

## Large answers

Test: a host on one core, 100 connections that each fetch a 37 MB archive, and a 2 MB archive from the same subject. Each figure
is one run, at a load average of 170 to 340.

| Version | The small archive |
|---|---|
| Before | 4.0 s, from 2 samples |
| Large answers in their own class, with `Thread.yield` every 128 KiB | 6.2 s, from 2 samples |
| The same, pausing while any other virtual thread is queued | Median 34 ms, maximum 157 ms, from 34 samples |

The wrong guess was that slots were the bottleneck. `Thread.yield` puts the thread on its carrier's own queue, which the carrier
empties before it looks at any other. Two yielding threads therefore keep every new request from starting.

## The dispatcher starved I/O

`ForkJoinPool.runWorker` also stays with one submission queue until it is empty, and under a flood the dispatcher kept its own
filled. Answers from upstream then waited until every slot was blocked on main. Releasing those slots made it worse: under 600
connections, another subject's read of main took a median of 1.2 s and up to 6.3 s. The dispatcher now pauses while threads that it
did not start are queued.

Test: a host with a 256 MiB heap on one core, of which it got 0.87 to 0.98 at a load average near 120. `wrk` asks for a 2.25 MB archive at
main, with 16 and 550 connections in turn. Each flood was measured for 8 s after its first 10 s.

| Flood | Offered per second | Served | Capacity before and after | Share of their mean | Another subject's archive, median / maximum |
|---|---|---|---|---|---|
| 1 | 976 | 79 | 73, 101 | 91% | 231 / 333 ms |
| 2 | 991 | 89 | 101, 94 | 91% | 206 / 344 ms |
| 3 | 989 | 73 | 94, 79 | 84% | 238 / 331 ms |

Every refusal was a 429. Resident memory went from 235 to 254 MB over the three. One second after each flood, the median was that of
16 connections before it. On a more contended core, 4,060 requests a second, 38 times the capacity per processor second, left 52% of it.

A refusal costs about 0.12 ms, against 10 ms for this archive. In a profile nearly all of it is Jetty's parsing and the system
calls, so it was left alone. Goodput at N times capacity is therefore about 1 − N × refusal cost / request cost. That keeps 80%
at ten times for any request above about 6 ms, and cannot for a read of one small file, which costs little more than its refusal.

## Uploads of inline content

A node buffers each inline file of a JSON change, because its id must be known first, and then uploads it to the tier above. Only
the client's body restarted the deadline, so the upload used it up. A change whose upload took over 8 s got a 503, "no answer
within 0 ms", on every attempt: 64 MiB could never land over a link slower than 8 MB/s. `LargeContentTest` found it on two shared cores.

The upload's progress now restarts the deadline too. With the region cache paused 98% of the time, two lands of a 47 MB file failed
after 67 and 20 s before the change, and succeeded after 34 and 19 s with it (shared machine). Adding 1 s per MiB to the deadline
would also have worked, but only down to that rate.
