# Validation of writes

## Problem

Main accepted entries that a later reader could not handle, and a rejection that came late was permanent: one symlink with an
empty target failed every checkout above it, and one `.GIT` failed every export. Three more inputs were accepted and then ignored:
a listed file that equalled the base's, the mode of a `copy_from` source, and `require_unchanged: ["src/*.c"]`.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where to refuse names | In `RepositoryPath`; in the JSON parser; on the leader | The leader (`WriteRules`). `RepositoryPath` also decodes stored trees, and the parser sees neither the binary protocol nor a mode that is inherited |
| Which names | Git's `verify_path` on Linux; also HFS+ and NTFS aliases and `fsck`'s errors; also `is_valid_win32_path` | The second. The third would refuse `aux.c` and `a:b`, which Git stores and transfers everywhere |
| A draft's unmodified files | A new field; an entry in its file list; its `require_unchanged` | `require_unchanged`: no new format, and rebases already keep it. An entry in the list would be a touch in `log` |
| A pattern in `require_unchanged` | Refuse the characters; refuse if absent in the base; refuse if it never existed | The third. `pages/[id].tsx` is a real name, and a rebase past its deletion must still work |

Git's `fsck` also judges content, such as a 4,096-byte line in `.gitattributes`. The property test found that; content stays byte for byte.

## Deep changes

Admission and timeouts counted files, but each directory costs a tree, a history record and a conflict lookup, and time in
proportion to its path. 1,000 files at depth 2,000 are 2 million directories. A limit on depth would have refused paths that are
legal today, and would not bound 500,000 files at depth 100. The limits are therefore on the directories of one change, and a
change's weight is the greater of its files and its directories.

Through a host, with three stores on one 32-core machine at a load average of 171:

| Change | Result |
|---|---|
| 1,000 files at depth 2,000 | 413 in 1.8 s, as the cluster's first request |
| 16 files at depth 2,000, the most that fits | 200 in 1.1 s |
| 6,400 files in 198,401 directories | 200 in 1.3 s |
| 500,000 conflicting files, evaluated once after a read index instead of twice | 409 in 9.1 and 9.9 s |
| The same as a draft | `unknown` after 6.1 s |

A draft's land has a small body, so no tier extends its timeout, and each retry would have started over. The leader now keeps the
last large conflict for the retry. A path whose last touch is in range also needs no further lookup.
