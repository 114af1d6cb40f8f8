# J13. A checkout that the launcher repeats fails after it has changed its directory

**Found by** an independent tester of recorded histories (a model), under connection resets.

**Symptom.** A hosted checkout lost its connection after its publication, and a land then deleted a selected path. The command exited 1 with "does not exist", an error
that promises no change, although the directory had the new files.

**Cause.** Only commands with long output pinned main for a repetition. The JVM that takes over on a second address, and the new daemon of
[J11](bug-j11-lost-daemon-exits-4-after-change.md), read main again too.

**Fix.** Before its first change, a checkout tells the launcher its changeset. A repetition on a host gets it in the existing field, and one in a JVM or a daemon in
`PITON_PINNED_MAIN`, which the launcher otherwise removes from the environment. An attempt that changed nothing pins nothing.

**Cost.** One message of 64 bytes without a round trip. A host of an earlier release sends none.

**Test.** `ResumedCheckoutTest`, and the third case of `CallerContextTest.checkoutThatLosesItsDaemonAfterAChangeDoesNotExit4`.
