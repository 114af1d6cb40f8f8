# D39. A draft that was committed before the workspace could move stays open after its edits land

**Found by** an independent tester of drafts (a model).

**How it showed.** After a land whose update failed, the user committed, removed the cause and landed the same edits. They were reverted, and a
queue landed the draft.

**Cause.** The workspace moved to the landed changeset, where the committed edits were local changes again.

**Fix.** It moves to the last such draft; see [D21](bug-d21-landed-workspace-blocked.md), which also has the cost.

**Test.** `UnmovedLandTest.commitsEqualThoseOfAWorkspaceThatMoved` ends with no open draft.
