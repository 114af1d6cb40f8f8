# `--idempotency-key` (D11, D28)

**Problem.** A command that was killed after its output leaves the state of one that exited, and another machine has no state at all. No local record can tell
such a rerun from a new command, so only the caller can name it.

| Option | Result |
|---|---|
| Send the key with the land, as HTTP does | A rerun with later edits, or from another base, is "another change" and gets a 400. A rerun with no edits left has no request to send |
| Put the key into the changeset, and search the history | Changes what lands, and the search has no bound |
| **Look the key up first** (`KeyLookups`) | Chosen. One more round trip, only with a key. The stores already index both kinds of key, so nothing new is stored |

The lookup is no lock: two first runs may race. The store lets one take the key, and the other then looks it up again. A draft's key omits the author, which
defaults to the user name and so differs between machines. `commit` refuses a key while it finishes a rebase, whose result is a stack and not one keyed draft.

**Tests.** `IdempotencyKeyTest`.
