# D34. A failed `commit` that is run again after an edit leaves a second open draft

**Found by** an independent tester of the clients (a model).

**How it showed.** The first response was lost. The user abandoned the only draft that was printed, and a queue landed the first attempt's.

**Cause.** The stored key covered the files, and a rerun knew only its own.

**Fix.** `CommitAttempts` records each run's key before it is sent. A rerun with other files looks up the earlier keys, and publishes its
files as the replacement of a draft that it finds, as a rebase does. If that has landed or was abandoned, it exits 1 and says so.

The records last until the command succeeds: a first version tied them to the generation, which a `discard` or an `update` changes. After
a move to another base, a draft is replaced only if it is open, shares a file with the commit, and is not in its stack.

A delayed request must list nothing after the rerun. So a rerun that finds no draft creates its own under the oldest free key, and every
commit compares the draft that it gets with its files. A replacement names the open draft that it supersedes, and the leader rejects it once
that has changed; the replacement of a revert had the same gap. A rerun never returns a draft for which a replacement was sent.

A tester (a model) then delayed the request of `commit --resolved`, which superseded the corrected rerun. That rebase now runs in the client, whose
publication names the open drafts that it saw. It takes more requests, and the merge's memory is the client's.
The client needs its subject for that. A pattern missed subjects with JSON escapes, so the JWT library reads it
(`ConflictProceduresTest.authorWhoseSubjectHasJsonEscapesResolvesAGuardedDraft`).

A node of 0.3.0 cannot forward that name. So the leader remembers the last event at which it staged each draft, and rejects a replacement without a name if the change
has had an event since. It also does so after an election or a minute; a client that still runs stages its draft again. The drafts' times would not do: a discard has none,
and two leaders' clocks differ. The test is `ResolvedDraftTest.leaderRejectsADelayedReplacementWithoutExpectations`.

**Failed and rejected attempts.** A lookup alone missed a request that arrived after it. One random key for all runs failed
`ReviewTest.commitThatIsRunAgainFindsItsDraft`, whose rerun starts from a copy of the workspace. Sending the first request again would publish
content that the user has since removed.

**Cost.** One synced write for each commit, and a read of its draft: two requests from the host instead of one. Only a copy of the workspace needs that read,
but a workspace cannot know that it has one. Copies of a workspace that commit the same files with the same message share
one change. A commit that failed with a release before 0.4.0 and is rerun with this one lists a second draft.

**Tests.** `RepeatedDraftTest`: `rerunsOfCommitWithFurtherEditsKeepOneOpenDraft` and `rerunOfCommitWithFurtherEditsNamesItsClosedDraft`, the four
tests whose names start with `delayed`, and the seeded `anyOrderOfRequestsLeavesOnlyTheLastCommitOpen`.
