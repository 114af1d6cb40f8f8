# D28. A retry of `commit` or `revert` reopens a withdrawn change

**Found by** a developer who read the fix of D3 (a model).

**How it showed.** A response was lost, the draft was abandoned, and the rerun listed a new open draft. So did the retry within one command,
and a `land` at a draft then landed it.

**Cause.** After the 400 for an abandoned draft, both commands derived the next key, as if every run were a new request.

**Fix.** A commit's key changes when the workspace moves to its draft, so the same key is always a retry. It now exits 1.

A revert's key outlives the command, and a new request after an abandon must work (D24). So before its first request it records the last
draft event, in a file that it deletes once it has a result. It skips only a change that has had no event since. Otherwise it exits 1, and
deletes the file.

A rerun on another machine has no such file. So after printing its result or that refusal, the command uploads a receipt: a small blob whose
content derives from the change's id. A closed change is skipped only if it has a receipt or a successor. A lost receipt causes a refusal, never a draft.
In the daemon, the command first waits for the launcher to acknowledge its output; a tester showed that it confirmed an id that was never written.

One case has no fix. A revert succeeds, a second run fails before its first request, the user abandons the printed draft, and a third run starts
on another machine. That run has the inputs and the server state of D24's new request, so it lists a draft.
`known-bugs/drafts/revert_on_other_machine_follows_abandon.py` shows it.

**Failed and rejected attempts.** Refusing every revert after an abandon brings D24 back. A receipt was first rejected because it can be lost like
the response, which overlooked that its loss is safe. A receipt in the draft index would never expire, but needs a new type of log entry.

**Cost.** A revert takes one more read, one upload and one synced write of a small file, outside a workspace in `~/.local/state/piton`. A new
request exits 1 once if the previous revert's receipt is missing: it was lost, is over 7 days old, or a release before 0.5.0 made that revert.
Copies of one workspace share their commit key.

**Tests.** `RepeatedDraftTest`: the five tests whose names end in `AbandonedDraft`, and `revertNeedsNoReceiptOfAChangeWithASuccessor`.
`CallerFidelityTest.revertWhoseOutputFailsIsNotReported` and `LauncherConnectionTest.commandThatRecordsItsDeliveryRequestsAnAcknowledgment` cover the acknowledgment.
