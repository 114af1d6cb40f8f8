# O21. A store with a damaged `format.toml` never recovers

**Found by** the review of the promises (a model): P20 promised recovery, and configuration.md admitted an exit.

**How it showed.** The store exited at every start.

**Cause.** That file was the only record of the state's epoch, so nothing could be assumed without it.

**Fix.** A store keeps a copy, and repairs either file from the other. If both are damaged, it waits until half of the voters are ready, moves its state to `damaged/`, and catches up.

It is no witness meanwhile, because its log may be of another cluster. Writing the marker from the configuration was rejected: it would adopt the data of a replaced epoch.

A tester of the fix (a model) showed that a flipped bit in the epoch still parses. An epoch that has most digits of the configured one counts as damage.

Release 0.4.0 left two cases. A flip that raised `format_version` looked like a newer format. It now counts as damage if the copy is intact and both have the epoch, so a
newer format must raise the version in both files before it changes any state. And after a restart of every store, no peer became ready, since their gates await
the damaged store. It now follows the rule of S31 for a log that cannot run: peers with complete state suffice if one has its last entry. If none has, it
waits for an operator, because its log is either the only copy of that entry or another cluster's. At first that rule counted no witness, so a damaged database on a second
store kept main down, as a tester of the fix (a model) showed.

**Cost.** One small file, which earlier releases ignore.

**Test.** `DataDirectoryTest.storeRepairsEitherMarkerFromTheOther` and `storeRepairsEachFlippedBitOfItsMarker`, `StoppedNodeTest.storeWithADamagedMarkerRecoversFromItsPeers` and
`storeWithBothMarkersDamagedRecoversAfterARestartOfEveryStore`.
