# D28. A retry of `commit` or `revert` reopens a withdrawn change

**Found by** a developer who read the fix of D3 (a model).

**How it showed.** A response was lost, the draft was abandoned, and the rerun listed a new open draft. So did the retry within one command,
and a `land` at a draft then landed it.

**Cause.** After the 400 for an abandoned draft, both commands derived the next key, as if every run were a new request.

**Fix.** A commit's key changes when the workspace moves to its draft, so the same key is always a retry. It now exits 1.

A revert's key outlives the command, and a new request after an abandon must work (D24). So before its first request it records the last
draft event, in a file that it deletes once it has a result. It skips only a change that has had no event since. Otherwise it exits 1, and
deletes the file.

A rerun without that file, as in a new container, sends the same bytes to the same state as a new request, so it lists a draft.

**Failed and rejected attempts.** Refusing every revert after an abandon brings D24 back. An acknowledgment stored on the server can be lost
like the response.

**Cost.** A revert takes one more read and one synced write of a small file, outside a workspace in `~/.local/state/piton`. Copies of one
workspace share their commit key.

**Tests.** `RepeatedDraftTest`: the four tests whose names end in `AbandonedDraft`.
