# O21. A store with a damaged `format.toml` never recovers

**Found by** the review of the promises (a model): P20 promised recovery, and configuration.md admitted an exit.

**How it showed.** The store exited at every start.

**Cause.** That file was the only record of the state's epoch, so nothing could be assumed without it.

**Fix.** A store keeps a copy, and repairs either file from the other. If both are damaged, it waits until half of the voters are ready, moves its state to `damaged/`, and catches up.

It is no witness meanwhile, because its log may be of another cluster. Nor may it discard that log beside peers that have not passed their gates (S31). So after a restart of every
store, one with both files damaged waits, and its log says which file to copy. Writing the marker from the configuration was rejected: it would adopt the data of a replaced epoch.

A tester of the fix (a model) showed that a flipped bit in the epoch still parses. An epoch that has most digits of the configured one now counts as damage, if the copy is intact.
A flip that raises `format_version` still stops the store: it looks like a newer format, which must be rejected.

**Cost.** One small file, which earlier releases ignore.

**Test.** `DataDirectoryTest.storeRepairsEitherMarkerFromTheOther` and `storeRepairsAFlippedBitInItsEpoch`, `StoppedNodeTest.storeWithADamagedMarkerRecoversFromItsPeers`.
