# Contradicting promises

A review of the documents of 0.2.0 (by a model) found nine promises that another page contradicted. The rule: where one page promises a result and
another admits a case that breaks it, that case is a bug, and the code changes. Only where two pages described one mechanism differently did the text change.

| Promise | The other page said | Decision |
|---|---|---|
| An acknowledged land is in every later read | With local reads, only while clocks keep their rate | A bug: [C3](bug-c3-stopped-clocks.md). The stores confirm every read |
| A client of 0.1.0 works against any node with local reads | Only through a host | Gone with that mode |
| A damaged store recovers by itself | A damaged `format.toml` ends it | A bug: [O21](bug-o21-damaged-marker.md) |
| Exit code 4 leaves the directory unchanged | A daemon's exit gives 4 at any point | A bug: [J11](bug-j11-lost-daemon-exits-4-after-change.md) |
| No job fails during a rolling restart | Not with only `bin/piton`, or after output began | A bug: [C20](bug-c20-launcher-failover.md) |
| Every request ends within 10 s | Not one that waits for a hung disk | A bug: [S26](bug-s26-hung-reads-have-no-deadline.md). The error can be a closed connection, since the blocked thread owns the response |
| Only a 400 settles a land after an unknown outcome | So does a 409 | Testing it showed [D13](bug-d13-retry-400.md): a 400 of a cache could hide an attempt that landed. A 409 and a 400 marked `settled` now hold for every attempt |
| A lost election is repeated at once | After 125 to 375 ms | The text was wrong. Without a random delay, two candidates split the vote again. The promise is the 5 s of a failover, which is unchanged |
| A change has 1 s more for each MiB | A store has 0.1 ms for each file above 20,000, and a transfer 8 s for each 64 KiB | All three timeouts existed in 0.2.0, and apply to different waits. The guarantees now name each |
