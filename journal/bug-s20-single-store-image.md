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
