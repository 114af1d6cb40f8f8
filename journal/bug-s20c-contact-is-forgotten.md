# S20c. A store that is configured alone forgets a contact, or misses a slow one

**Found by** an independent tester of the fixes (a model), as two leads from reading. Module tests then reproduced both.

**How it showed.** A store with an image from when it ran alone was contacted by its peers, and waited for them. After a restart it led alone. An
empty store also led alone while a peer's TLS handshake was in progress.

**Cause.** Contacts were only in memory, and counted only once the handshake had ended. Both inputs differ from those of a real cluster of one
store, so the argument of S20 did not cover them.

**Fix.** A contact writes the marker `contacted`, which the opening of the gate deletes. With the marker, the store awaits every store that it has
learned of. The wait of 2.5 s is extended, to at most 10 s, while a handshake is in progress. `raft.lost_stores` ends the wait, but not with an
empty log, which would start a second history in the epoch.

Awaiting every learned store at each start was rejected: a cluster that has shrunk to one store keeps the addresses of the removed ones.

**Cost.** If a peer contacts a starting single store and is then gone for good, a restart no longer ends the wait: the operator declares it lost. A
silent connection to the Raft port delays such a start by up to 7.5 s. One marker file.

**Test.** `MembershipTest.imageOfOnlyVoterAwaitsItsContactsAcrossRestartsUntilTheyAreDeclaredLost` and `storeThatIsConfiguredAloneAwaitsASlowHandshake`.

## The advice after a cluster has shrunk

A cluster was reduced to one store, and restarted while a removed store still ran. The log said to delete another removed store from every configuration, which the
operator had done: it was the running one's configuration that listed it. The warning now names the stores whose configurations list it, and says to stop removed stores. The
second warning put the case of an old node directory first without a condition, and advised `raft.lost_stores` also to an empty store, where that has no effect. Both are corrected.
`PossibleVotersTest.namesTheStoreWhoseConfigurationListsAnAwaitedOne` covers the names. `MembershipTest.gateNamesThePeerWhoseConfigurationListsAnAwaitedStore` and
`storeThatAwaitsItsContactsAdvisesWhatEndsTheWait` read the warnings of running replicas, and fail with the earlier ones.
