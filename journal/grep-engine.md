# A search that can stop inside a line

**Problem.** Two inputs broke `grep`. `(?i)[\x{80}-\x{FFFF}]` never returned: RE2/J 1.8 follows case mappings until they cycle,
and those of U+1C80 do not. And `.{0,40}word.{0,40}` failed a whole search at one minified line of 1.5 MB, because a line whose
length times the program's size passed 2²⁷ was a 413. That limit existed because RE2/J cannot be suspended.

| Option | Verdict |
|---|---|
| Upgrade to RE2/J 1.9 | Taken. It cures the loop, and nothing else |
| Interrupt RE2/J through its `CharSequence`, and list the skipped lines | Rejected on paper: a search with holes is a wrong answer to any caller who ignores the list |
| Match windows around the prefilter's hits | Rejected on paper: unsound for `a.*b` and anchors |
| An own automaton whose state fits in the cursor | Taken |

The prefilter's analyzer already walked the pattern, so it became the parser of a Thompson NFA, run as a lazy DFA with a cache of
1,024 states. RE2/J still validates the pattern and decides each character class, so Unicode tables and folding are not ours.
The clock is read after each KiB. A cursor holds at most 2,503 bits of state. Both limits on a line's length are gone, and so is
the Shift-And prefilter. A property test compares 30,000 random patterns with RE2/J; another ends a page after every step.

**Worst cases,** over 4 MB in three lines (minified, random `a` and `b`, random CJK), at a load average of 200 on 32 cores:

| Pattern | Pages | Slowest page |
|---|---|---|
| `.{0,40}word.{0,40}` | 1 | 0.21 s |
| `(?i)[\x{80}-\x{FFFF}]` | 1 | 0.23 s |
| 200 folded ranges of 65,000 characters, the dearest compilation found | 1 | 0.81 s |
| 125 alternatives with distinct classes | 3 | 1.05 s |
| `a[ab]{1000}[cd]`, which makes a new state at each byte | Stopped after 12 | 1.05 s |

**Cost.** One HTTP request over this repository (1,093 files, 4.3 MB), medians of 15 in ms, three alternating rounds at a load
average of 47. Only the old build had an AOT cache, and the literal search, whose algorithm did not change, shows that bias.

| Pattern | Before | After |
|---|---|---|
| `TODO` | 58, 49, 42 | 60, 58, 50 |
| `return`, 4,110 matches | 69, 52, 54 | 67, 58, 71 |
| `(?i)deprecated` | 62, 63, 50 | 79, 75, 67 |
| `[0-9]{5}` | 76, 55, 50 | 70, 75, 69 |

So a pattern without a literal costs about 10 ms more here, or 2 ns a byte. Shift-And would recover that, for 150 lines.
