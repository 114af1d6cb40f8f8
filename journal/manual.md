# The manual: what it keeps, and why it exceeds 35,000 words

## Problem

README and `docs/` had 62,500 words by `wc -w`, against an aim of 35,000 with no fact lost. About a tenth of that count is table bars and other markup.

## What each cut gave

| Cut | Words | Where the facts are |
|---|---|---|
| Tables of options, commands and JSON fields | About 1,800 | `--help` and `openapi.yaml`. What those lack stayed |
| The mechanisms behind each guarantee | 1,200 | [Why each guarantee holds](guarantee-mechanisms.md) |
| SOFAJRaft's workarounds, the runs of the model check, the constraints on clocks | About 1,000 | [The library](raft-library.md), [the gate](recovery-gate.md), [clock offsets](unknown-clock-offsets.md) |
| Tables of types | 240 | Their Javadoc |
| Repeated rules, and figures that the journal has | About 700 | One page or entry |
| Added: the index of failures, and corrections | About 700 more | |

That leaves about 58,000: 14,000 in the README and the guides, 18,000 of reference, 14,000 of internals, and 12,000 on the measuring tools and their figures.

## Wrong guess

The expectation was that pages written side by side would repeat each other. A search for runs of 8 equal words outside code blocks found 15 pairs of pages, none with
more than two sentences in common. The length is the number of rules, limits and formats.

## Options for the rest

| Option | Verdict |
|---|---|
| Move the internals and the tools' pages to the journal | It reaches 32,000 and saves no reader a word. Formats and methods must stay current, and an entry describes the code of its time. Rejected |
| Shorten the sentences | They are already terse enough to need a second reading. Not tried |
| Put `docs/` into `guides/`, `reference/` and `internals/`, and give the migration its own page | Error messages, comments and six tests name today's paths. The README's tables separate the three instead |
| Remove behavior | The one large gain. Reruns without a key, the repair of a damaged majority and the spare tree each take hundreds of words |
