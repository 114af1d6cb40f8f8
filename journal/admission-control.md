# Admission control

## Problem

A node must take a stampede of 5,000 jobs with one token without refusing any, yet keep its goodput and its memory flat at ten
times its capacity, shed expensive work first, and keep one subject's flood from starving another.

The usual tool, a semaphore around each handler, does not see processor overload on virtual threads. They are not preempted, and
a warm request never blocks, so only as many requests as there are cores ever hold a permit. The backlog is in the scheduler's
queue, ahead of the semaphore, where it has no class, subject or deadline. (This was reasoned, not measured.)

## Options

| Option | Outcome |
|---|---|
| A semaphore per class in a blocking handler | Blind, as above. Not built |
| Shed when a probe thread's scheduling delay passes a threshold | Needs a threshold per machine, and the queue stays first-in, first-out. Not built |
| Admit on Jetty's I/O thread, and bound the threads that are started but have not yet run (the start window) | Chosen. It needs no tuning: starts follow the rate at which the processors take them |

Behind the window are queues by class (weighted round-robin) and by subject (round-robin). A queue that is not empty for 8 s is
overload rather than a burst, and its timeout drops to between 0.25 and 2 s, by class. Memory is reserved separately, after the
read of main, so that the 80 ms wait for the stores holds none. One subject gets at most 7/8 of any limit.

## The first version failed

Test: a host with a 256 MiB heap pinned to 2 cores, flooded by `wrk` with 5,000 connections asking for a 1.9 MB archive at main,
while two other clients read main and an archive. The machine was shared, with a load average of 50 to 90 on 32 cores, so the
host did not get both cores; each figure is one run.

| Version | Other clients, over 4 s |
|---|---|
| Start window only, 1,024 bulk requests running | **No answer at all** |
| Reservations also pass a window; 256 bulk requests running | Main p50 287 ms, p99 650 ms; another subject's archive p50 520 ms |

The explanation that led to the fix: a request at main is cheap until main is known, so the window let about 900 in during one
round trip. One batched answer then made all of them runnable at once, with seconds of work between them, and a carrier runs the
threads that it woke before those that I/O threads submit. The wrong guess was that the window bounds the scheduler's backlog; it
bounds only the backlog of first steps. Now the memory reservation, which sits just before the expensive step, goes through the
dispatcher too whenever the class is busy. The two changes were made together, and not measured apart.

## Results

Same host and machine.

| Load | Archives/s | Notes |
|---|---|---|
| 16 connections, before and after the next row | 126; 127 | p99 296 ms; 299 ms, measured from 1 s after the flood |
| 1,400 connections, 2,220 requests/s offered (17 times capacity) | 140 | Every refusal a 429; p50 of all answers 556 ms |
| 5,000 connections, about 40 times capacity | 85, against 150 before and 199 after | Resident memory 413 MB. Refusals and the two other clients took the rest |

Unpinned and just started, the same host answered 5,000 simultaneous file reads, 5,000 simultaneous archives and 200 simultaneous lands with
no refusal, and delivered a land to 5,000 watchers in 0.5 s.

## Stalled clients

A timeout alone is either too short for `piton cat | less` or too long to protect 56 streaming slots. So there are two: 30 s
always, and 2 s while another request waits for what the stalled one holds. Waiting accumulates until 64 KiB have moved, so a
trickle counts as a stall.

## Defaults that had to change

- Jetty closes an HTTP/1.1 connection whose request body is unread. A client that was still sending a 32 MB change saw a broken pipe
  instead of the 400, which for a land means an unknown outcome. A refused body is now discarded for up to 10 s, without a thread.
- Diffs, greps and merges run on platform threads, because on a 1-core host one of them would hold the only carrier.
