# S14. A damaged or lagging store never recovers on a disk of the documented size

**Found by** an independent tester of the stores (a model).

**How it showed.** The download filled the disk, and was repeated without end.

**Cause.** Both cases need space for two databases: nothing deleted `damaged/`, and two stores share no files to link.

**Fix.** A download that does not fit fails before it fills the disk. `SpaceRecovery` then deletes `damaged/`,
but only after a majority of the voters without this store has shown itself current, has passed a full verification, and is still current. A
store's certificate may call `/v1/verify` for that. Readiness alone was rejected as proof: damage is found only when it is read.

**Cost.** Such a recovery first verifies the peers' whole databases, in parallel: 37 s for 600 MiB and 74 s for 1.3 GiB of large
files, on a shared machine. With two voters, or peers of an earlier release, there is no proof, and
nothing is deleted.

**Test.** `DiscardRuleTest.deletionNeedsACurrentAndVerifiedMajority` covers the rule, and
`NodeLifecycleTest.storeThatLacksSpaceDeletesItsDamagedCopyAfterVerifyingItsPeers` a deletion.

**Undone.** A lagging store also deleted its own state, with the same proof. An independent tester of this fix (a model) made that delete the only
copy of an acknowledged land, on a store that 0.2.0 had diverged: the peers had restarted and forgotten the difference. A margin of 320 MiB also
refused a snapshot that fitted. Both were removed in 0.3.0.

**Second attempt.** The proof now also compares the copy with each verified peer (`StateComparison`): its tip, listed drafts, abandonments and
unexpired uploads. It reads the copy's files and uses existing reads of the peer, so it depends on no memory of a difference and needs no new protocol. The
deletion of `damaged/` had the same gap, which the same tester had listed as a lead, and gets the same proof for each copy. A lagging store deletes
its state only if the free space and the files that would really be freed hold the snapshot and 320 MiB. That margin no longer refuses a download.

Log entries after the database's applied index cannot be compared, because nothing records which of them were committed. Requiring them would block
the recovery of every leader that stopped with a write in flight, and ignoring them would lose a land that was never flushed. Their segments are
therefore kept in `unapplied/N`. A deletion is one rename first, since a half-deleted copy could never be compared again.

**Cost of that.** A copy whose database and snapshot are both unreadable is no longer deleted, unless its log is whole: the operator decides. Each
deletion leaves some log segments. The comparison makes one request for each 1,000 drafts, and one for each upload of the last 7 days.

**Tests of that.** `StateComparisonTest`, `StateCopyTest`, `NodeLifecycleTest.storeThatLacksSpaceKeepsDamagedCopyWithALandThatItsPeersLack` and
`SpaceRecoveryTest`.

The script of the lagging case first missed its 70 s, at load averages of 22 to 100: the verification of 1.3 GiB took about 50 s, as it still hashed each chunk of a large
blob twice, and originally four times. It now hashes a chunk once, for the blob's digest, and against its own id only after a mismatch. The script then passed.

**Still open.** `lagging_follower_fills_its_disk` allows 70 s. With the last fix it passed once, and failed once beside other scripts. A copy that allows 200 s saw the
store recover after 112 s.
