# W3. `discard` deletes ignored files when it restores their .gitignore

**Found by** an independent tester of workspaces (a model).

**Symptom.** With `.gitignore` edited or deleted, `discard .` removed `.env`.

**Cause.** One scan, by the rules on disk, chose the new files to remove.

**Fix.** `Discarder.excludeIgnoredFiles` keeps a file that the rules ignore before or after the discard. One that only the discarded rules
ignored becomes `exposed` ([W23](bug-w23-update-exposes-ignored.md)). Restoring the rules in a transaction of their own was rejected,
because a kill would leave half of the discard.

**Cost.** A restored `.gitignore` is fetched twice, and such a discard scans the workspace twice more.

**Test.** `ChangedIgnoreRulesTest.discardKeepsWhatTheRestoredRulesIgnore` and `fileThatOnlyDiscardedRulesIgnoredIsLeftOut`.
