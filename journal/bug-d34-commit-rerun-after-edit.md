# D34. A failed `commit` that is run again after an edit leaves a second open draft

**Found by** an independent tester of the clients (a model).

**How it showed.** The first response was lost. The user abandoned the only draft that was printed, and a queue landed the first attempt's.

**Cause.** The stored key covered the files, and a rerun knew only its own.

**Fix.** `CommitAttempts` records each run's key before it is sent. A rerun with other files looks up the earlier keys, and publishes its
files as the replacement of a draft that it finds, as a rebase does. If that has landed or was abandoned, it exits 1 and says so.

The records last until the command succeeds: a first version tied them to the generation, which a `discard` or an `update` changes. After
a move to another base, a draft is replaced only if it is open, shares a file with the commit, and is not in its stack.

**Still open.** An attempt that reaches the leader only after the edit and the rerun lists its own draft.

**Failed and rejected attempts.** One key for all runs closes that gap. But a random one failed
`ReviewTest.commitThatIsRunAgainFindsItsDraft`, whose rerun starts from a copy of the workspace. A derived one can give a copy another
copy's files, unless every commit takes a second round trip to read its draft.  Sending the first request again would publish content that
the user has since removed.

**Cost.** One synced write for each commit. A commit that failed with an earlier release and is rerun with this one lists a second draft.

**Tests.** `RepeatedDraftTest`: `rerunsOfCommitWithFurtherEditsKeepOneOpenDraft` and `rerunOfCommitWithFurtherEditsNamesItsClosedDraft`.
