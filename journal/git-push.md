# Git push

Stock Git could fetch from every node, but a change still needed `piton commit`. A push has to become drafts or a land with
exactly the pushed tree, once, from a pack that nobody has checked.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where the pack lives | A temporary file with an index; the heap | The heap, inflated, and charged to the write budget before each allocation. It needs no disk and no cleanup. The cost is a limit of 256 MiB, and less on a small heap |
| Reuse of the importer | Its `CommitConverter` over a JGit `ObjectReader`; only its parts | Its commit decoding, names and rename detection. Its tree diff reads one tree for each call, which on a host is a round trip, and it forgives what a push must refuse: legacy modes, repeated names and empty directories |
| Deltas | JGit's `BinaryDelta`; our own | Our own 60 lines. JGit's is internal, and the size must be charged before it is allocated |
| Proof that the trees are equal | Derive the draft's tree on a store and compare; check each changed tree | Check: the base's tree is the mapping's, and each changed tree must equal its own canonical form under names that map back. That needs no write. The fuzz test compares every accepted push with the store's derivation |
| A refusal halfway up a stack | Repeat the stores' rules in the remote; stage the stack first | Stage it. No request lists a new stack atomically, and a second copy of the rules would drift. It doubles the writes of a stack, and leaves unlisted drafts as a failed rebase does |
| Repeats and `Change-Id` | A replicated table; draft keys | Keys, which need no new log entry. A change's first draft has the key of its `Change-Id`, and each amendment that of its commit |
| A stack that conflicts | Leave its drafts open; abandon them | Abandon those made only for the land, or a merge queue would pick them up. They have keys of their own, so the same commits can still be pushed for review |
| The draft's commit id | Keep the pushed bytes; derive it | Derive it. Keeping them needs an exception to the frozen mapping. Signatures are lost, as they are at a land anyway |
| The helper on a socket | `push`, with `git send-pack` as a child; `connect` | `connect`. Git uses `stateless-connect` only to fetch, and prefers `connect` for both once it is offered. It accepts a v2 response without having asked, so the fetch only lost its response-end packets |

## Wrong guesses

- A repeated push of a commit whose draft was amended since first succeeded, and printed the old draft. After `git reset` to
  that commit, its author would believe it open while the other version lands. It is now refused, and names the replacement.
- The sampled `.have` lines were expected to keep a push under 10 KB, 70 commits behind. It took 15 KB: the samples are multiples
  of powers of two, so that all clients ask for the same ones, and the nearest was 39 commits below the base.
- A move of 13,544 files, 2,000 of them edited, was refused after 11 s: "the comparison memory is in use", on an idle host. A write
  above its budget takes the excess from the other budgets, so the rename search probably waited for the push's own memory. A push of over
  16 MiB, or one that finds the budget in use, now pairs only equal files. A move of 2,000 edited files with 81 MB then landed.

## Measurements

Git 2.39 through a host cache, with three stores on one machine, at a load average of 60 to 230 on 32 cores. They are single runs
without a peer, so they show only orders of magnitude. The repository has 29,857 files, and the clone has depth 1.

| Push | Seconds |
|---|---|
| One file, to main; five runs | 0.41, then 0.10 to 0.15 |
| 100 commits for review; the same again; then to main | 3.4; 1.3; 1.1 |
| 5,000 edited files | 6.3 |
| A move of 13,544 files | 3.8 |

A stack then cost a key lookup, a staged draft and a listed draft for each commit, and a fault could leave only its lower drafts listed, where a queue would land them.
A publication can now start changes, so the staged stack is listed by one entry. That also removes one of the two writes for each commit.

Six concurrent pushes of 100 MiB to a host with a write budget of 64 MiB: one succeeded, five got an overload that Git printed, and a
repeat printed the same draft.

Four clients pushed random trees with escaped names for 45 s, each push twice at once to random nodes, for review, amended and to main, while
the leader was killed three times. All 305 commits were on main exactly once, each push's tree was main's, and no draft stayed open.
