# An export checks its files

An export writes each changeset's file list, so a list that disagreed with the tree would leave a wrong file in every later commit. No such list is
known. `ExportVerifier` compares it with the difference of the two trees, by the rules of `git fast-import`, before the commit is written.
`ExportVerificationTest` plants seven wrong lists, each of which was exported without the check.

It checks paths of main, and not their spelling in the stream. The tests that load streams into Git cover that.

Git cannot be made to check a tree id: a stream has no assertion about one, and computing it takes the SHA-1 of every file beside a changed one.

## Cost

An export reads the changed trees. `MirrorTest.readsNothingOfTheEarlierHistory` therefore allows 7 requests in place of 4.

A full export of pytest (7,979 commits) through a host took 23.8 s in place of 17.8 s, and wrote the same bytes. These are medians of 4 alternating
runs at a load average of 65 on 32 cores, and only the old build had its AOT cache.
