# consensus-2. A leader that nobody can connect to keeps leading

**Found by.** An independent tester of consensus (a model).

**How it showed.** After a firewall refused connections into the leader's region, or the other stores got a new address for it, every read of main and every land on
a healthy majority got a 503. Every store was ready.

**Cause.** Heartbeats use connections that the leader opens. Reads and forwarded writes need connections to it, and nothing acted on their failure.

**Fix.** A voter's report names the voters that it has failed to call for 500 ms. A leader that a quorum has named for 400 ms hands over to one of them, and no rule
chooses a successor that a quorum names. A follower whose calls to the leader have failed for 3 s is not ready, so caches avoid it; that does not make it unfit to lead.

Each store also probes its peers' HTTPS port every second. After a failed probe it opens a TCP connection, and names the peer only if that fails too.

| Rejected, by reasoning | Why |
|---|---|
| Counting failed probes of HTTPS | An overloaded leader fails them too, and so would its successor |
| Counting only failed forwards | Caches prefer one follower, so no quorum would ever notice |
| Followers that stop acknowledging heartbeats | Each would decide alone, and a minority's fault would cost the spare voters |

**Result.** With the firewall, another region served a read and a land after 1.7 s. With the new address, the handover ended within the script's 2 s for the reload. One run each.

**Cost.** One request to `/healthz` a second for each pair of stores. An HTTPS port that accepts connections and never answers is not detected.

**Tests.** `LinkFaultsClusterTest.leaderThatNobodyCanCallHandsOver`, `leaderWhoseOtherPortIsUnreachableHandsOver`, `minorityThatCannotCallTheLeaderReportsItAndMovesNothing`, and `UnreachablePeersTest`.
