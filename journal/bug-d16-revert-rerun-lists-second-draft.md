# D16. A revert that is run again after main moved lists a second open draft

**Found by** an independent tester of the clients (a model).

**How it showed.** Two runs of `piton revert` with a land between them left two open drafts.

**Cause.** The stored key covered the base.

**Fix.** A revert onto main uses a key with a reserved prefix, whose stored form covers only the key, the subject and the author. The
command takes that change's open draft, or derives the next key if it has none. A prefix needs no new field on every tier.

**Failed and rejected attempts.** A search by the client misses an attempt in flight. A review of the first fix, which passed the script,
found three defects. With `--merge`, a conflict still used the old key and listed a second change. An open draft that had been rebased onto
another draft was returned with that stack. And a draft whose files main had touched was returned on every run, so a loop of `revert` and
`land --draft` never ended.
A tester then showed that a reused draft, or its rebase, lacked a file that main had restored for a while. So the command now compares it
with a new revert, and publishes that as its replacement.

**Cost.** One read of the index, and two of changesets. A rerun that must replace the draft lists the new one in the same change. A leader of 0.2.0
keeps the old behavior.

**Tests.** `WorkspaceCommandsTest.repeatedRevertKeepsOneOpenDraft`, and the four `repeatedRevert` tests of `RepeatedDraftTest`.
