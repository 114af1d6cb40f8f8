# W38. An exposed file lands after a rename, or when it is new in an exposed directory

**Found by** an independent tester of the workspace fixes (a model), as a lead.

**Symptom.** An update removed the rule that ignored `svc/.env` and `svc/build/`. After `mv svc moved`, a land published the file, and
`discard .` deleted it. A file that a build then wrote into `svc/build` landed too. A land whose own update exposed a file did not name it.

**Cause.** The mark of [W23](bug-w23-update-exposes-ignored.md) was only a path, and the first scan reduced a directory's mark to its files.

**Fix.** A directory keeps its mark until `add --force` names it or it holds a tracked file. Each scan records the inode and birth time of
every marked entry and of its parent. An entry that left its path passes its mark to the same inode, or to the same name in the same
parent, which covers an editor that replaces the file.

**Rejected.** Following the name alone: after `rm -r` of exposed outputs, a new source with a common name would be left out of a land.
Following content: a build's copy equals its new source. The inode number alone: ext4 reuses it at once. So a copy of an exposed file is a
new file, as a copy of an ignored one is.

**Cost.** A new optional file, `.piton/exposed-inodes`, which earlier releases do not read. While marks exist, an update, commit, discard or
`add` scans once more. A new source in a formerly ignored directory needs `add --force`.

**Test.** The five tests of `ChangedIgnoreRulesTest` that call `exposeFiles`, `WorkspacePropertyTest`, and
`WorkspaceCommandsTest.landNamesAFileThatItsUpdateStoppedIgnoring`. `fileThatAnUpdateStopsIgnoringIsLeftOutUntilAdded` expected a new file
in the exposed directory to land; its new file is now beside that directory.
