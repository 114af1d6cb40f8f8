# W38. An exposed file lands after a rename, or when it is new in an exposed directory

**Found by** an independent tester of the workspace fixes (a model), as a lead.

**Symptom.** An update removed the rule that ignored `svc/.env` and `svc/build/`. After `mv svc moved`, a land published the file, and
`discard .` deleted it. A file that a build then wrote into `svc/build` landed too. A land whose own update exposed a file did not name it.

**Cause.** The mark of [W23](bug-w23-update-exposes-ignored.md) was only a path, and the first scan reduced a directory's mark to its files.

**Fix.** A directory keeps its mark until `add --force` names it or it holds a tracked file. Each scan records the inode and birth time of
every marked entry. One that left its path passes its mark to the same inode. An outermost one, which a rule had matched, also passes it
to each new entry of its name, since an editor replaces the inode.

**Failed and rejected.** The first fix followed the name only in the same parent inode, and a tester landed the file with `sed -i` and `mv`.
Following every name: after `rm -r` of an exposed directory, a new source with a common name would be left out of a land.
Following content: a build's copy equals its new source. The inode number alone: ext4 reuses it at once. So a copy of an exposed file is a
new file, as a copy of an ignored one is.

The directory's mark also covered tracked files that moved into it, so another tester landed their deletion alone. A deleted file with the
name or similar content of an exposed one is now `unresolved`, or renamed if that is equal and appeared after the last scan.

**Cost.** A new optional file, `.piton/exposed-inodes`, which earlier releases do not read. While marks exist, an update, commit, discard or
`add` scans once more. A new source in a formerly ignored directory needs `add --force`.

**Test.** The tests of `ChangedIgnoreRulesTest` that call `exposeFiles`, `WorkspacePropertyTest`, and
`WorkspaceCommandsTest.landNamesAFileThatItsUpdateStoppedIgnoring`. `fileThatAnUpdateStopsIgnoringIsLeftOutUntilAdded` expected a new file
in the exposed directory to land; its new file is now beside that directory.
