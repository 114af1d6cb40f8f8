# G1. An import drops a directory that one old tree listed twice

Found by an independent tester of the connectors (a model). A tree listed `lib` twice, and the next commit listed it once. The import exited 0, and
main had no `lib`.

## Cause

`GitTreeDiff` used JGit's `TreeWalk`, which assumes sorted and unique names. It paired the first `lib` of both trees, and reported the second as a
deletion. Files, symlinks and submodules were lost in the same way. Nothing compared the result with Git.

## Fix

`GitTree` reads a whole tree into a map, so order and repetition do not matter. Two different values of one name stop the import, which names the
commit, the tree and the path.

For the whole kind, `ImportVerifier` reads back the trees that the stores built, after each batch, and `TreeComparison` compares them with Git's at
every commit. It skips directories and shards that changed on neither side. The check follows the land, so a run that stops there would pass when
repeated. Each run therefore first checks as many commits as a batch can hold.

## Failed and rejected attempts

A check before the land would have to build Piton's trees in the client, and hold those of a commit of millions of files. An additive fingerprint of
both trees needs no memory, but checks only the diff, and not what the stores made of it. Recording the last checked commit in each changeset would
make changeset ids depend on the timing of batches.

## Cost

Each changed directory is parsed completely, and the import reads every tree that it creates through the caches. Importing pytest, 7,979 commits, took 11.4 to 12.0 s against 6.8 to 10.0 s with 0.2.0,
and a run with nothing new 1.0 to 1.2 s against 0.9 s (three alternating runs, one store, load average 23 to 26 on 32 cores).

## Test

`ImportVerificationTest`: `importsTreesWithRepeatedAndUnsortedNames` (seeded), `stopsAtTwoValuesOfOneNameUntilTheTreeIsReplaced` and
`namesTheCommitWhoseChangesetHasOtherFilesInEveryRun`.
