# W20. After a restore, `--clean --keep-ignored` fails in every reused directory

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Each run exited 1, because the old base did not exist.

**Cause.** The `.gitignore` files above the paths were read from the old base. With a damaged state or index, the option was refused.

**Fix.** The rules come from the target ([W7](bug-w7-keep-ignored-old-rules.md)). Without a usable state, the checkout treats every file as
untracked.

**Cost.** None.

**Test.** `ChangedIgnoreRulesTest.checkoutKeepsIgnoredFilesAlthoughTheBaseIsLost`.
