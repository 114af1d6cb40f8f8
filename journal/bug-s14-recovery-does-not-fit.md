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
refused a snapshot that fitted. Both were removed, so the lagging case is open. Another attempt must check that the verified peers have this store's
tip, and that the deletion frees enough.
The deletion of `damaged/` has no such check either; that a store which is diverged, damaged and full loses a land has not been tried.
