# N11. An upload through a cache fails if its client pauses for 20 s

**Found by.** An independent tester of the limits (a model).

**How it showed.** The upload got a 503, although a client may pause for 30 s.

**Cause.** The idle timeout of the upstream request also ran while the cache waited for its own client.

**Fix.** The 20 s apply to each write to the upstream.

**Rejected.** A larger constant would delay the detection of a hung upstream.

**Cost.** None.

**Test.** `StalledConnectionTest.uploadTimesTheNodeAndNotItsSource`.
