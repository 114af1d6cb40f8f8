# S8. Two of five stores, restored from machine images, lose an acknowledged land

Found by an independent tester of the known issues of the core (a model). A cluster grew from three to five while one voter was down. The other two
old voters were then restored from images, and the three served an old main.

## Cause

Those three had exactly the files of a restart of the old cluster, so no rule of the gate can stop them.

## Fix

An addition that makes the number of voters odd, and so raises the tolerated minority, is refused unless every voter has synced and applied the
current membership.

One variant has no fix: every voter of an earlier membership starts with its disk and node.toml of that time, and no later store reaches them first.
That needs images from when there were one or two voters, or removed stores that start again. Their input equals that of a plain restart, which must
open.

## Cost

A cluster cannot grow from four to five while a voter is down.

## Test

`MissedStoreChangeTest.refusesAFifthVoterAndKeepsLandWhenTwoDisksAreLost`. It replaces a test that relied on the growth, and still loses two disks.
`MissedMembershipChangeTest` keeps the gate's case with five voters. The simulator's `change-voters` leaves out the refused addition.
