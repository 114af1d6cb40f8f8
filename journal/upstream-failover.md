# Reaching the tier above

## Problem

A dead or silent upstream must be bypassed within a fraction of a second, without mistaking a slow tier further up for a
dead node, and without multiplying load during an outage. The options were compared on paper.

| Question | Options | Choice |
|---|---|---|
| Protocol | A private multiplexed protocol; HTTP/1.1 pools; HTTP/2 | HTTP/2 over TLS, since a new connection costs several 80 ms round trips; HTTP/1.1 on loopback and Unix sockets. The SDK is then also the cache's upstream, written once |
| Detecting silence | Ping during every slow request; hedge | Hedge. Every read of main across regions is "slow", so pings would double the requests |
| Return of a suspect node | A timer; a background probe | A probe. With a timer, one job per host pays the hedge delay at each expiry, which at 5 jobs/s per host is above the p99 |
| Who retries | Every tier; one tier | Only the central tier retries an `unavailable` answer. Lower tiers retry only requests that got no answer, which cost the tier above nothing |

Small lands are hedged too, which the idempotency key makes safe. Once any attempt may have been received without a definite
answer, only a success, a conflict or an invalid request settles the land; every other refusal becomes `unknown`.

After a partition heals, TCP's retransmission backoff can keep an old connection silent. A probe that times out, with no
data from that node meanwhile, closes its connections.

## Wrong guess

Raising the client's request header limit to 1 MiB, for requests with many paths, looked free. Jetty allocates that buffer
for every HTTP/2 request, and the size was above its pool's limit, so each request allocated 1 MiB of direct memory. The first
simulation with 1,000 hosts showed it.

## Second round: the tail during a fault

On real machines the slowest checkout took 2.0 s after a region cache died, and 1.5 s after a follower did. Simulations gave
the causes below. The changes were not measured apart.

| Cause | Evidence | Change |
|---|---|---|
| The hedge delay was twice a mean, which one slow answer raises for seconds at 5 calls a second | Reasoned | 1.5 times the median of 15, at least 100 ms |
| A call that found the hedge budget empty never left a silent node | Read in the code | It asks again. Leaving a node known to be silent is free |
| The feed waited 2.5 s on a silent central cache, and every new tip missed meanwhile | Region misses rose for 3 s after a pause | It leaves once calls have found the node silent, over a warm connection |
| The feed stayed on a standby, which no call would find silent | Slow reads ended 1.4 s after a follower paused, when a probe noticed (inferred) | A quiet feed returns to the preferred node |
| The only central cache, killed for 3 s, caused errors for 13 s | It took 6 s to start, and then had up to 256 old reads of main from each region cache on a cold JVM. Readers waited only 0.5 s by then | Reads of main slow down while unanswered, and each reader has its whole deadline |
| After a partition, TCP's backoff kept a region cut off for another 1.5 to 2.7 s | Real machines | Central and region caches redial |

Checkout p99 in ms, over all regions, from a fault until 5 s after its end. `piton sim run`, 3 stores, 15 hosts at 5 jobs/s each, 10
merges/s, 80 ms between regions. The machine was shared, at a load average of 75 to 155, and a window has about 400 checkouts.
The first two columns ran at the same time. A pair at a load average of 420 measured only the machine.

| Fault | Before | All but the standby feed | Final |
|---|---|---|---|
| Region cache paused | 292 | 296 | 287 |
| Region cache cut off | 199 | 216 | 219 |
| Region cache killed | 139 | 147 | 116 |
| Central cache paused | 830, 278 | 464, 183 | 427, 111 |
| Central cache cut off | 259 | 237 | 220 |
| Central cache killed | 184 | 167 | 407 |
| Follower paused or cut off | 203 | 801 | 235, 131, 187 |

The median-based delay shows no gain here. The two values above 300 ms in the last column are the first fault of the run, when the miss
path is not compiled yet, and a window in which the machine was slow without any fault; neither cause was confirmed.

