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
