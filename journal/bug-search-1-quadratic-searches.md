# search-1. One `log -G` stalls a host

**Found by.** An independent tester of search (a model). Also covers search-10.

**How it showed.** `log -G` over a line of 900 KB held a processor for minutes, even after its job was killed. `grep -C` failed on 12 million lines.

**Cause.** `-G` counted every match, each search read to the line's end, and none could be interrupted. `grep -C` looked for the next match again at each line.

**Fix.** `-G` stops at its first match. `PacedPattern` reports progress, notices a lost job and pauses every 10 ms, for `-S`, `--grep` and `--author` too. `grep -C` remembers the next match.

**Cost.** A line of over 1,024 characters is searched without RE2/J's fast path for a prefix. Not measured.

**Test.** `PacedPatternTest` and `HostedPatchTest.searchesOfLongLineAndOfLongFileEnd`.
