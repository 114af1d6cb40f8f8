# M42. An edit that its stack undid returns after a rename on main

**Found by:** An independent tester of the clients (a model).

**Symptom:** A draft landed, main renamed its file, and the next draft, which undid the edit, landed at the new path. A rebase of the stack took the
first for reverted, and applied it again with a 200.

**Cause:** `LandedDrafts` judges a land together with the later ones that share its files, and compared the lands' paths. Its combined inverse of such a
group also matched files by path.

**Fix:** Lands also share a file if their drafts do. The combined inverse follows main's renames between the lands.

**Cost:** One more read of each landed draft's files, and a search for renames between two lands if the first looks undone.

**Tests:** `LandedDraftsTest.editThatTheStackUndidAfterARenameDoesNotReturn`.
