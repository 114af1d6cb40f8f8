# W2. A rename clears `unresolved`

**Found by** an independent tester of workspaces (a model).

**Symptom.** Main renamed an unresolved file. `update` moved it, and a plain `land` overwrote main's edit.

**Cause.** The mark was a path, and nothing moved it.

**Fix.** `Updater` moves the mark with each merged file. `MovedMarks` passes it to the target of a local rename, and `Workspace` stores that
before any command that can remove the evidence: a discard or a commit of the old path alone, or the same rename on main. Deriving it on
each scan without storing it fails those cases.

**Cost.** While a marked file is missing, commands detect renames once more, and `status` may write the state.

**Test.** `UnresolvedMarksTest.markFollowsARenameOnMain`, `markFollowsALocalRename` and `WorkspacePropertyTest`.
