# Do the tests of W1 to W27 detect their bugs?

Each fix was undone in the source, one part at a time, and the tests that its journal names were run: 56 mutations in all.
The main part of every fix made a test fail. Six secondary parts did not, and each now has a test that fails without it.

| Bug | Undone part | Test |
|---|---|---|
| [W5](bug-w5-unrelated-ignored-file.md) | An edited ignored file moves only into a new directory | `IgnoredMovesTest.existingDirectoryThatGetsEveryOtherFileKeepsItsPrivateFile` |
| [W8](bug-w8-stale-forced-mark.md) | A mark matches no directory | `UnresolvedMarksTest.conflictIncludesNeitherALaterFileNorADirectoryAtItsPath` |
| W8 | The mark of a conflict ends while another conflict lasts | The same |
| [W12](bug-w12-write-during-update.md) | Recovery verifies a file that a kill left in `.piton` | `PublicationTest.crashAfterAWriteToAnOutgoingFileSavesIt` |
| [W15](bug-w15-mount-point.md) | A deletion on a read-only mount fails before the intent | `PublicationTest.changeBelowAReadOnlyMountFailsWithNothingChanged` |
| [W25](bug-w25-moved-untracked-conflict.md) | The mark follows a second move by name | `UnresolvedMarksTest.markFollowsAFileThatMainDeleted` |
