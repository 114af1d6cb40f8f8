# The diff behind blame

**Problem.** Blame must agree with `git blame --first-parent`, be deterministic for good (records are
stored, and caches derive the same result), and stay fast on a 16 MiB file. Many minimal diffs exist
for one change, and each attributes a repeated line (a brace, a blank line) differently.

**Method.** 1,000 random Java, XML and Markdown files at the tip of Apache Maven (89,287 lines, 5,679
versions), with the renames that import recorded, against Git 2.56. Times are single runs on two
files of 20,000 lines, on a 32-core machine shared with other builds (load 70 to 95), so only their
order of magnitude counts.

| Diff | Lines that differ from Git | Random lines of 20 values | Every second line changed |
|---|---|---|---|
| JGit histogram (its default) | 1,046 (1.17%) | 19.0 s | 5.0 s |
| JGit Myers | 736 (0.82%) | 16.8 s | 6.4 s |
| Own Myers with a line filter, hunks slid down | 237 (0.27%) | 0.08 s | 0.006 s |
| + the indent heuristic | 21 (0.024%) | 0.07 s | 0.006 s |
| + the common tail left out | 0 | not timed | not timed |

Both JGit algorithms meet 98%, but neither bounds its time: Myers took 56 s at 40,000 lines. A library
upgrade could also change stored blame. So the diff is our own, with no JGit in this module. It is a
new implementation of Myers' paper that adopts Git's tie-breaking, filter thresholds and indent
weights, because agreement depends on them. It stops a search at distance 256 (down to 16 for inputs
of millions of lines), which makes it linear; a test diffs two unrelated files of 8 million lines.

**The surprise.** The last 21 lines did not come from renames or tie-breaking. Git's blame drops the
files' common tail in blocks of 1,024 bytes before diffing, which changes the line counts that the
filter and the slider see. Doing the same removed all 21, and 8 of 8 in a second sample of 14,312
lines in 200 files. Git itself does this only without context lines, so patches and merges do not.

**Storage.** A full record per version is quadratic for a hot file, whose range count grows with its
revisions. Deltas alone make a read linear in the history. A version is stored as a delta until the
deltas since the last snapshot have an eighth as many runs as a snapshot would; small files always
get snapshots. Origins are sequences only. A test holds 10,000 revisions of a 1,000-line file under
128 bytes each. A chain is composed by halves, since applying it in order would be quadratic again.

A profile of background derivation after an import showed 60% of its time in decoding one 64 KB file
list page per lookup. `FileHistory` now caches 64 decoded pages; the gain was not measured alone.
