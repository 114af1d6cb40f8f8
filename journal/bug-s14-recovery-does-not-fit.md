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

## Where the time goes

`lagging_follower_fills_its_disk` allows 70 s, and still missed that with 0.4.0. It starts its stores with `-XX:TieredStopAtLevel=1`, and only C2 has the
intrinsics for SHA-256 and AES-GCM. Of 25 stack samples of a verification, 17 were in SHA-256. A verification also hashed each blob again for its upload record and for each
changeset that names it, and had one thread on the script's 4 cores. It now hashes a blob once, and has two threads from 4 cores.

| 1.3 GiB, one run each, load average 60 to 100 on 32 cores | Verification of the peers | Download | Result |
|---|---|---|---|
| 0.4.0 | 38 s | Unfinished | Fails |
| One hash | 37 s, at a higher load | Unfinished | Fails |
| One hash, two threads | 15 s | About 21 MiB/s, unfinished | Fails |
| The same without that JVM option | 9 s | 6 s | Ready after 25 s |

The rest was the decryption of one TLS connection. Without C2, AES-GCM encrypted 26 MiB/s and ChaCha20-Poly1305 86 MiB/s, in one run of 64 MiB each. A store whose JVM has
`TieredStopAtLevel` below 4 therefore prefers ChaCha20 for Raft connections. The accepting store's order decides, and every release supports both. With C2 nothing changes.

An independent tester of the store fixes (a model) found that the script's trigger did not always fire: two stores that applied the same uploads can have equal files, which
a download links. It was changed to restart the follower after 8 MiB, and to require the refused download in the log. A second tester (a model) accepted that, and
rejected a version without the JVM option as less strict. With the option and the new trigger, 0.5.0 missed the 70 s, and this fix met them at a load average of 80.

**Test of that.** `MutualTlsTest.prefersAesOnlyWithC2`. The script is `scripts/recovery/lagging_follower_fills_its_disk.py`. CI does not run it, since its 70 s depend on the machine.
