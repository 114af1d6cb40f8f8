# S20. A store with an image or a node.toml from when it ran alone forks main

Found by an independent tester of the project's records (a model). It elected itself, served an old main, and acknowledged another changeset under a
used sequence.

## Cause

Its log and its file both named one voter, and it led before it had opened its listener.

## Fix

With the fix of S16, it passes the gate too. A store that is configured alone first listens for longer than the probe interval, and then probes every
store whose address it has learned.

One variant has no fix. If no peer reaches it in that time, its files and its input are exactly those of a cluster of one store that starts or
restarts, which must open. Only a record outside that machine could tell the two apart.

## Cost

A cluster of one store starts about 3 s later.

## Test

`MembershipTest.voterWithADiskFromWhenItRanAloneCatchesUp`.

## A second reading

The argument holds for a store that no peer reaches. A token for the first start would not help, since an old node directory has it too. It did not hold
for a contact before a restart, or for a handshake in progress: see [S20c](bug-s20c-contact-is-forgotten.md).

## A third reading

The two halves differ. For an image, no local rule helps: the restart of an only store has the same files and input, and must open unattended. A longer wait only
lengthens the partition that the fork needs. For an empty disk, the argument assumes that a first start is unattended too. A command that an operator runs once to begin a
history, and that leaves nothing in the node directory, would close that half and S23. It was not added: it is a new step in every deployment, and one that a provisioning script repeats
on a replaced machine has the same bug.

## An empty disk on the same machine

That argument also assumed that a store writes only its data directory. The [marker of S23](bug-s23-empty-store-new-history.md#second-fix-a-marker-outside-the-data-directory) closes this variant: an empty
store that has had a log waits for its peers for any time, whatever `node.toml` lists (`LogMarkerTest.emptiedStoreThatIsConfiguredAloneAwaitsItsPeers`).

Two variants remain, each with exactly the files and input of a start that must open. A new machine with the first node directory has those of a first start, by
[the same proof](bug-s23-empty-store-new-history.md#what-remains-has-no-fix). An image of the whole machine has those of a restart, since it rolls back any marker with the log.