With the only central cache killed for 3 s, the same trace had 1,849 errors and recovered after 12.9 s before, and no error and 7.4 s
after. Part of that is the machine: the restart took 5.7 s in the first run and 2.2 s in the second, both without an AOT cache. With
1,000 cold hosts and no warm-up, at a load average of up to 150, a kill of 2 s still stopped reads for 11 s and failed 251 jobs.

That did not recur at lower loads. `sim generate --seed 3 --scale 0.05 --traces busy --duration 40`, 1,000 cold hosts, 3 stores, no
warm-up, 11,752 jobs, and a kill of 2 s at 5 s and at 25 s. Each row is one run:

| Central caches | AOT cache | Load average | Start until serving, s | Reads resumed after, s | Errors |
|---|---|---|---|---|---|
| 1 | No | 19 to 51 | 2.9, 2.8 | 5.5, 5.3 | 2 |
| 1 | Yes | 41 to 60 | 1.5, 1.2 | 4.7, 3.9 | 0 |
| 1 | Yes | 40 to 60 | 1.0, 1.0 | 3.7, 3.9 | 0 |
| 1 | Yes | 6 to 14 | 1.0, 1.0 | 3.8, 3.3 | 0 |
| 2 | Yes | 31 to 40 | | 0.13, 0.12 | 0 |

The outage is the 2 s, the JVM's start, and 0.3 to 1.2 s more. A start on an overloaded machine without an AOT cache would push
it past the 8 s deadline, which explains the 251 errors; that load was not reproduced. The product was not changed.

With a proxy that never delivers on a connection that saw the partition, the first read of main came 0.57 to 0.75 s after each of
four heals. On real machines it came 1.2 to 1.7 s after a cut of 6 s; the difference is unexplained. Hosts do not redial, since a
paused region cache would resume to thousands of handshakes.

### What failed

- Free failover from any suspect node: when both nodes were merely slow, one lucky hedge made 157 of 200 calls repeat. The node
  must now also be silent, or have failed a probe.
- Earlier hedges exposed an old fault: a land that was forbidden while its hedge was in flight came back as `unknown`. The
  hedge's answer is now awaited, for up to 3 s.

## A fleet's cold start

1,000 hosts in one process started together against 6 region caches, at a load average near 110. Each cache served 1,581 to
1,771 requests, and 1 to 5% more were abandoned hedges. A cache should see about 760 connections, with the warm-up hosts, and
saw about 2,000. Handshakes queued for longer than the 3 s probe timeout, and each timeout closed the connection and started
another. A connection that has never answered now gets 20 s, and the same start made 740 to 757 connections to each cache.

## The SDK's rules in 0.7.0

| Event | Behavior |
|---|---|
| A connection is refused or fails | The next node is tried at once. The failed node ranks last until a background probe succeeds, and behind the healthy ones for up to 1 s more, or 32 s if it keeps failing |
| A node is unresponsive | The call is also sent to the next node after 1.5 times the median latency, between 100 ms and 2 s. The first response wins. Uploads, long polls, grep, patches, rebases, reverts and requests over 256 KiB are not hedged, and neither are `getJson` and `postJson`. Their node is probed after 1 s without a response |
| Probes have found a node unresponsive, not ready or cut off from its upstream | Calls and streams that wait on it move to the next node, except an upload of more than 1 MiB |
| A hedged call's response stalls for 1 s after its headers | The next node is tried |
| `OVERLOADED` or `UNAVAILABLE` | One other node is tried |
| A node is shutting down | The next node is tried at once, outside the budget |
| An upload of more than 1 MiB fails | The content of a change is sent again for up to 12 s. `putBlob` sends its stream once; `BlobUploads.putBlob` can reopen it |
| Any other error | Thrown at once |
| A fetch breaks, or sends nothing for 1 s while there is another node | It resumes after the last complete object. Two attempts in a row without progress are `UNAVAILABLE` |
| A node ends a fetch with an error | Thrown after the objects before it |
| A watch breaks | It resumes after the last event. Start it at a `Revision.Id`, since a restore reuses sequences. Without TLS each watch holds one of a client's 2,048 connections to a node; further calls wait for one |
| No response within the timeout, 12 s by default | `UNAVAILABLE` |
